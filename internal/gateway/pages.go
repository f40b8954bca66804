package gateway

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"strconv"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/export"
	"quayside.example/ledgerwatch/internal/gateway/front"
	"quayside.example/ledgerwatch/wire"
)

// Listings and exports are made of these two requests, by package transfer. The gateway keeps nothing between them.

// pageBytes is about the most that an honest member's page holds.
const pageBytes = 2 << 20

var (
	errShard = Invalid.Because("give the shard as a number")
	errQuery = Invalid.Because("the body does not ask for a page of that shard: use `ledgerwatch list` or `ledgerwatch export`")
)

func (g *Gateway) serveHeads(w http.ResponseWriter, r *http.Request) *Problem {
	shard, err := strconv.ParseUint(r.PathValue("shard"), 10, 31)
	if r.URL.RawQuery == "prefix=" { // the empty prefix has a meaning
		r.URL.RawQuery = ""
	}
	query, problem := front.Query(r, "prefix")
	if err != nil || problem != nil {
		return cmp.Or(problem, errShard)
	}
	ctx, cancel := context.WithTimeout(r.Context(), g.cfg.Timeout)
	defer cancel()
	result, err := g.client.Heads(ctx, charter.Shard(shard), []byte(query.Get("prefix")))
	if err != nil {
		return explain(client.Get, false, err)
	}
	return send(w, "application/octet-stream", result.Receipt())
}

func (g *Gateway) servePage(w http.ResponseWriter, r *http.Request) *Problem {
	body, problem := front.ReadBody(w, r, export.MaxQuery, errQuery)
	var q export.Query
	fields := wire.NewReader(body)
	if q.Read(fields); problem != nil || fields.Done() != nil || fmt.Sprint(q.At.Epoch.Shard) != r.PathValue("shard") {
		return cmp.Or(problem, errQuery)
	}
	if !front.Hold(w, pageBytes) {
		return front.ErrCrowded
	}
	ctx, cancel := context.WithTimeout(r.Context(), g.cfg.Timeout)
	defer cancel()
	claim, err := g.client.Page(ctx, q)
	if err != nil {
		return explain(client.Get, false, err)
	}
	return send(w, "application/octet-stream", claim.Append(nil))
}
