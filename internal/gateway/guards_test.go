package gateway_test

import (
	"strings"
	"testing"
	"time"

	"quayside.example/ledgerwatch/internal/gateway"
)

// lonely returns the door of a gateway whose union does not run. Whatever passes its guards is soon refused.
func lonely(t *testing.T) door {
	cfg := silentUnion(t).config(t, "c1")
	cfg.Timeout = 100 * time.Millisecond
	return door{t, open(t, cfg)}
}

// A2080: the guard stands before every route, whichever are added.
func TestNoRouteTakesAPostFromAnotherSite(t *testing.T) {
	t.Parallel()
	d := lonely(t)
	for _, route := range append(d.Routes(), "PUT /v1/kv/k", "DELETE /v1/kv/k") {
		if method, path, _ := strings.Cut(strings.Replace(route, "{shard}", "0", 1), " "); method != "GET" {
			d.want(403, method, path, "", "Sec-Fetch-Site", "cross-site")
			d.want(403, method, path, "", "Origin", "http://other.example")
		}
	}
}

// W2085: null is what a script writes for a list that it has failed to build.
func TestNoListOfATransactionMayBeNull(t *testing.T) {
	t.Parallel()
	d := lonely(t)
	const writes = `[{"put": "k", "value": "v"}]`
	for _, text := range []string{`{"if": null, "then": `, `{"then": null, "else": `, `{"else": null, "then": `, `{"if": [null], "then": `} {
		d.want(400, "POST", gateway.TxnPath, text+writes+"}")
	}
}
