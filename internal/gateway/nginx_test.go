package gateway_test

import (
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/internal/gateway/front"
	"quayside.example/ledgerwatch/internal/gateway/rights"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/internal/transfer"
	"quayside.example/ledgerwatch/reference"
)

// The fates of a request at a gateway.
const (
	answers = iota
	dies    // after the request has had its effect
	refuses
)

// mortal returns an address at which a gateway meets the fate that is set.
func mortal(t *testing.T, g *gateway.Gateway, server, caller *tls.Config, fate *atomic.Int32) string {
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "https", Host: g.HTTPAddress()})
	proxy.Transport = &http.Transport{TLSClientConfig: caller, DisableKeepAlives: true}
	s := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch fate.Load() {
		case answers:
			proxy.ServeHTTP(w, r)
		case dies:
			proxy.ServeHTTP(httptest.NewRecorder(), r)
			panic(http.ErrAbortHandler)
		case refuses:
			front.SendProblem(w, front.ErrCrowded)
		}
	}))
	s.TLS = server
	s.StartTLS()
	t.Cleanup(s.Close)
	return s.Listener.Addr().String()
}

// nginx runs the guide's set-up, with some of its texts replaced, and returns its address.
func nginx(t *testing.T, replacements ...string) string {
	dir, address := t.TempDir(), labtest.Address(t)
	guide := strings.NewReplacer(append(replacements, "127.0.0.1:8080", address)...).Replace(string(must(os.ReadFile("../../deploy/nginx.conf"))))
	for _, kind := range []string{"client_body", "proxy", "fastcgi", "uwsgi", "scgi"} {
		guide += fmt.Sprintf("%s_temp_path %s;\n", kind, dir)
	}
	whole := "daemon off; master_process off; pid nginx.pid; error_log stderr crit; events { worker_connections 2048; } http { access_log off;\n" + guide + "}"
	if os.Geteuid() == 0 { // nginx then looks up its build's user and group, which this machine may lack
		whole += "user root;"
	}
	must(0, os.WriteFile(filepath.Join(dir, "nginx.conf"), []byte(whole), 0o600))
	cmd := exec.CommandContext(t.Context(), labtest.Tool(t, "nginx"), "-e", "stderr", "-p", dir, "-c", "nginx.conf")
	cmd.Stderr = t.Output()
	must(0, cmd.Start())
	t.Cleanup(func() { cmd.Wait() })
	return address
}

func TestToolsNginxRepeatsNoWrite(t *testing.T) {
	t.Parallel()
	labtest.Tool(t, "nginx")
	u, plain := serving(t, 1)
	own, caller := certificate(t), certificate(t)
	var fates [2]atomic.Int32
	var upstreams []string
	for i, name := range []string{"c1", "c5"} {
		cfg := u.config(t, name)
		cfg.TLS = must(front.ServerTLS(own, own, caller, cfg.Logger))
		upstreams = append(upstreams, mortal(t, open(t, cfg), cfg.TLS, must(front.CallerTLS(caller, caller, own)), &fates[i]))
	}
	address := nginx(t, "192.0.2.11:8080", upstreams[0]+" max_fails=0", "192.0.2.12:8080", upstreams[1]+" max_fails=0 backup", // so the order is fixed
		"proxy_read_timeout 15s", fmt.Sprint("proxy_read_timeout ", patience+5*time.Second), // as far above the gateways' time-out as in the guide
		"/etc/ledgerwatch/caller.crt", caller, "/etc/ledgerwatch/caller.key", caller, "/etc/ledgerwatch/ca.crt", own)
	put := func(key, value string, header http.Header) int {
		request := must(http.NewRequest("PUT", "http://"+address+gateway.KeyPath+key, strings.NewReader(value)))
		request.Header = header
		got, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
		if err != nil {
			return 0
		}
		defer got.Body.Close()
		io.Copy(io.Discard, got.Body)
		return got.StatusCode
	}
	eventually(t, "nginx listens", func() bool { return put("warm", "", http.Header{}) != 0 })

	reader, largest := dial(t, plain, nil), strings.Repeat("v", reference.MaxValue)
	for i, c := range []struct {
		first, second int32
		header        http.Header
		value         string
		code          int
	}{
		{answers, answers, http.Header{}, largest, 200},
		{dies, answers, http.Header{}, largest, 200},
		{dies, answers, http.Header{"If-None-Match": {"*"}}, "v", 200},
		{dies, answers, http.Header{gateway.IdempotencyHeader: {"own"}}, "v", 200},
		{answers, answers, http.Header{gateway.IdempotencyHeader: {""}}, "v", 400}, // A2224
		{dies, dies, http.Header{}, "v", 504},
		{dies, refuses, http.Header{}, "v", 504},
		{refuses, answers, http.Header{}, "v", 200},
		{refuses, dies, http.Header{}, "v", 504},
		{refuses, refuses, http.Header{}, "v", 503},
	} {
		fates[0].Store(c.first)
		fates[1].Store(c.second)
		key := fmt.Sprint(i, "//./", strings.Repeat("k", 1000))
		code, kvs := put(key, c.value, c.header), must(reader.Get(t.Context(), key)).Kvs
		if applied := len(kvs) == 1; code != c.code || applied == (code == 503 || code == 400) || applied && kvs[0].Version != 1 {
			t.Errorf("case %d got %d, not %d, and left %.100v", i, code, c.code, kvs)
		}
	}
}

