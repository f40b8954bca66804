package gateway_test

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/internal/gateway/front"
	"quayside.example/ledgerwatch/reference"
)

type response struct {
	code   int
	header http.Header
	body   string
}

func (r response) problem() (p gateway.Problem) {
	_ = json.Unmarshal([]byte(r.body), &p)
	return p
}

// A door is a gateway's HTTP side. Headers are given as names and values in turn.
type door struct {
	*testing.T
	*gateway.Gateway
}

func (d door) send(method, path string, body io.Reader, headers ...string) response {
	request := must(http.NewRequestWithContext(d.Context(), method, "http://"+d.HTTPAddress()+path, body))
	for i := 0; i < len(headers); i += 2 {
		request.Header.Add(headers[i], headers[i+1])
	}
	request.Host = request.Header.Get("Host")
	got, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		d.Fatal(err)
	}
	defer got.Body.Close()
	r := response{got.StatusCode, got.Header, string(must(io.ReadAll(got.Body)))}
	d.conform(request, r)
	return r
}

func (d door) want(code int, method, path, body string, headers ...string) response {
	d.Helper()
	got := d.send(method, path, strings.NewReader(body), headers...)
	if got.code != code || code != http.StatusOK && got.problem().Reason == "" {
		d.Fatalf("%s %.60s %q: got %d %.200s, want %d", method, path, headers, got.code, got.body, code)
	}
	return got
}

func (d door) status() (s gateway.Status) {
	if err := json.Unmarshal([]byte(d.want(200, "GET", "/v1/status", "").body), &s); err != nil {
		d.Fatal(err)
	}
	return s
}

