package gateway

import (
	_ "embed"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"time"
)

const (
	headerTimeout   = 10 * time.Second
	transferTimeout = time.Minute // for a value to come in, or a file to go out
	maxHeader       = 64 << 10
)

//go:embed page.html
var page []byte

func (g *Gateway) httpServer() *http.Server {
	routes := http.NewServeMux()
	routes.HandleFunc("/{$}", func(w http.ResponseWriter, _ *http.Request) { send(w, "text/html; charset=utf-8", page) })
	// Health is the gateway's own. Whether the union serves is in the status.
	routes.HandleFunc("/healthz", func(w http.ResponseWriter, _ *http.Request) { send(w, "text/plain", []byte("ok\n")) })
	routes.Handle("/metrics", g.metrics.handler)
	routes.HandleFunc("/v1/status", func(w http.ResponseWriter, r *http.Request) { sendJSON(w, http.StatusOK, g.status(r.Context())) })
	routes.HandleFunc("/v1/evidence", func(w http.ResponseWriter, _ *http.Request) { sendJSON(w, http.StatusOK, g.evidence()) })
	routes.HandleFunc("/v1/cleared", func(w http.ResponseWriter, _ *http.Request) { sendJSON(w, http.StatusOK, listed(g.client.Cleared())) })
	routes.Handle("/v1/evidence/{id}", serveFile("evidence", g.client.EvidenceFile, "no evidence has that id: GET /v1/evidence lists what there is"))
	routes.Handle("/v1/evidence/{id}/answer", serveFile("answer", g.client.AnswerFile, "no challenge with that id has been answered: `ledgerwatch evidence retry` delivers one again"))
	routes.HandleFunc("/", func(w http.ResponseWriter, _ *http.Request) {
		fail(w, http.StatusNotFound, Invalid, "there is no such path: use /v1/kv/{key}, /v1/status, /v1/evidence, /metrics or /healthz")
	})

	var handler http.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// A stored copy would be a stale read; and values are written by other
		// firms, so no browser may run one or hand it to another site.
		h := w.Header()
		h.Set("Cache-Control", "no-store")
		h.Set("X-Content-Type-Options", "nosniff")
		h.Set("Cross-Origin-Resource-Policy", "same-origin")
		h.Set("Content-Security-Policy", "default-src 'none'; connect-src 'self'; script-src 'unsafe-inline'; style-src 'unsafe-inline'; frame-ancestors 'none'")
		// Keys go round the router, which would tidy away their slashes and dots.
		if key, ok := strings.CutPrefix(r.URL.Path, KeyPath); ok {
			g.serveKey(w, r, key)
		} else if r.Method == http.MethodGet || r.Method == http.MethodHead {
			routes.ServeHTTP(w, r)
		} else {
			h.Set("Allow", "GET, HEAD")
			fail(w, http.StatusMethodNotAllowed, Invalid, "only keys can be written: use PUT or DELETE on /v1/kv/{key}")
		}
	})
	if g.cfg.TLS == nil {
		handler = LoopbackHosts(handler)
	}
	return &http.Server{
		Handler:           handler,
		TLSConfig:         g.cfg.TLS.Clone(),
		MaxHeaderBytes:    maxHeader,
		ReadHeaderTimeout: headerTimeout,
		ReadTimeout:       transferTimeout + g.cfg.Timeout,
		WriteTimeout:      2*transferTimeout + g.cfg.Timeout,
		ErrorLog:          slog.NewLogLogger(g.cfg.Logger.Handler(), slog.LevelWarn),
	}
}

func serveFile(suffix string, find func(id string) []byte, otherwise string) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		id := r.PathValue("id")
		file := find(id)
		if file == nil {
			fail(w, http.StatusNotFound, Absent, otherwise)
			return
		}
		w.Header().Set("Content-Disposition", fmt.Sprintf("attachment; filename=%q", id+"."+suffix))
		send(w, "application/octet-stream", file)
	}
}

// Errors in writing a response mean that the caller has gone, and are dropped.

func send(w http.ResponseWriter, contentType string, body []byte) {
	w.Header().Set("Content-Type", contentType)
	w.Header().Set("Content-Length", fmt.Sprint(len(body)))
	_, _ = w.Write(body)
}

func sendJSON(w http.ResponseWriter, code int, body any) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(code)
	_ = json.NewEncoder(w).Encode(body)
}

func fail(w http.ResponseWriter, code int, outcome Outcome, reason string) {
	sendJSON(w, code, Problem{Outcome: outcome, Reason: reason})
}
