package gateway_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	etcd "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/internal/gateway/accesslog"
	"quayside.example/ledgerwatch/internal/gateway/front"
	"quayside.example/ledgerwatch/internal/gateway/rights"
)

// A program is the one caller of a gateway that has a policy.
type program struct {
	*testing.T
	*gateway.Gateway
	name, policy, log string
	web               *http.Transport
	etcd              *etcd.Client
}

// newProgram gives it some rights, in the policy's words. With none, the policy does not list it.
func newProgram(t *testing.T, u union, granted string) *program {
	own, caller, dir := certificate(t), certificate(t), t.TempDir()
	secure := must(front.CallerTLS(caller, caller, own))
	p := &program{T: t, name: secure.Certificates[0].Leaf.Subject.CommonName, policy: filepath.Join(dir, "policy"), log: filepath.Join(dir, "log")}
	p.grant(granted)
	cfg := u.config(t, "c5")
	cfg.TLS, cfg.Policy, cfg.AccessLog = must(front.ServerTLS(own, own, caller, cfg.Logger)), must(rights.Open(p.policy)), must(accesslog.Open(p.log))
	p.Gateway, p.web = open(t, cfg), &http.Transport{TLSClientConfig: secure.Clone()}
	p.etcd = dial(t, p.Gateway, secure)
	t.Cleanup(p.web.CloseIdleConnections)
	return p
}

func (p *program) grant(granted string) {
	text := `{"callers": []}`
	if granted != "" {
		text = fmt.Sprintf(`{"callers": [{"name": %q, %s}]}`, p.name, granted)
	}
	must(0, os.WriteFile(p.policy, []byte(text), 0o600))
}

// ask sends a request such as "PUT /v1/kv/k value".
func (p *program) ask(line string, headers ...string) response {
	words := append(strings.SplitN(line, " ", 3), "")
	request := must(http.NewRequestWithContext(p.Context(), words[0], "https://"+p.HTTPAddress()+words[1], strings.NewReader(words[2])))
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
	}
	got, err := p.web.RoundTrip(request)
	if err != nil {
		p.Fatal(err)
	}
	defer got.Body.Close()
	return response{got.StatusCode, got.Header, string(must(io.ReadAll(got.Body)))}
}

func (p *program) want(code int, lines ...string) {
	p.Helper()
	for _, line := range lines {
		if got := p.ask(line); got.code != code {
			p.Errorf("%s: got %d %.200s, want %d", line, got.code, got.body, code)
		}
	}
}

func (p *program) wantEtcd(code codes.Code, ops ...etcd.Op) {
	p.Helper()
	for i, op := range ops {
		if _, err := p.etcd.Do(p.Context(), op); status.Code(err) != code {
			p.Errorf("call %d: got %v, want %v", i, err, code)
		}
	}
}