func TestHTTP(t *testing.T) {
	t.Parallel()
	u, g := serving(t, 4)

	t.Run("history", func(t *testing.T) {
		d, path := door{t, g}, gateway.HistoryPath+"a//disputed%3F"
		for _, method := range []string{"PUT", "DELETE", "PUT"} {
			d.want(200, method, gateway.KeyPath+"a//disputed%3F", "")
		}
		first := d.want(200, "GET", path+"?limit=2", "")
		next := first.header.Get(gateway.NextHeader)
		second := d.want(200, "GET", path+"?from="+next, "")
		v := must(evidence.Judge(u.Charter, []byte(first.body), []byte(second.body)))
		if writes := v.Timeline.Writes; len(writes) != 3 || writes[1].Op != "delete" || second.header.Get(gateway.NextHeader) != "" {
			t.Errorf("the pages say:\n%s", v.Text)
		}
		d.want(200, "GET", path+"?format=json&limit=1", "")
		d.want(200, "GET", gateway.HistoryPath+"never?format=json", "")
		d.want(404, "GET", gateway.HistoryPath+"never?from="+next, "")
		d.want(400, "GET", path+"?from=1", "")
		d.want(400, "GET", path+"?limit=4097", "")
		d.want(400, "GET", path+"?other", "")
		d.want(400, "GET", gateway.HistoryPath, "")
		d.want(405, "PUT", path, "")
		for range 20 {
			d.want(200, "PUT", gateway.KeyPath+"long", "")
		}
		if got := d.want(200, "GET", gateway.HistoryPath+"long?format=json", "").body; strings.Count(got, `"revision"`) != 20 {
			t.Errorf("after 20 writes: %s", got)
		}
	})

	t.Run("records", func(t *testing.T) {
		d := door{t, g}
		const k = "/v1/kv/trade/17"
		absent := d.want(404, "GET", k, "")
		d.want(404, "GET", k, "", "If-None-Match", "*", "Ledgerwatch-Confirm", "like any unknown header")
		d.want(400, "GET", k, "", "If-Match", front.ETag(reference.StillAbsent))
		d.want(412, "PUT", k, "zero", "If-Match", `"1"`)
		made := d.want(200, "PUT", k, "one", "If-None-Match", "*")
		first := made.header.Get("ETag")
		d.want(412, "GET", k, "", "If-None-Match", "*")
		d.want(200, "GET", k, "", "If-None-Match", first)
		conflict := d.want(412, "PUT", k, "again", "If-None-Match", "*")
		got := d.want(200, "GET", k, "", "If-Match", first)
		if got.body != "one" || got.header.Get("ETag") != first || conflict.header.Get("ETag") != first || got.header.Get(gateway.WriterHeader) != "c1" {
			t.Errorf("written at %s, then %v and %v", first, conflict, got)
		}
		second := d.want(200, "PUT", k, "<script>", "If-Match", strings.Trim(first, `"`)).header.Get("ETag")
		for _, method := range []string{"GET", "PUT", "DELETE"} {
			d.want(412, method, k, "", "If-Match", first)
		}
		if head := d.want(200, "HEAD", k, "").header; head.Get("Content-Length") != "8" || head.Get("Content-Type") != "application/octet-stream" || head.Get("Cache-Control") != "no-store" {
			t.Errorf("HEAD: %v", head)
		}
		deleted := d.want(200, "DELETE", k, "", "If-Match", second)
		d.want(404, "DELETE", k, "")
		for _, r := range []response{absent, made, conflict, got, deleted} {
			v, err := evidence.Judge(u.Charter, must(base64.StdEncoding.DecodeString(r.header.Get(gateway.ReceiptHeader))))
			if err != nil || v.Kind != evidence.KindReceipt || !strings.Contains(v.Text, "trade/17") {
				t.Errorf("the receipt of a %d: %v, %v", r.code, v, err)
			}
		}
	})

	t.Run("keys pass unchanged", func(t *testing.T) {
		d, c := door{t, g}, dial(t, g, nil)
		keys := map[string]string{
			"a/b": "a/b", "a//b": "a//b", "a/b/": "a/b/", "/a/b": "/a/b", "a/./b": "a/./b", "../../healthz": "../../healthz", ".": ".",
			"c%2Fd": "c/d", "c%252Fd": "c%2Fd", "e+f%20g": "e+f g", "%3F%23": "?#", "%00%FF": "\x00\xff", "ключ": "ключ",
			strings.Repeat("%FE", reference.MaxKey): strings.Repeat("\xfe", reference.MaxKey),
		}
		for path := range keys {
			d.want(200, "PUT", gateway.KeyPath+path, path)
		}
		for path, key := range keys {
			if got := must(c.Get(t.Context(), key)); got.Count != 1 || string(got.Kvs[0].Value) != path || d.want(200, "GET", gateway.KeyPath+path, "").body != path {
				t.Errorf("path %.40q is not key %.40q", path, key)
			}
		}
	})

	t.Run("bad input loses nothing", func(t *testing.T) {
		d := door{t, g}
		const k = "/v1/kv/kept"
		largest := strings.Repeat("v", reference.MaxValue)
		tag := d.want(200, "PUT", k, largest).header.Get("ETag")
		d.want(413, "PUT", k, largest+"v", "Expect", "100-continue")
		if got := d.send("PUT", k, io.MultiReader(strings.NewReader(largest+"v"))); got.code != 413 || !strings.Contains(got.body, "1048576") {
			t.Errorf("too large, with no length given: %v", got)
		}
		d.want(414, "PUT", gateway.KeyPath+strings.Repeat("k", reference.MaxKey+1), "")
		d.want(400, "PUT", gateway.KeyPath, "")
		d.want(400, "PUT", k+"?x", "")
		d.want(400, "PUT", k, "2", "Content-Range", "bytes 4-4/7")
		d.want(415, "PUT", k, "\x1f\x8b", "Content-Encoding", "gzip")
		d.want(415, "POST", "/v1/charter", "\x1f\x8b", "Content-Encoding", "gzip")
		d.want(400, "DELETE", k, "if=17")
		// A redirect from an untidy path would escape the key again.
		for _, path := range []string{"/v1/history?from=", "/v1/history/k?from=", "/v1/history/k?", "//v1/kv/a%2Fb", "/./v1/history/a%2Fb", "//"} {
			d.want(400, "GET", path, "")
		}
		d.want(405, "POST", k, "")
		d.want(405, "PUT", "/v1/status", "")
		d.want(404, "GET", "/v2/keys", "")
		for _, headers := range [][]string{
			{"If-Match", ""}, {"If-Match", "*"}, {"If-Match", "W/" + tag}, {"If-Match", tag + ", " + tag}, {"If-Match", "-1"},
			{"If-Match", tag, "If-Match", tag}, {"If-None-Match", tag}, {"If-Match", tag, "If-None-Match", "*"},
		} {
			d.want(400, "PUT", k, "", headers...)
		}
		for _, host := range []string{"evil.example", "localhost.evil.example:80", "127.0.0.1.evil.example", "0.0.0.0"} {
			d.want(403, "PUT", k, "", "Host", host)
			d.want(403, "GET", "/v1/status", "", "Host", host)
		}
		for _, host := range []string{"localhost", "LocalHost:1", "[::1]:8080", "127.0.0.2"} {
			d.want(200, "GET", "/healthz", "", "Host", host)
		}
		if got := d.want(200, "GET", k, ""); got.header.Get("ETag") != tag || got.body != largest {
			t.Error("a refused request changed the record")
		}
	})

	t.Run("status", func(t *testing.T) {
		d := door{t, g}
		eventually(t, "every shard serves", func() bool { return d.status().Serving == u.Charter.Shards() })
		var raw struct {
			Servers []map[string]any
			Lag     *float64 `json:"audit_lag_s"`
		}
		if err := json.Unmarshal([]byte(d.want(200, "GET", "/v1/status", "").body), &raw); err != nil || raw.Lag == nil || len(raw.Servers) != 4 {
			t.Fatalf("%+v, %v", raw, err)
		}
		for i, s := range raw.Servers {
			if s["name"] != fmt.Sprint("s", i+1) || s["firm"] != fmt.Sprint("f", i+1) || s["state"] != "trusted" || s["leads"] == nil {
				t.Errorf("server %d: %v", i+1, s)
			}
		}
		d.want(404, "GET", "/v1/evidence/none", "")
		d.want(404, "GET", "/v1/evidence/none/answer", "")
		d.want(200, "PUT", "/v1/kv/counted", "")
		d.want(400, "GET", "/v1/history?from=today", "")
		eventually(t, "the history shows the load", func() bool {
			d.want(200, "GET", "/v1/kv/counted", "")
			var samples []gateway.Sample
			json.Unmarshal([]byte(d.want(200, "GET", "/v1/history?from=9000000000000", "").body), &samples)
			s := samples[0]
			return len(samples) == 1 && s.Rate > 0 && s.OwnRate > 0 && s.ReadP99 != nil && s.AuditRatio != nil
		})
		for path, says := range map[string][]string{
			"/v1/evidence": {"[]"},
			"/":            {"<title>Ledgerwatch"},
			"/metrics":     {`ledgerwatch_operations_total{door="http",op="put",outcome="ok"}`, `ledgerwatch_server_state{firm="f2",server="s2",state="trusted"} 1`},
		} {
			for _, want := range says {
				if body := d.want(200, "GET", path, "").body; !strings.Contains(body, want) {
					t.Errorf("%s lacks %s:\n%s", path, want, body)
				}
			}
		}
	})
}

