package gateway_test

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"quayside.example/ledgerwatch/internal/lab/labtest"
)

const monitoring = "../../deploy/monitoring"

func runTool(t *testing.T, input, tool string, args ...string) string {
	t.Helper()
	cmd := exec.CommandContext(labtest.Context(t), labtest.Tool(t, tool), args...)
	cmd.Stdin = strings.NewReader(input)
	out, err := cmd.CombinedOutput()
	if err != nil {
		t.Errorf("%s %q: %v\n%s", tool, args, err, out)
	}
	return string(out)
}

func TestToolsWorkAsTheREADMEShows(t *testing.T) {
	t.Parallel()
	labtest.Tool(t, "curl")
	labtest.Tool(t, "etcdctl")
	_, g := serving(t, 4)
	door{t, g}.want(200, "PUT", "/v1/kv/warm", "")
	lines := regexp.MustCompile(`(?m)^    (curl|etcdctl) .*\n`).FindAllString(string(must(os.ReadFile("../../README.md"))), -1)
	out := runTool(t, "G="+g.HTTPAddress()+" E="+g.EtcdAddress()+"\nexport no_proxy=127.0.0.1\n"+strings.Join(lines, ""), "sh", "-e")
	for _, want := range []string{"200 OK", "Etag: ", "Ledgerwatch-Receipt: ", `"outcome":"conflict"`, "OK\ntrade-1\nf2 pays f3 EUR 100\n1\n"} {
		if !strings.Contains(out, want) {
			t.Errorf("%q is missing from:\n%s", want, out)
		}
	}
	const swap = "mod(\"lock\") = \"0\"\n\nput lock mine\n\nget lock\n\n"
	for _, want := range []string{"SUCCESS", "FAILURE\n\nlock\nmine"} {
		if out := runTool(t, swap, "etcdctl", "--endpoints", g.EtcdAddress(), "txn"); !strings.Contains(out, want) {
			t.Errorf("etcdctl txn: %s", out)
		}
	}
}

func TestToolsAcceptTheMonitoring(t *testing.T) {
	t.Parallel()
	// With a server missing, every metric has something to say.
	u := newUnion(t, 4)
	u.start(t, u.Servers()[1:]...)
	d := door{t, open(t, u.config(t, "c1"))}
	eventually(t, "a shard waits", func() bool { return d.status().Ailing["waiting"] > 0 })
	metrics := d.want(200, "GET", "/metrics", "").body
	for _, file := range []string{"alerts.yml", "dashboard.json"} {
		for _, name := range regexp.MustCompile(`ledgerwatch_\w+`).FindAllString(string(must(os.ReadFile(filepath.Join(monitoring, file)))), -1) {
			if !regexp.MustCompile(`(?m)^` + name + `[{ ]`).MatchString(metrics) {
				t.Errorf("%s uses %s, which the gateway does not give", file, name)
			}
		}
	}

	// The dashboard's queries are checked as rules. JSON is YAML too.
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	if err := json.Unmarshal(must(os.ReadFile(filepath.Join(monitoring, "dashboard.json"))), &dashboard); err != nil {
		t.Fatal(err)
	}
	var rules []map[string]string
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			rules = append(rules, map[string]string{"record": "query", "expr": strings.ReplaceAll(target.Expr, "$__rate_interval", "1m")})
		}
	}
	runTool(t, `{"groups": [{"name": "dashboard", "rules": `+string(must(json.Marshal(rules)))+`}]}`, "promtool", "check", "rules", "--lint=none", "/dev/stdin")
	runTool(t, metrics, "promtool", "check", "metrics")
	runTool(t, "", "promtool", "check", "config", filepath.Join(monitoring, "prometheus.yml"))
	runTool(t, "", "promtool", "test", "rules", filepath.Join(monitoring, "alerts_test.yml"))
}
