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

// A route answers a request, or returns the problem that is to be the answer.
type route func(http.ResponseWriter, *http.Request) *Problem

func (serve route) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if problem := serve(w, r); problem != nil {
		front.SendProblem(w, problem)
	}
}

// send and sendJSON end a route that has succeeded.
func send(w http.ResponseWriter, contentType string, body []byte) *Problem {
	front.Send(w, contentType, body)
	return nil
}

func sendJSON(w http.ResponseWriter, value any) *Problem {
	front.SendJSON(w, http.StatusOK, value)
	return nil
}

func infallible(serve http.HandlerFunc) route {
	return func(w http.ResponseWriter, r *http.Request) *Problem {
		serve(w, r)
		return nil
	}
}

// routes returns all that openapi.yaml describes, apart from the paths that end in a key.
func (g *Gateway) routes() map[string]route {
	return map[string]route{
		"GET /{$}":             infallible(console.Serve),
		"GET /console/{file}":  infallible(console.Serve),
		"GET /metrics":         infallible(g.metrics.handler.ServeHTTP),
		"GET /healthz":         g.serveHealth,
		"GET /v1/openapi.yaml": func(w http.ResponseWriter, _ *http.Request) *Problem { return send(w, "application/yaml", openAPI) },
		"GET /v1/status": func(w http.ResponseWriter, r *http.Request) *Problem {
			return sendJSON(w, g.lookout.status(r.Context()))
		},
		"GET /v1/shards": func(w http.ResponseWriter, r *http.Request) *Problem {
			return sendJSON(w, g.lookout.shards(r.Context()))
		},
		"GET /v1/charter": func(w http.ResponseWriter, _ *http.Request) *Problem {
			return send(w, "application/json", g.charter().File())
		},
		"GET " + MissingPath: g.historian.serveMissing,
		"POST /v1/charter":   g.clerk.amend,
		"GET /v1/history":    g.history.serve,

		"GET " + RangePath:     g.failingOver(toRead, g.serveRange),
		"GET " + WatchPath:     g.failingOver(toWatch, g.serveWatch),
		"POST " + SnapshotPath: g.failingOver(toRead, g.serveSnapshot),

		"POST /v1/shards/{shard}/page": g.failingOver(toRead, g.servePage),
		"POST /v1/shards/{shard}/keys": g.failingOver(toRead, g.serveKeys),
		"POST " + LoadPath:             g.failingOver(toWrite, g.serveLoad),
		"POST " + EmptyingPath:         g.failingOver(toWrite, g.serveEmptying),

		"POST " + TxnPath:       g.serveTxn,
		"POST " + TransfersPath: g.serveTransfers,
		"POST " + ConsentPath:   g.failingOver(toWrite, g.serveConsent),

		"GET /v1/evidence":              func(w http.ResponseWriter, _ *http.Request) *Problem { return sendJSON(w, g.clerk.listed(false)) },
		"GET /v1/cleared":               func(w http.ResponseWriter, _ *http.Request) *Problem { return sendJSON(w, g.clerk.listed(true)) },
		"GET /v1/evidence/{id}":         g.clerk.serveEvidence,
		"GET /v1/evidence/{id}/answer":  g.clerk.serveAnswer,
		"GET /v1/evidence/{id}/verdict": g.clerk.serveVerdict,
	}
}

func (g *Gateway) serveHistory(w http.ResponseWriter, r *http.Request, key []byte) *Problem {
	return g.failingOver(toRead, func(w http.ResponseWriter, r *http.Request) *Problem { return g.historian.serveHistory(w, r, key) })(w, r)
}

func (g *Gateway) serveHealth(w http.ResponseWriter, _ *http.Request) *Problem {
	if ailment := g.lookout.ailment(); ailment != "" {
		return Refused.Because("%s", ailment)
	}
	return send(w, "text/plain", []byte("ok\n"))
}

// policy lets a page load the console's own files and nothing else, and forbids
// scripts every way of turning text into markup.
const policy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

var (
	errOtherSite = Denied.Because("a page of another site may not post to this gateway")
	errUntidy    = Invalid.Because("the path has a doubled slash, or a segment of dots: see that the gateway's address does not end in a slash")
	errNoPath    = Invalid.Because("there is no such path: /v1/openapi.yaml describes those that there are").WithCode(http.StatusNotFound)
	errReadOnly  = Invalid.Because("that method is not served there: /v1/openapi.yaml says which are").WithCode(http.StatusMethodNotAllowed)
)

func (g *Gateway) httpHandler() http.Handler {
	router := http.NewServeMux()
	for pattern, serve := range g.routes() {
		router.Handle(pattern, g.guarded(pattern, serve))
	}
	router.Handle("/", route(unrouted))
	// Keys go round the router, which would tidy away their slashes and dots.
	keyed := map[string]func(http.ResponseWriter, *http.Request, []byte) *Problem{
		KeyPath: g.serveKey, HistoryPath: g.serveHistory, ReceiptsPath: g.historian.serveReceipts,
	}
	policies := []string{policy}
	var otherSites http.CrossOriginProtection
	return route(func(w http.ResponseWriter, r *http.Request) *Problem {
		w.Header()["Content-Security-Policy"] = policies
		if otherSites.Check(r) != nil {
			return errOtherSite
		}
		for prefix, serve := range keyed {
			if key, ok := strings.CutPrefix(r.URL.Path, prefix); ok && (prefix == KeyPath || isRead(r)) {
				taken := takeKey(r, key)
				if problem := g.permitKeyed(w, prefix, taken); problem != nil {
					return problem
				}
				return serve(w, r, taken)
			} else if ok {
				return unrouted(w, r)
			}
		}
		if sent := r.URL.EscapedPath(); path.Clean(sent) != cmp.Or(strings.TrimSuffix(sent, "/"), "/") || sent == "//" {
			return errUntidy // The router would redirect to a tidied path, which may name another key.
		}
		router.ServeHTTP(w, r)
		return nil
	})
}

func isRead(r *http.Request) bool { return r.Method == http.MethodGet || r.Method == http.MethodHead }

func unrouted(w http.ResponseWriter, r *http.Request) *Problem {
	if r.URL.Path == TxnPath || r.URL.Path == ConsentPath || r.URL.Path == TransfersPath || r.URL.Path == SnapshotPath || r.URL.Path == EmptyingPath {
		w.Header().Set("Allow", "POST")
		return errReadOnly
	}
	if isRead(r) {
		return errNoPath
	}
	w.Header().Set("Allow", "GET, HEAD")
	if r.URL.Path == "/v1/charter" {
		w.Header().Set("Allow", "GET, HEAD, POST")
	}
	return errReadOnly
}