// A denial cannot always be made final: not that of a gateway's policy, nor under rules 5 that of a firm with no right to the key.
func TestToolsNginxCallsNoWriteDeniedThatALateCopyMayMake(t *testing.T) {
	t.Parallel()
	labtest.Tool(t, "nginx")
	u, _ := serving(t, 1, underFifthRules, func(d *charter.Draft) { d.Access = []charter.Rule{{Prefix: "fees/"}} })
	own, caller := certificate(t), certificate(t)
	callerTLS, policy := must(front.CallerTLS(caller, caller, own)), filepath.Join(t.TempDir(), "policy")
	must(0, os.WriteFile(policy, fmt.Appendf(nil, `{"callers": [{"name": %q, "write": ["fees/"]}]}`, callerTLS.Certificates[0].Leaf.Subject.CommonName), 0o600))
	lax, strict := u.config(t, "c1"), u.config(t, "c5")
	lax.TLS = must(front.ServerTLS(own, own, caller, lax.Logger))
	strict.TLS, strict.Policy = lax.TLS, must(rights.Open(policy))
	var fate atomic.Int32
	first, second := mortal(t, open(t, lax), lax.TLS, callerTLS, &fate), open(t, strict).HTTPAddress()
	before := func(first string) string {
		address := nginx(t, "192.0.2.11:8080", first, "192.0.2.12:8080", second+" backup", // so the order is fixed
			"proxy_read_timeout 15s", fmt.Sprint("proxy_read_timeout ", patience+5*time.Second),
			"/etc/ledgerwatch/caller.crt", caller, "/etc/ledgerwatch/caller.key", caller, "/etc/ledgerwatch/ca.crt", own)
		eventually(t, "nginx listens", func() bool { return fetch(address, "GET", "/v1/charter", "").code == http.StatusOK })
		return address
	}
	bothUp, firstDown := before(first), before(labtest.Address(t))
	for i, c := range []struct {
		address      string
		fate         int32
		method, path string
		code         int
		says         string
	}{
		{bothUp, dies, "PUT", "/v1/kv/pay/1", 504, "unknown"},
		{bothUp, dies, "PUT", "/v1/kv/fees/1", 504, "unknown"},
		{bothUp, dies, "GET", "/v1/range?prefix=pay/", 403, "policy"},
		{bothUp, refuses, "PUT", "/v1/kv/pay/2", 403, "policy"},
		{bothUp, answers, "PUT", "/v1/kv/fees/2", 403, "charter"},
		{firstDown, answers, "PUT", "/v1/kv/pay/3", 403, "policy"},
	} {
		fate.Store(c.fate)
		if got := fetch(c.address, c.method, c.path, ""); got.code != c.code || !strings.Contains(got.problem().Reason, c.says) {
			t.Errorf("case %d got %d %s", i, got.code, got.body)
		}
	}
}

