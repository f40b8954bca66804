package gateway

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"strconv"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/export"
	"quayside.example/ledgerwatch/internal/gateway/front"
	"quayside.example/ledgerwatch/wire"
)

// Listings and exports are made of these two requests, by package transfer. The gateway keeps
// nothing between them, so a walk survives its restart, and can go on through another.

// maxPages bounds the pages that are being fetched, and so their memory. Other asks wait.
const maxPages = 32

var (
	errShard     = Invalid.Because("give the shard as a number")
	errAsk       = Invalid.Because("the body does not ask for a page: use `ledgerwatch list` or `ledgerwatch export`")
	errNoConfirm = Invalid.Because("only a key or its history can be confirmed: leave " + ConfirmHeader + " out")
	errGone      = Absent.Because("no replica that answers keeps those records or changes")
)

func shardOf(r *http.Request) (charter.Shard, bool) {
	n, err := strconv.ParseUint(r.PathValue("shard"), 10, 32)
	return charter.Shard(n), err == nil
}

func (g *Gateway) serveHeads(w http.ResponseWriter, r *http.Request) {
	shard, ok := shardOf(r)
	query, problem := front.Query(r, "prefix")
	if !ok || problem != nil {
		sendProblem(w, cmp.Or(problem, errShard))
		return
	} else if wanted, understood := front.Wish(r.Header.Values(ConfirmHeader)); wanted || !understood {
		sendProblem(w, errNoConfirm)
		return
	}
	ctx, cancel := context.WithTimeout(r.Context(), g.cfg.Timeout)
	defer cancel()
	if result, err := g.client.Heads(ctx, shard, []byte(query.Get("prefix"))); err != nil {
		sendProblem(w, explain(client.Get, err))
	} else {
		front.Send(w, "application/octet-stream", result.Receipt())
	}
}

func (g *Gateway) servePage(w http.ResponseWriter, r *http.Request) {
	shard, ok := shardOf(r)
	body, problem := front.ReadBody(w, r, export.MaxAsk, errAsk)
	ask, fields := new(export.Ask), wire.NewReader(body)
	switch ask.Read(fields); {
	case !ok:
		sendProblem(w, errShard)
		return
	case problem != nil || fields.Done() != nil:
		sendProblem(w, cmp.Or(problem, errAsk))
		return
	case !g.charter().May(g.self.ID, false, ask.Prefix):
		sendProblem(w, explain(client.Get, client.ErrDenied))
		return
	}
	select {
	case g.paging <- struct{}{}:
	case <-r.Context().Done():
		return
	}
	ctx, cancel := context.WithTimeout(r.Context(), g.cfg.Timeout)
	defer cancel()
	page, err := g.client.Page(ctx, shard, ask)
	<-g.paging // before the page is sent, or callers that never read would hold every token
	switch {
	case errors.Is(err, client.ErrNotKept):
		front.SendJSON(w, http.StatusNotFound, errGone)
	case err != nil:
		sendProblem(w, explain(client.Get, err))
	default:
		front.Send(w, "application/octet-stream", page)
	}
}
