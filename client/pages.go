package client

import (
	"context"
	"fmt"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/export"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/keys"
)

// pageWait is how long one member has to itself, before another is asked as well.
const pageWait = 250 * time.Millisecond

// Heads returns a fresh result of a shard, at whose receipt [Client.Page] reads its keys with a prefix.
// The client must be allowed to read that prefix.
func (c *Client) Heads(ctx context.Context, shard charter.Shard, prefix []byte) (*Result, error) {
	terms := c.Charter()
	if len(prefix) > export.MaxPrefix || int(shard) >= terms.Shards() || charter.Tag(prefix) != nil && terms.ShardOf(prefix) != shard {
		return nil, fmt.Errorf("%w: give a prefix of up to %d bytes, and a shard that can have such keys", ErrInvalid, export.MaxPrefix)
	}
	// Any key of the shard will do. No access rule has a zero byte, so this one is under the prefix's.
	for n := 0; ; n++ {
		if key := fmt.Appendf(nil, "%s\x00%d", prefix, n); terms.ShardOf(key) == shard {
			return c.Do(ctx, Op{Kind: Get, Key: key, Heads: true})
		}
	}
}

// Page returns the first page of what a query asks for, signed by two members. The query's scope must be just what this
// client may read under its prefix. Replaced values are kept for [reference.HistoryWindow], so an older receipt may be refused.
func (c *Client) Page(ctx context.Context, q export.Query) (*export.Claim, error) {
	ctx, cancel := bounded(ctx)
	defer cancel()
	at, err := q.Open(c.loop.Checker)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	s := &pageSearch{Client: c, query: q, at: at, answers: make(chan pageAnswer, charter.Seats*charter.Seats)}
	c.call(func() { s.members = c.session.Claimants(&q.At.Epoch.Epoch) })
	defer c.call(s.forget)
	for _, member := range s.members {
		s.unasked = append(s.unasked, pageAsk{server: member})
	}
	for len(s.unasked) > 0 || s.awaited > 0 {
		s.askNext()
		select {
		case a := <-s.answers:
			if claim := s.take(a); claim != nil {
				return claim, nil
			}
		case <-time.After(pageWait):
		case <-c.stopped:
			return nil, session.ErrClosed
		case <-ctx.Done():
			return nil, fmt.Errorf("%w: two members of shard %d did not sign a page in time: %w", ErrRefused, q.At.Epoch.Shard, ctx.Err())
		}
	}
	return nil, fmt.Errorf("%w: no two members of shard %d sign that page; they may lack the records of that moment, or the access rules have changed",
		ErrRefused, q.At.Epoch.Shard)
}

// A pageSearch asks one member for a page and another to second it, until two agree.
type pageSearch struct {
	*Client
	query   export.Query
	at      export.Moment
	members []charter.ID
	unasked []pageAsk
	awaited int
	answers chan pageAnswer
	forgets []func()
}

type pageAsk struct {
	server charter.ID
	first  *pageAnswer // which it is to second, or nil
}

type pageAnswer struct {
	pageAsk
	*frame.Page
}

func (s *pageSearch) askNext() {
	if len(s.unasked) == 0 {
		return
	}
	next, ask := s.unasked[0], frame.PageAsk{Query: s.query}
	s.unasked, s.awaited = s.unasked[1:], s.awaited+1
	if next.first != nil {
		ask.Seconds, ask.To = true, next.first.Page.Page.To
	}
	s.call(func() {
		s.forgets = append(s.forgets, s.session.AskPage(next.server, ask, func(f *frame.Page) { s.answers <- pageAnswer{next, f} }))
	})
}

// take returns the claim that an answer completes, if any.
func (s *pageSearch) take(a pageAnswer) *export.Claim {
	s.awaited--
	switch {
	case a.Signature == keys.Signature{}:
	case a.first == nil:
		var others []pageAsk
		for _, member := range s.members {
			if member != a.server {
				others = append(others, pageAsk{member, &a})
			}
		}
		s.unasked = append(others, s.unasked...)
	default:
		claim := &export.Claim{Page: a.first.Page.Page, Servers: [2]charter.ID{a.first.server, a.server}, Signatures: [2]keys.Signature{a.first.Signature, a.Signature}}
		if claim.Check(s.loop.Checker, &s.query, s.at) == nil {
			return claim
		}
	}
	return nil
}

func (s *pageSearch) forget() {
	for _, forget := range s.forgets {
		forget()
	}
}
