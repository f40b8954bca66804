package gateway

import (
	"cmp"
	"context"
	"net/http"
	"strconv"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/gateway/front"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// pageBytes is about the most that an honest member's page holds.
const pageBytes = 2 << 20

var errQuery = Invalid.Because("that does not ask for a page of a shard: use `ledgerwatch export`")

// servePage gives one of the pages of which package transfer makes an export. The body is a query, and then the page's start as a string.
func (g *Gateway) servePage(w http.ResponseWriter, r *http.Request) *Problem {
	shard, err := strconv.ParseUint(r.PathValue("shard"), 10, 31)
	body, problem := front.ReadBody(w, r, reference.MaxQuery+2*reference.MaxPosition, errQuery)
	var q reference.Query
	fields := wire.NewReader(body)
	q.Read(fields)
	start := fields.Bytes(reference.MaxPosition)
	if problem != nil || err != nil || fields.Done() != nil {
		return cmp.Or(problem, errQuery)
	}
	if !front.Hold(w, pageBytes) {
		return front.ErrCrowded
	}
	ctx, cancel := context.WithTimeout(r.Context(), g.cfg.Timeout)
	defer cancel()
	page, err := g.client.Page(ctx, charter.Shard(shard), q, string(start))
	if err != nil {
		return explain(client.Get, false, err)
	}
	return send(w, "application/octet-stream", page.Append(nil))
}
