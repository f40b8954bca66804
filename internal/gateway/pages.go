package gateway

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strconv"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/export"
	"quayside.example/ledgerwatch/wire"
)

// Listings and exports are made of these two requests, by package transfer. The gateway keeps
// nothing between them, so a walk survives its restart, and can go on through another.

// maxPages bounds the pages that are being fetched, and so their memory. Other asks wait.
const maxPages = 32

var (
	errShard     = &Problem{Invalid, "give the shard as a number"}
	errAsk       = &Problem{Invalid, "the body does not ask for a page: use `ledgerwatch list` or `ledgerwatch export`"}
	errNoConfirm = &Problem{Invalid, "only a key or its history can be confirmed: leave " + ConfirmHeader + " out"}
	errGone      = &Problem{Absent, "no replica that answers keeps those records or changes"}
)

func shardOf(r *http.Request) (charter.Shard, bool) {
	n, err := strconv.ParseUint(r.PathValue("shard"), 10, 32)
	return charter.Shard(n), err == nil
}

func (g *Gateway) serveHeads(w http.ResponseWriter, r *http.Request) {
	shard, ok := shardOf(r)
	if !ok {
		sendProblem(w, errShard)
		return
	} else if wanted, understood := parseWish(r.Header.Values(ConfirmHeader)); wanted || !understood {
		sendProblem(w, errNoConfirm)
		return
	}
	ctx, cancel := context.WithTimeout(r.Context(), g.cfg.Timeout)
	defer cancel()
	if result, err := g.client.Heads(ctx, shard, []byte(r.URL.Query().Get("prefix"))); err != nil {
		sendProblem(w, explain(client.Get, err))
	} else {
		send(w, "application/octet-stream", result.Receipt())
	}
}

func (g *Gateway) servePage(w http.ResponseWriter, r *http.Request) {
	shard, ok := shardOf(r)
	body, err := io.ReadAll(io.LimitReader(r.Body, export.MaxAsk))
	ask, fields := new(export.Ask), wire.NewReader(body)
	switch ask.Read(fields); {
	case !ok:
		sendProblem(w, errShard)
		return
	case err != nil || fields.Done() != nil:
		sendProblem(w, errAsk)
		return
	case !g.charter().May(g.self.ID, false, ask.Prefix):
		sendProblem(w, explain(client.Get, client.ErrDenied))
		return
	}
	select {
	case g.paging <- struct{}{}:
		defer func() { <-g.paging }()
	case <-r.Context().Done():
		return
	}
	ctx, cancel := context.WithTimeout(r.Context(), g.cfg.Timeout)
	defer cancel()
	switch page, err := g.client.Page(ctx, shard, ask); {
	case errors.Is(err, client.ErrNotKept):
		sendJSON(w, http.StatusNotFound, errGone)
	case err != nil:
		sendProblem(w, explain(client.Get, err))
	default:
		send(w, "application/octet-stream", page)
	}
}
