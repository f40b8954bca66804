package front

import (
	"encoding/json"
	"io"
	"net/http"
	"net/url"

	"go.etcd.io/etcd/api/v3/version"

	"quayside.example/ledgerwatch/internal/gateway/grpcserver"
)

// EtcdPages answers what load balancers, probes and client libraries ask of etcd's port over plain HTTP.
// ailment says why the gateway can serve no call at all, or returns "".
func EtcdPages(ailment func() string) func(target string) grpcserver.Page {
	const plain, structured = "text/plain; charset=utf-8", "application/json"
	return func(target string) grpcserver.Page {
		asked, err := url.ParseRequestURI(target)
		if err != nil {
			asked = new(url.URL)
		}
		switch asked.Path {
		case "/version":
			cluster := version.Cluster(version.Version) + ".0"
			body, _ := json.Marshal(version.Versions{Server: version.Version, Cluster: cluster, Storage: cluster})
			return grpcserver.Page{Code: http.StatusOK, Type: structured, Body: string(body)}
		case "/health":
			reason := ""
			if asked.Query().Get("serializable") != "true" { // which asks only whether the process runs
				reason = ailment()
			}
			if reason == "" {
				return grpcserver.Page{Code: http.StatusOK, Type: structured, Body: `{"health":"true","reason":""}`}
			}
			body, _ := json.Marshal(map[string]string{"health": "false", "reason": reason})
			return grpcserver.Page{Code: http.StatusServiceUnavailable, Type: structured, Body: string(body)}
		case "/readyz":
			if reason := ailment(); reason != "" {
				return grpcserver.Page{Code: http.StatusServiceUnavailable, Type: plain, Body: reason + "\n"}
			}
			fallthrough
		case "/livez":
			return grpcserver.Page{Code: http.StatusOK, Type: plain, Body: "ok\n"}
		}
		return grpcserver.Page{Code: http.StatusNotFound, Type: plain, Body: "This port serves etcd's API over gRPC, and /version, /health, /livez and /readyz. HTTP has another port.\n"}
	}
}

// pageHandler gives those pages to callers that speak HTTP/1.
func pageHandler(find func(target string) grpcserver.Page) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		page := find(r.URL.RequestURI()).For(r.Method)
		w.Header().Set("Content-Type", page.Type)
		w.WriteHeader(page.Code)
		_, _ = io.WriteString(w, page.Body)
	})
}