func TestAPolicyDeniesWhatItDoesNotAllow(t *testing.T) {
	t.Parallel()
	u, g := serving(t, 2)
	for _, key := range []string{"own/cash", "other/cash", "secret"} {
		door{t, g}.want(200, "PUT", gateway.KeyPath+key, "100")
	}

	stranger := newProgram(t, u, "")
	for _, pattern := range append(stranger.Routes(), "GET /v1/kv/k", "GET /v1/history/k", "GET /v1/receipts/k") {
		stranger.want(403, strings.NewReplacer("{$}", "", "{", "", "}", "").Replace(pattern))
	}
	if _, err := stranger.etcd.MemberList(t.Context()); status.Code(err) != codes.PermissionDenied {
		t.Errorf("a stranger's list of members: %v", err)
	}
	if unlisted := stranger.RoutesWithNoPower(); len(unlisted) > 0 {
		t.Errorf("no policy can allow %q: add it to powerFor", unlisted)
	}

	p := newProgram(t, u, `"read": ["own/", "pay/"], "add": ["own/", "other/"], "create": ["pay/"], "write": ["inbox/"]`)
	const txn = "POST /v1/txn "
	const payment = `{"if": [{"key": "pay/1", "create_revision": "0"}], "else": [{"get": "pay/1"}],
		"then": [{"add": "own/cash", "by": "-1", "floor": "0"}, {"add": "other/cash", "by": "1"}, {"put": "pay/1", "value": "paid"}]}`
	p.want(200, txn+payment, "POST /v1/consent "+payment, "GET /v1/kv/own/cash", "GET /v1/history/own/cash", "GET /v1/range?prefix=own/c",
		"GET /v1/range?prefix=own/&after=z", "PUT /v1/kv/inbox/1 v", "DELETE /v1/kv/inbox/1", "GET /v1/charter")
	p.want(403, "GET /v1/kv/secret", "GET /v1/kv/secret?revision=5", "GET /v1/history/secret", "GET /v1/range?prefix=ow", "GET /v1/watch?prefix=",
		"GET /v1/kv/inbox/1", "PUT /v1/kv/pay/1 again", "DELETE /v1/kv/own/cash", "GET /v1/status", "GET /v1/evidence", "GET /v1/receipts/pay/1", "POST /v1/charter {}",
		txn+`{"then": [{"add": "other/cash", "by": "-1"}]}`, txn+`{"then": [{"add": "other/cash", "by": "0", "floor": "50"}]}`,
		txn+`{"then": [{"get": "own/cash"}], "else": [{"delete": "secret"}]}`, txn+`{"if": [{"key": "inbox/1", "value": "guess"}]}`,
		txn+`{"if": [{"key": "pay/1", "create_revision": "0"}], "else": [{"put": "pay/1", "value": "again"}]}`,
		`POST /v1/consent {"then": [{"delete": "secret"}]}`)
	if got := p.ask("PUT /v1/kv/pay/2 paid", "If-None-Match", "*"); got.code != 200 {
		t.Errorf("creating a record: %v", got)
	}

	absent := []etcd.Cmp{etcd.Compare(etcd.CreateRevision("pay/3"), "=", 0)}
	p.wantEtcd(codes.OK, etcd.OpGet("own/", etcd.WithPrefix()), etcd.OpPut("inbox/2", "v"), etcd.OpTxn(absent, []etcd.Op{etcd.OpPut("pay/3", "v")}, nil))
	p.wantEtcd(codes.PermissionDenied, etcd.OpGet("secret"), etcd.OpGet("own/", etcd.WithFromKey()), etcd.OpPut("pay/3", "v"), etcd.OpDelete("own/cash"),
		etcd.OpPut("inbox/2", "v", etcd.WithPrevKV()), etcd.OpDelete("inbox/2", etcd.WithPrevKV()), etcd.OpDelete("inbox/", etcd.WithFromKey()),
		etcd.OpTxn(absent, nil, []etcd.Op{etcd.OpGet("secret", etcd.WithRev(5))}), etcd.OpTxn([]etcd.Cmp{etcd.Compare(etcd.Value("secret"), "=", "100")}, nil, nil))
	if got := <-p.etcd.Watch(t.Context(), "secret"); !got.Canceled {
		t.Errorf("a forbidden watch gets %v", got)
	}
	for key, want := range map[string]string{"own/cash": "99", "other/cash": "101", "pay/1": "paid", "secret": "100"} {
		if got := (door{t, g}).want(200, "GET", gateway.KeyPath+key, "").body; got != want {
			t.Errorf("%s is %q, want %q", key, got, want)
		}
	}
}

func TestAPolicyChangesWhileTheGatewayRuns(t *testing.T) {
	t.Parallel()
	u, g := serving(t, 1)
	p := newProgram(t, u, `"read": ["k"], "may": ["status"]`)
	watch := p.etcd.Watch(t.Context(), "k", etcd.WithCreatedNotify())
	<-watch
	for _, bad := range []string{`"read": [null]`, `"read": ["k*"], "may": ["all"]`, `"raed": [""]`, `"read": [""]}, {"name": "audit "`, `"read": [""`} {
		p.grant(bad)
		if _, err := rights.Open(p.policy); err == nil {
			t.Errorf("the policy %s is taken", bad)
		}
	}
	eventually(t, "the status warns", func() bool { return strings.Contains(p.ask("GET /v1/status").body, "last good policy") })
	p.want(404, "GET /v1/kv/k")
	p.want(403, "GET /v1/kv/l")

	p.grant(`"read": ["l"]`)
	eventually(t, "the right ends", func() bool { return p.ask("GET /v1/kv/k").code == 403 })
	p.want(404, "GET /v1/kv/l")
	door{t, g}.want(200, "PUT", "/v1/kv/k", "v")
	for got := range watch {
		if len(got.Events) > 0 {
			t.Fatalf("the watch has outlasted its right: %v", got)
		}
	}
}

