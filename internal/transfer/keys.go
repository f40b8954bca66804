package transfer

import (
	"container/heap"
	"context"
	"sync"

	"golang.org/x/sync/semaphore"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/export"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/reference"
)

// All shards' pages together have about keysAtOnce keys, but each has fewestKeys. Each shard may have two pages in memory.
const keysAtOnce, fewestKeys = 256 << 10, 32

// A keyMerge lists keys by reading each shard by itself, a page ahead. A range asks every shard for each page of the result,
// which among 2,000 shards is for five keys at a time, and drops what it has read beyond that page.
type keyMerge struct {
	*Gateway
	query   *reference.Query
	lines   int // of a shard's page
	turns   *semaphore.Weighted
	fetches sync.WaitGroup

	cursors cursors
	drained *cursor // the last whose page ran out
}

// A cursor is a place in one shard's keys.
type cursor struct {
	shard charter.Shard
	lines int
	keyPage
	next chan keyPage // brings the page from end on
}

// A keyPage has all of a shard's records from some key up to, but without, its end.
type keyPage struct {
	keys    []string
	records []gateway.Record
	end     string
	err     error
}

// position returns a key below which the shard has nothing more to show.
func (c *cursor) position() string {
	if len(c.keys) > 0 {
		return c.keys[0]
	}
	return c.end
}

// listKeys shows the rest of a listing that has a revision, and no values.
func (g *Gateway) listKeys(ctx context.Context, scope *export.Scope, l *Listing, show func([]gateway.Record) error) error {
	shards := scope.Shards(g.charter())
	m := &keyMerge{
		Gateway: g, query: &reference.Query{Spans: scope.Spans(g.charter()), Through: l.Revision, Live: true},
		lines: min(max(keysAtOnce/len(shards), fewestKeys), client.MaxKeys), turns: semaphore.NewWeighted(int64(max(g.Parallel, 1))),
	}
	ctx, cancel := context.WithCancel(ctx)
	defer m.fetches.Wait()
	defer cancel()
	for _, shard := range shards {
		c := &cursor{shard: shard, lines: m.lines, keyPage: keyPage{end: reference.Only(l.After).To}, next: make(chan keyPage, 1)}
		m.cursors = append(m.cursors, c)
		m.fetchNext(ctx, c)
	}
	for {
		records, err := m.take(ctx, client.MaxLimit)
		if len(records) > 0 {
			if err := show(records); err != nil {
				return err
			}
		}
		if err != nil || len(records) == 0 {
			return err
		}
	}
}

// take returns up to so many records. Those that come with an error are right, too.
func (m *keyMerge) take(ctx context.Context, limit int) (records []gateway.Record, err error) {
	for len(records) < limit && m.cursors[0].position() != reference.EndOfKeys {
		if c := m.cursors[0]; len(c.keys) > 0 {
			records, c.keys, c.records = append(records, c.records[0]), c.keys[1:], c.records[1:]
		} else if err := m.turnPage(ctx, c); err != nil {
			return records, err
		}
		heap.Fix(&m.cursors, 0)
	}
	return records, nil
}

// turnPage waits for a cursor's next page. Keys with one tag lie together, so a shard that runs out twice in a row gets longer pages.
func (m *keyMerge) turnPage(ctx context.Context, c *cursor) error {
	if c.keyPage = <-c.next; c.err != nil {
		return c.err
	}
	if m.drained == c {
		c.lines = client.MaxKeys
	} else {
		c.lines, m.drained = m.lines, c
	}
	if c.end != reference.EndOfKeys {
		m.fetchNext(ctx, c)
	}
	return nil
}

func (m *keyMerge) fetchNext(ctx context.Context, c *cursor) {
	start, lines := c.end, c.lines
	m.fetches.Go(func() { c.next <- m.fetch(ctx, c.shard, start, lines) })
}

func (m *keyMerge) fetch(ctx context.Context, shard charter.Shard, start string, lines int) keyPage {
	if m.turns.Acquire(ctx, 1) != nil {
		return keyPage{err: context.Cause(ctx)}
	}
	defer m.turns.Release(1)
	keys, err := m.shardKeys(ctx, shard, m.query, start, lines)
	if err != nil {
		return keyPage{err: err}
	}
	p := keyPage{keys: make([]string, len(keys.Records)), records: make([]gateway.Record, len(keys.Records)), end: keys.End}
	for i := range keys.Records {
		p.keys[i], p.records[i] = string(keys.Records[i].Key), gateway.SpellRecord(m.charter(), &keys.Records[i], true)
	}
	return p
}

// cursors are a heap, by their positions.
type cursors []*cursor

func (h cursors) Len() int           { return len(h) }
func (h cursors) Less(i, j int) bool { return h[i].position() < h[j].position() }
func (h cursors) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (*cursors) Push(any)            { panic("the cursors are fixed") }
func (*cursors) Pop() any            { panic("the cursors are fixed") }
