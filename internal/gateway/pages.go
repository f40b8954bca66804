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

// A pageWish is a request for one shard's page. Its body is a query, and then the page's start as a string.
type pageWish struct {
	shard charter.Shard
	query reference.Query
	start string
}

// admitPage reads a request for a page, and holds room for that if the caller may have it.
func (g *Gateway) admitPage(w http.ResponseWriter, r *http.Request) (*pageWish, *Problem) {
	shard, err := strconv.ParseUint(r.PathValue("shard"), 10, 31)
	body, problem := front.ReadBody(w, r, reference.MaxQuery+2*reference.MaxPosition, errQuery)
	wish, fields := &pageWish{shard: charter.Shard(shard)}, wire.NewReader(body)
	wish.query.Read(fields)
	wish.start = string(fields.Bytes(reference.MaxPosition))
	if problem != nil || err != nil || fields.Done() != nil {
		return nil, cmp.Or(problem, errQuery)
	}
	if problem := g.permitRead(front.Account(w), wish.query.Spans...); problem != nil {
		return nil, problem
	}
	if !front.Hold(w, pageBytes) {
		return nil, front.ErrCrowded
	}
	return wish, nil
}

// serveKeys gives one of the pages of which package transfer makes a long listing, as [ParseKeys] reads it.
func (g *Gateway) serveKeys(w http.ResponseWriter, r *http.Request) *Problem {
	query, problem := front.Query(r, "limit")
	limit, err := strconv.Atoi(cmp.Or(query.Get("limit"), strconv.Itoa(defaultLimit)))
	if problem != nil || err != nil || limit < 1 {
		return cmp.Or(problem, errQuery)
	}
	wish, problem := g.admitPage(w, r)
	if problem != nil {
		return problem
	}
	ctx, cancel := context.WithTimeout(r.Context(), g.cfg.Timeout)
	defer cancel()
	keys, err := g.client.Keys(ctx, wish.shard, wish.query, wish.start, limit)
	if err != nil {
		return explain(client.Get, false, err)
	}
	return send(w, "application/octet-stream", appendKeys(nil, keys))
}

func appendKeys(b []byte, keys *client.ShardKeys) []byte {
	return wire.AppendList(reference.AppendBound(b, keys.End), keys.Records, func(r *client.Record, b []byte) []byte {
		b = wire.AppendUint(wire.AppendBytes(b, r.Key), r.Revision)
		return wire.AppendUint(wire.AppendUint(wire.AppendUint(b, r.Created), r.Version), r.Writer)
	})
}

// ParseKeys decodes a page of a shard's keys.
//
//	keys = bound, list of (key revision created version writer)
func ParseKeys(body []byte) (*client.ShardKeys, error) {
	r := wire.NewReader(body)
	keys := &client.ShardKeys{End: reference.ReadBound(r)}
	keys.Records = wire.ReadList(r, client.MaxKeys, func(k *client.Record, r *wire.Reader) {
		*k = client.Record{Key: r.Bytes(reference.MaxKey), Revision: r.Uint(), Created: r.Uint(), Version: r.Uint(), Writer: charter.ID(r.Uint32())}
	})
	return keys, r.Done()
}

// servePage gives one of the pages of which package transfer makes an export. With the parameter earlier, a list of [Earlier] follows it.
func (g *Gateway) servePage(w http.ResponseWriter, r *http.Request) *Problem {
	wish, problem := g.admitPage(w, r)
	if problem != nil {
		return problem
	}
	ctx, cancel := context.WithTimeout(r.Context(), g.cfg.Timeout)
	defer cancel()
	page, err := g.client.Page(ctx, wish.shard, wish.query, wish.start)
	if err != nil {
		return explain(client.Get, false, err)
	}
	body := page.Append(make([]byte, 0, roomForPage(page)))
	if r.URL.Query().Has("earlier") {
		body = wire.AppendList(body, g.fetchEarlier(ctx, w, page.Rows, wish.query.After), (*Earlier).Append)
	}
	return send(w, "application/octet-stream", body)
}

// roomForPage returns about the length of a page's encoding, so that its buffer need not be copied as it grows.
func roomForPage(p *evidence.Page) int {
	const besideRows, besideKey = 8 << 10, 48
	room := besideRows
	for i := range p.Rows {
		room += p.Rows[i].Size() + len(p.Claims)*(len(p.Rows[i].Key)+besideKey)
	}
	return room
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