func TestTheAccessLogNamesTheCallerOfEachWrite(t *testing.T) {
	t.Parallel()
	u, _ := serving(t, 2)
	p := newProgram(t, u, `"read": [""], "write": ["k"], "may": ["status"]`)
	must(0, os.Remove(p.log))
	must(0, os.Mkdir(p.log, 0o700)) // so that nothing can be written for a while
	p.want(503, "PUT /v1/kv/k0 v")
	eventually(t, "the status warns", func() bool { return strings.Contains(p.ask("GET /v1/status").body, "access log") })
	p.want(404, "GET /v1/kv/k0")
	must(0, os.Remove(p.log))
	eventually(t, "it takes writes again", func() bool { return p.Handicap() == "" })
	put := must(p.etcd.Put(t.Context(), "k\n1", "v"))
	if text := string(must(os.ReadFile(p.log))); !strings.Contains(text, `"k\n1"`) {
		t.Errorf("a write is answered before the log names it: %s", text)
	}
	var txn gateway.TxnAnswer
	must(0, json.Unmarshal([]byte(p.ask(`POST /v1/txn {"then": [{"get": "l"}, {"put": "k2", "value": "v"}, {"delete": "k3"}]}`).body), &txn))
	p.want(403, "DELETE /v1/kv/l")
	want := []string{
		p.name + ` put ["k0"] sent 0`, p.name + ` put ["k\n1"] sent 0`, fmt.Sprintf(`%s put ["k\n1"] ok %d`, p.name, put.Header.Revision),
		p.name + ` txn ["k2" "k3"] sent 0`, fmt.Sprintf(`%s txn ["k2" "k3"] ok %d`, p.name, txn.Revision), p.name + " any [] denied 0",
	}
	var got []string
	eventually(t, "all lines are written", func() bool {
		text, _ := os.ReadFile(p.log)
		got = nil
		for text := range strings.Lines(string(text)) {
			var line accesslog.Line
			if json.Unmarshal([]byte(text), &line) == nil {
				got = append(got, fmt.Sprintf("%s %s %q %s %d", line.Caller, line.Call, line.Keys, line.Outcome, line.Revision))
			}
		}
		return len(got) >= len(want)
	})
	if !slices.Equal(got, want) {
		t.Errorf("the log has %q, want %q", got, want)
	}
}

func TestOnlyACallerWithTheRightIssuesMoney(t *testing.T) {
	t.Parallel()
	everyone := []string{charter.Everyone}
	u, g := serving(t, 2, func(d *charter.Draft) {
		d.Rules = charter.FifthRules
		d.Access = []charter.Rule{{Prefix: "acct/", Balanced: true, Issuers: everyone, Read: everyone, Write: everyone}}
	})
	door{t, g}.want(200, "POST", gateway.TxnPath, `{"then": [{"put": "acct/a", "value": "0"}, {"put": "acct/b", "value": "0"}]}`)
	const issue, payment = ` {"then": [{"add": "acct/a", "by": "5"}]}`, ` {"then": [{"add": "acct/a", "by": "-5"}, {"add": "acct/b", "by": "5"}]}`
	payer := newProgram(t, u, `"read": [""], "add": ["acct/", "outside"], "create": ["r"]`)
	payer.want(403, `POST /v1/transfers {"transfers": [{"record": "r", "from": "outside", "to": "acct/a", "amount": "5"}]}`)
	payer.want(403, "POST /v1/txn"+issue, "POST /v1/consent"+issue, "POST /v1/txn"+strings.Replace(issue, "then", "else", 1))
	payer.want(200, "POST /v1/txn"+payment, "POST /v1/consent"+payment)
	payer.grant(`"add": ["acct/", "issued:acct/"]`)
	eventually(t, "the caller may issue", func() bool { return payer.ask("POST /v1/txn"+issue).code == 200 })
}
