package gateway

import (
	"cmp"
	_ "embed"
	"net/http"
	"path"
	"strings"

	"quayside.example/ledgerwatch/internal/gateway/console"
	"quayside.example/ledgerwatch/internal/gateway/front"
)

//go:embed openapi.yaml
var openAPI []byte

// routes returns all that openapi.yaml describes, apart from keys and their histories.
func (g *Gateway) routes() map[string]http.HandlerFunc {
	return map[string]http.HandlerFunc{
		"GET /{$}":            console.Serve,
		"GET /console/{file}": console.Serve,
		// Health is the gateway's own. Whether the union serves is in the status.
		"GET /healthz":                 func(w http.ResponseWriter, _ *http.Request) { front.Send(w, "text/plain", []byte("ok\n")) },
		"GET /metrics":                 g.metrics.handler.ServeHTTP,
		"GET /v1/openapi.yaml":         func(w http.ResponseWriter, _ *http.Request) { front.Send(w, "application/yaml", openAPI) },
		"GET /v1/status":               func(w http.ResponseWriter, r *http.Request) { front.SendJSON(w, http.StatusOK, g.status(r.Context())) },
		"GET /v1/charter":              func(w http.ResponseWriter, _ *http.Request) { front.Send(w, "application/json", g.charter().File()) },
		"POST /v1/charter":             g.amend,
		"GET /v1/shards/{shard}/heads": g.serveHeads,
		"POST /v1/shards/{shard}/page": g.servePage,
		"GET /v1/receipts/{key}":       g.serveReceipts,
		"GET " + MissingPath:           g.serveMissing,
		"GET " + SettledPath:           g.serveSettled,
		"GET /v1/history":              g.history.serve,
		"GET /v1/evidence": func(w http.ResponseWriter, _ *http.Request) {
			front.SendJSON(w, http.StatusOK, g.listed(g.client.Evidence()))
		},
		"GET /v1/cleared": func(w http.ResponseWriter, _ *http.Request) {
			front.SendJSON(w, http.StatusOK, g.listed(g.client.Cleared()))
		},
		"GET /v1/evidence/{id}":         serveFile("evidence", g.client.EvidenceFile, noEvidence),
		"GET /v1/evidence/{id}/answer":  serveFile("answer", g.client.AnswerFile, noAnswer),
		"GET /v1/evidence/{id}/verdict": g.serveVerdict,
		"GET /v1/discarded/{server}":    g.serveDiscarded,
	}
}

// policy lets a page load the console's own files and nothing else, and forbids
// scripts every way of turning text into markup.
const policy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

func (g *Gateway) httpHandler() http.Handler {
	routes := http.NewServeMux()
	for pattern, serve := range g.routes() {
		routes.Handle(pattern, serve)
	}
	routes.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet || r.Method == http.MethodHead {
			fail(w, http.StatusNotFound, Invalid, "there is no such path: /v1/openapi.yaml describes those that there are")
			return
		}
		if w.Header().Set("Allow", "GET, HEAD"); r.URL.Path == "/v1/charter" {
			w.Header().Set("Allow", "GET, HEAD, POST")
		}
		fail(w, http.StatusMethodNotAllowed, Invalid, "that method is not served there: PUT or DELETE /v1/kv/{key}, or POST /v1/charter")
	})

	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", policy)
		// Keys go round the router, which would tidy away their slashes and dots.
		if key, ok := strings.CutPrefix(r.URL.Path, KeyPath); ok {
			g.serveKey(w, r, key)
		} else if key, ok := strings.CutPrefix(r.URL.Path, HistoryPath); ok {
			g.serveHistory(w, r, key)
		} else if r.URL.Path == ReceiptsPath+"/" && (r.Method == http.MethodGet || r.Method == http.MethodHead) { // the router takes even %2F for the path's end
			r.SetPathValue("key", "/")
			g.serveReceipts(w, r)
		} else if sent := r.URL.EscapedPath(); path.Clean(sent) != cmp.Or(strings.TrimSuffix(sent, "/"), "/") || sent == "//" {
			// The router would redirect to a tidied path, which may name another key.
			fail(w, http.StatusBadRequest, Invalid, "the path has a doubled slash, or a segment of dots: see that the gateway's address does not end in a slash")
		} else {
			routes.ServeHTTP(w, r)
		}
	})
}

func fail(w http.ResponseWriter, code int, outcome Outcome, reason string) {
	front.SendJSON(w, code, Problem{Outcome: outcome, Reason: reason})
}
