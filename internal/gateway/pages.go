package gateway

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/gateway/front"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// pageBytes is about the most that an honest member's page holds.
const pageBytes = 2 << 20

var errQuery = Invalid.Because("that does not ask for a page of a shard: use `ledgerwatch export`")

// servePage gives one of the pages of which package transfer makes an export. The body is a query, and then the page's start as a string.
// With the parameter earlier, a list of [Earlier] follows the page.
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
	if problem := g.permitRead(front.Account(w), q.Spans...); problem != nil {
		return problem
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
	body = page.Append(nil)
	if r.URL.Query().Has("earlier") {
		body = wire.AppendList(body, g.fetchEarlier(ctx, w, page.Rows, q.After), (*Earlier).Append)
	}
	return send(w, "application/octet-stream", body)
}

// An Earlier is the first of the versions before a page's row.
//
//	earlier = the row's place, whether no more are kept, history
type Earlier struct {
	Row   int
	IsAll bool
	evidence.History
}

// Append appends its encoding.
func (e *Earlier) Append(b []byte) []byte {
	return e.History.Append(wire.AppendBool(wire.AppendCount(b, e.Row), e.IsAll))
}

// Read decodes it.
func (e *Earlier) Read(r *wire.Reader) {
	e.Row, e.IsAll = int(r.UintBelow(evidence.MaxLines)), r.Bool()
	e.History.Read(r)
}

// The first earlierVersions of so many rows are fetched at once, until they have about pageBytes.
const earlierAtOnce, earlierVersions = 64, 16

// fetchEarlier leaves out the rows for which there is no time or room. The caller asks for their histories one by one.
func (g *Gateway) fetchEarlier(ctx context.Context, w http.ResponseWriter, rows []reference.Row, since uint64) (list []Earlier) {
	isWanted := func(row reference.Row) bool { return row.Replaces.Revision > since }
	if !slices.ContainsFunc(rows, isWanted) || !front.Hold(w, 2*pageBytes) {
		return nil
	}
	deadline, _ := ctx.Deadline()
	ctx, cancel := context.WithTimeout(ctx, time.Until(deadline)/2) // so that the page still reaches its caller
	defer cancel()
	var next, bytes atomic.Int64
	var workers sync.WaitGroup
	found := make([]*evidence.History, len(rows))
	for range earlierAtOnce {
		workers.Go(func() {
			for i := int(next.Add(1) - 1); i < len(rows) && bytes.Load() < pageBytes && ctx.Err() == nil; i = int(next.Add(1) - 1) {
				if !isWanted(rows[i]) {
					continue
				}
				if h, err := g.client.Earlier(ctx, &rows[i], earlierVersions); err == nil {
					found[i] = h
					bytes.Add(int64(len(h.Versions) * len(rows[i].Version)))
				}
			}
		})
	}
	workers.Wait()
	for i, h := range found {
		if h != nil {
			list = append(list, Earlier{i, len(h.Versions) < earlierVersions, *h})
		}
	}
	return list
}
