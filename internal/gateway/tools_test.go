package gateway_test

import (
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/internal/gateway/gatewaytest"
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
	readme := filepath.Join(filepath.Dir(runTool(t, "", "go", "env", "GOMOD")), "README.md")
	lines := regexp.MustCompile(`(?m)^    (curl|etcdctl| {8}) .*\n`).FindAllString(string(must(os.ReadFile(readme))), -1)
	out := runTool(t, "G="+g.HTTPAddress()+" E="+g.EtcdAddress()+"\nexport no_proxy=127.0.0.1\n"+strings.Join(lines, ""), "sh", "-e")
	for _, want := range []string{"200 OK", "Etag: ", "Ledgerwatch-Receipt: ", `"outcome":"conflict"`, "OK\ntrade-1\nf2 pays f3 EUR 100\n1\n"} {
		if !strings.Contains(out, want) {
			t.Errorf("%q is missing from:\n%s", want, out)
		}
	}
	door{t, g}.holds("acct/f2", "400", "acct/f3", "100")
	const swap = "mod(\"lock\") = \"0\"\n\nput lock mine\nput holder me\n\nget lock\nget holder\n\n"
	for _, want := range []string{"SUCCESS", "FAILURE\n\nlock\nmine\n\nholder\nme"} {
		if out := runTool(t, swap, "etcdctl", "--endpoints", g.EtcdAddress(), "txn"); !strings.Contains(out, want) {
			t.Errorf("etcdctl txn: %s", out)
		}
	}
}

func TestToolsAcceptTheMonitoring(t *testing.T) {
	t.Parallel()
	_, g := serving(t, 1)
	d := door{t, g}
	eventually(t, "the shard serves", func() bool { return d.status().Serving == 1 })
	metrics := d.want(200, "GET", "/metrics", "").body
	for _, file := range []string{"alerts.yml", "dashboard.json"} {
		for _, name := range regexp.MustCompile(`ledgerwatch_\w+`).FindAllString(string(must(os.ReadFile(filepath.Join(monitoring, file)))), -1) {
			if !regexp.MustCompile(`(?m)^` + name + `[{ ]`).MatchString(metrics) {
				t.Errorf("%s uses %s, which the gateway does not give", file, name)
			}
		}
	}
	runTool(t, metrics, "promtool", "check", "metrics")
	runTool(t, "", "promtool", "check", "config", filepath.Join(monitoring, "prometheus.yml"))
	runTool(t, "", "promtool", "test", "rules", filepath.Join(monitoring, "alerts_test.yml"))
}

// prometheus scrapes a gateway often, with the example's settings otherwise, and returns
// a function that gives a query's values.
func prometheus(t *testing.T, g *gateway.Gateway) (query func(string) []float64) {
	dir, address := t.TempDir(), labtest.Address(t)
	// A scrape must end within the interval, and the gateway may wait a second for a slow server.
	settings := strings.NewReplacer("15s", "2s", gateway.DefaultHTTP, g.HTTPAddress())
	for _, file := range []string{"prometheus.yml", "alerts.yml"} {
		if err := os.WriteFile(filepath.Join(dir, file), []byte(settings.Replace(string(must(os.ReadFile(filepath.Join(monitoring, file)))))), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	cmd := exec.CommandContext(t.Context(), labtest.Tool(t, "prometheus"), "--log.level=warn", "--web.listen-address="+address,
		"--config.file="+filepath.Join(dir, "prometheus.yml"), "--storage.tsdb.path="+dir)
	cmd.Stderr = t.Output()
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { cmd.Wait() })
	return func(expr string) (values []float64) {
		response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(must(http.NewRequest("GET", "http://"+address+"/api/v1/query?query="+url.QueryEscape(expr), nil)))
		if err != nil {
			return nil // it is starting
		}
		defer response.Body.Close()
		var answer struct {
			Error string
			Data  struct{ Result []struct{ Value [2]any } }
		}
		if json.NewDecoder(response.Body).Decode(&answer); answer.Error != "" {
			t.Fatalf("%s: %s", expr, answer.Error)
		}
		for _, series := range answer.Data.Result {
			values = append(values, must(strconv.ParseFloat(series.Value[1].(string), 64)))
		}
		return values
	}
}

func TestToolsFindFiguresForEveryPanel(t *testing.T) {
	t.Parallel()
	labtest.Tool(t, "prometheus")
	var dashboard struct {
		Panels []struct {
			Title   string
			Targets []struct{ Expr string }
		}
	}
	if err := json.Unmarshal(must(os.ReadFile(filepath.Join(monitoring, "dashboard.json"))), &dashboard); err != nil {
		t.Fatal(err)
	}
	u, _ := serving(t, 1)
	cfg, held := u.config(t, "c2"), []gatewaytest.Exhibit{gatewaytest.Fork(u.Charter, u.Charter.Home(0)[0])}
	cfg.Dir = gatewaytest.Dir(t, held)
	g := open(t, cfg)
	query, writes := prometheus(t, g), 0
	write := func() {
		writes++
		door{t, g}.send("PUT", fmt.Sprint("/v1/kv/", writes), strings.NewReader("x"))
	}
	// With evidence, and a server gone from a union at work, every panel has something to show.
	eventually(t, "every shard serves", func() bool { return door{t, g}.status().Serving == u.Charter.Shards() })
	u.Stop(u.member(0))
	variables := strings.NewReplacer("$gateway", g.HTTPAddress(), "$firm", ".*", "$__rate_interval", "1m")
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			eventually(t, fmt.Sprintf("%q has a figure from %s", panel.Title, target.Expr), func() bool {
				write()
				return slices.ContainsFunc(query(variables.Replace(target.Expr)), func(v float64) bool { return !math.IsNaN(v) && !math.IsInf(v, 0) })
			})
		}
	}
}