// L2084 and A2341: nginx must not hide what a gateway's guards look at. H2103: nor refuse what a gateway would serve.
func TestToolsNginxKeepsTheGuards(t *testing.T) {
	t.Parallel()
	labtest.Tool(t, "nginx")
	u, plain := serving(t, 1)
	own, caller, cfg := certificate(t), certificate(t), u.config(t, "c5")
	cfg.TLS = must(front.ServerTLS(own, own, caller, cfg.Logger))
	var fates [2]atomic.Int32
	g, callerTLS := open(t, cfg), must(front.CallerTLS(caller, caller, own))
	address := nginx(t, "192.0.2.11:8080", mortal(t, g, cfg.TLS, callerTLS, &fates[0]), "192.0.2.12:8080", mortal(t, g, cfg.TLS, callerTLS, &fates[1]),
		"proxy_read_timeout 15s", fmt.Sprint("proxy_read_timeout ", patience+5*time.Second),
		"/etc/ledgerwatch/caller.crt", caller, "/etc/ledgerwatch/caller.key", caller, "/etc/ledgerwatch/ca.crt", own)
	send := func(method, path, host string, body io.Reader) int {
		request := must(http.NewRequest(method, "http://"+address+path, body))
		request.Host = host
		got, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
		if err != nil {
			return 0
		}
		defer got.Body.Close()
		return got.StatusCode
	}
	const k = gateway.KeyPath + "trade"
	eventually(t, "nginx serves", func() bool { return send("PUT", k, "localhost", strings.NewReader("EUR 100")) == 200 })
	if code := send("PUT", k, "", io.MultiReader()); code != 400 {
		t.Errorf("an empty stream got %d", code)
	}
	if code := send("PUT", k, "127.0.0.1.other.example", strings.NewReader("void")); code != 403 {
		t.Errorf("another site's name got %d", code)
	}
	door{t, plain}.holds("trade", "EUR 100")
	if code := send("PUT", k, "", strings.NewReader("")); code != 200 {
		t.Errorf("an empty value with its length got %d", code)
	}
	const txn = `{"then": [{"get": "trade"}]}`
	if code := send("POST", gateway.TxnPath, "", strings.NewReader(txn+strings.Repeat(" ", gateway.MaxTxnText-len(txn)))); code != 200 {
		t.Errorf("the longest transaction got %d", code)
	}
	for i := range fates {
		fates[i].Store(dies)
		for range 4 {
			if code := send("PUT", k, "", strings.NewReader("v")); code != 200 {
				t.Errorf("with only gateway %d down, a put got %d", i, code)
			}
		}
		fates[i].Store(answers)
	}
}

// behindNginx starts a gateway, and returns it with the address of an nginx before it.
func behindNginx(t *testing.T, cfg gateway.Config, start func(*testing.T, gateway.Config) *gateway.Gateway) (*gateway.Gateway, string) {
	own, caller := certificate(t), certificate(t)
	cfg.TLS = must(front.ServerTLS(own, own, caller, cfg.Logger))
	g := start(t, cfg)
	address := nginx(t, "192.0.2.11:8080", g.HTTPAddress(), "192.0.2.12:8080", g.HTTPAddress(),
		"proxy_read_timeout 15s", fmt.Sprint("proxy_read_timeout ", patience+5*time.Second),
		"/etc/ledgerwatch/caller.crt", caller, "/etc/ledgerwatch/caller.key", caller, "/etc/ledgerwatch/ca.crt", own)
	eventually(t, "nginx listens", func() bool { return fetch(address, "GET", "/v1/charter", "").code == http.StatusOK })
	return g, address
}

// fetch returns the status 0 if there is no answer. Headers are given as names and values in turn.
func fetch(address, method, path, body string, headers ...string) response {
	request := must(http.NewRequest(method, "http://"+address+path, strings.NewReader(body)))
	for i := 0; i < len(headers); i += 2 {
		request.Header.Add(headers[i], headers[i+1])
	}
	request.Host = request.Header.Get("Host")
	got, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return response{}
	}
	defer got.Body.Close()
	if got.Header.Get("Content-Type") == "application/x-ndjson" { // which has no end
		return response{got.StatusCode, got.Header, ""}
	}
	return response{got.StatusCode, got.Header, string(must(io.ReadAll(got.Body)))}
}

// A2224 and H2722.
func TestToolsNginxPassesOnEveryKey(t *testing.T) {
	t.Parallel()
	labtest.Tool(t, "nginx")
	u, plain := serving(t, 1)
	_, address := behindNginx(t, u.config(t, "c5"), open)
	for _, key := range []string{"a\x00b", "../../../../x", "..", "a/../b?key=c&d", "\xff \x00+%"} {
		for _, value := range []string{"first", "second"} {
			if got := fetch(address, "PUT", gateway.KeyURL(gateway.KeyPath, key, nil), value); got.code != http.StatusOK {
				t.Errorf("a put of %q got %v", key, got)
			}
		}
		if got := (door{t, plain}).want(200, "GET", gateway.KeyPath+url.PathEscape(key), "").body; got != "second" {
			t.Errorf("%q holds %q", key, got)
		}
	}
	if got := fetch(address, "GET", "/v1/kv/a%00b", ""); got.code != http.StatusBadRequest || !strings.Contains(got.problem().Reason, "?key=") {
		t.Errorf("a zero byte in the path got %v", got)
	}
	commands := &transfer.Gateway{URL: "http://" + address, Transport: &http.Transport{DisableKeepAlives: true}, Patience: patience, Parallel: 1}
	must(0, commands.Connect(t.Context()))
	if _, err := commands.Export(t.Context(), transfer.ExportOptions{Path: filepath.Join(t.TempDir(), "all")}); err != nil {
		t.Error(err)
	}
}