func TestAnUnsetVariableEmptiesNoRecord(t *testing.T) {
	t.Parallel()
	_, g := serving(t, 1)
	const k, kind, form = "/v1/kv/balance", "Content-Type", "application/x-www-form-urlencoded"
	d := door{t, g}
	d.want(200, "PUT", k, "", kind, form)
	tag := d.want(200, "PUT", k, "EUR 100", kind, form).header.Get("ETag")
	for _, blank := range []string{"", "\n"} {
		d.want(400, "PUT", k, blank, kind, form)
		d.want(400, "PUT", k, blank, kind, "application/json; charset=utf-8")
		d.want(400, "PUT", k, blank, kind, form, "If-Match", tag)
		d.want(412, "PUT", k, blank, kind, form, "If-None-Match", "*")
		if piped := d.send("PUT", k, io.MultiReader(strings.NewReader(blank))); piped.code != 400 {
			t.Errorf("a pipe that gave %q got %v", blank, piped)
		}
	}
	d.want(200, "PUT", k, "", kind, "application/octet-stream", "If-Match", tag)
	d.want(200, "PUT", k, "")
}

func TestACallerMayDeclineItsReceipt(t *testing.T) {
	t.Parallel()
	_, g := serving(t, 1)
	d := door{t, g}
	for _, method := range []string{"PUT", "GET", "DELETE"} {
		body := map[string]string{"PUT": "v"}[method]
		d.want(400, method, "/v1/kv/k", body, gateway.ReceiptHeader, "no")
		if got := d.want(200, method, "/v1/kv/k", body, gateway.ReceiptHeader, "false"); got.header.Get(gateway.ReceiptHeader) != "" || got.header.Get("ETag") == "" {
			t.Errorf("%s got the headers %v", method, got.header)
		}
	}
	if got := d.want(404, "GET", "/v1/kv/k", "", gateway.ReceiptHeader, "true"); got.header.Get(gateway.ReceiptHeader) == "" {
		t.Error("a caller that wants a receipt has none")
	}
}
