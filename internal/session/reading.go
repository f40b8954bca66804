package session

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/export"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/reference"
)

// Each exported method here calls done exactly once, and returns a function that has that happen at once.

// maxReadings bounds those that are under way, beside one for each shard, since a gateway may follow each by itself.
const maxReadings = 1024

// A reading is a snapshot, a page or a batch of changes that is under way. It goes through rounds, one at a time.
type reading struct {
	s        *Session
	deadline time.Duration
	failed   func(error) // nil once it has ended
	round    *round      // or nil
	waits    bool        // for its revision, however far ahead of some servers' clocks that is
	reached  uint64      // how far its keys seem to be settled, if they may be further than their shard
	hasPlace bool        // among the maxReadings

	retake     func()       // chooses a fresh revision again. It is set until every shard has accepted one
	unfinished func() error // if set, it may have a better error for a reading that is given up
}

// read begins a reading. It calls begin, unless the session can take no more. That calls end with the result, unless the reading fails.
func read[T any](s *Session, timeout time.Duration, done func(T, error), begin func(r *reading, end func(T)) error) (cancel func()) {
	return readUnbounded(s, timeout, done, func(r *reading, end func(T)) error {
		if s.placesTaken >= maxReadings+len(s.shards) {
			return ErrOverloaded
		}
		s.placesTaken++
		r.hasPlace = true
		return begin(r, end)
	})
}

// readUnbounded is for a reading that is part of a call, and holds no page. Such are bounded as calls are, and must not crowd the others out.
func readUnbounded[T any](s *Session, timeout time.Duration, done func(T, error), begin func(r *reading, end func(T)) error) (cancel func()) {
	r := &reading{s: s, deadline: s.host.Now() + min(timeout, MaxTimeout), failed: func(err error) {
		var none T
		done(none, err)
	}}
	s.readings = append(s.readings, r)
	err := s.exclusion()
	switch {
	case s.closed:
		err = ErrClosed
	case err == nil:
		err = begin(r, func(result T) {
			r.end()
			done(result, nil)
		})
	}
	if err != nil {
		r.fail(err)
	}
	return r.giveUp
}

func (r *reading) hasEnded() bool { return r.failed == nil }

func (r *reading) end() {
	r.leave()
	if r.hasPlace {
		r.s.placesTaken--
		r.hasPlace = false
	}
	r.failed, r.s.readings = nil, slices.DeleteFunc(r.s.readings, func(other *reading) bool { return other == r })
}

// leave ends the present round.
func (r *reading) leave() {
	if r.round != nil {
		delete(r.s.rounds, r.round.ID)
	}
	r.round = nil
}

func (r *reading) fail(err error) {
	if failed := r.failed; failed != nil {
		r.end()
		failed(err)
	}
}

func (r *reading) giveUp() {
	err := ErrNoTime
	if r.s.knowsTime() {
		err = fmt.Errorf("%w: its revision was not reached in time; see `ledgerwatch status`", ErrRefused)
	}
	if r.round != nil {
		p := r.round.parts[slices.IndexFunc(r.round.parts, (*part).isOpen)]
		err = r.s.unsignedBy(p.Shard)
	}
	if r.unfinished != nil && !r.hasEnded() {
		err = cmp.Or(r.unfinished(), err)
	}
	r.fail(err)
}

func (s *Session) unsignedBy(shard charter.Shard) error {
	return failure(ErrRefused, &s.shards[shard], "two of its members did not sign for that revision in time; see `ledgerwatch status`")
}

func (s *Session) tickReadings(now time.Duration) {
	for _, r := range slices.Clone(s.readings) {
		switch err := s.exclusion(); {
		case r.hasEnded(): // with another
		case err != nil:
			r.fail(err)
		case now >= r.deadline:
			r.giveUp()
		case r.round != nil:
			r.round.tick(now)
		}
	}
}

// readClock asks a shard for its clock, by the ordered path. Any key of the shard will do.
func (s *Session) readClock(shard charter.Shard, timeout time.Duration, done func(*Result, error)) {
	for ; s.shards[shard].anyKey == nil; s.keysTried++ {
		key := fmt.Append(nil, s.keysTried)
		s.shards[s.charter().ShardOf(key)].anyKey = key
	}
	s.start(Op{Kind: reference.GetClock, Key: s.shards[shard].anyKey}, timeout, done)
}

// resume goes on after a wait, unless that has failed or the reading has ended meanwhile.
func (r *reading) resume(err error, then func()) {
	if err != nil {
		r.fail(err)
	} else if !r.hasEnded() {
		then()
	}
}

// settle waits until some shards are settled through a revision, at least in some spans. No spans stand for all keys.
func (r *reading) settle(shards []charter.Shard, spans reference.Spans, revision uint64, then func(revision uint64)) {
	if !spans.AreLocal() {
		spans = nil
	}
	next := &round{reading: r, ClaimsAsk: frame.ClaimsAsk{Query: reference.Query{Spans: spans, Through: revision}, Stop: reference.EndOfKeys}, done: func() { then(revision) }}
	for _, shard := range shards {
		next.parts = append(next.parts, &part{Part: frame.Part{Shard: shard}})
	}
	next.begin()
}

// Snapshot finds a fresh revision, and waits until every shard is settled through it.
func (s *Session) Snapshot(timeout time.Duration, done func(uint64, error)) (cancel func()) {
	return read(s, timeout, done, func(r *reading, end func(uint64)) error {
		shards := reference.Prefix(nil).Shards(s.charter())
		r.fresh(func(revision uint64) { r.settle(shards, nil, revision, end) })
		return nil
	})
}

// spansOf returns the parts of a span that a reading is to ask for.
func (s *Session) spansOf(span reference.Span, revision uint64, onlyReadable bool) (reference.Spans, error) {
	switch {
	case len(span.From) > reference.MaxBound || len(span.To) > reference.MaxBound:
		return nil, fmt.Errorf("%w: an end of the range is longer than any key, which has up to %d bytes", ErrInvalid, reference.MaxKey)
	case revision >= reference.EndOfTime-uint64(quietStep):
		return nil, ErrFutureRev
	}
	q := reference.Query{Spans: span.Readable(s.charter(), s.signer.Member), After: reference.EndOfTime, Through: reference.EndOfTime}
	switch {
	case !onlyReadable && span.From < span.To && !q.Spans.Covers(span):
		return nil, ErrDenied
	case len(q.Append(nil)) > reference.MaxQuery:
		return nil, fmt.Errorf("%w: the access rules cut that range into too many parts; give a narrower one", ErrInvalid)
	}
	return q.Spans, nil
}

// Range reads the first page of a range.
func (s *Session) Range(want Range, timeout time.Duration, done func(*Listing, error)) (cancel func()) {
	want.To = cmp.Or(want.To, reference.EndOfKeys)
	return read(s, timeout, done, func(r *reading, end func(*Listing)) error {
		spans, err := s.spansOf(want.Span, want.Revision, want.Readable)
		if err != nil {
			return err
		}
		m := newMerge(r, want.Span, reference.WithValues, MaxLimit)
		if want.KeysOnly {
			m.detail = reference.WithVersions
		}
		if want.Limit > 0 {
			m.limit = min(want.Limit, MaxLimit)
		}
		r.unfinished = func() error { return m.unfinished(want) }
		list := func(revision uint64) {
			want.Revision = revision
			m.begin(reference.Query{Spans: spans, Through: revision, Live: true}, func() { end(m.listing(want)) })
		}
		if want.Revision == 0 {
			r.fresh(list)
		} else {
			list(want.Revision)
		}
		return nil
	})
}

// A page ends with the shorter of its two claims, and the rest of the longer was made in vain. So it asks for no more than a member usually reads in one turn.
const (
	pageLines = 256
	MaxKeys   = 512 // for a page with no values
)

// Page reads what a query picks in one shard, from a position on, with the values and both claims.
func (s *Session) Page(shard charter.Shard, q reference.Query, start string, timeout time.Duration, done func(*export.Page, error)) (cancel func()) {
	return read(s, timeout, done, func(r *reading, end func(*export.Page)) error {
		want := frame.Part{Shard: shard, Start: start, Detail: reference.WithValues, Lines: pageLines}
		return r.readShard(frame.ClaimsAsk{Query: q, Receipts: true}, want, func(p *part) { end(new(p.page())) })
	})
}

// ShardKeys are all the records, without their values, that a query picks in one shard from some position up to, but without, End.
type ShardKeys struct {
	Records []Record
	End     string
}

// Keys reads up to so many of those. Like a range, it leaves out deleted keys and the records that imports write for themselves.
func (s *Session) Keys(shard charter.Shard, q reference.Query, start string, limit int, timeout time.Duration, done func(*ShardKeys, error)) (cancel func()) {
	return read(s, timeout, done, func(r *reading, end func(*ShardKeys)) error {
		want := frame.Part{Shard: shard, Start: start, Detail: reference.WithVersions, Lines: min(max(limit, 1), MaxKeys)}
		return r.readShard(frame.ClaimsAsk{Query: q}, want, func(p *part) {
			keys := &ShardKeys{Records: make([]Record, 0, len(p.rows)), End: p.end()}
			for i := range p.rows {
				if row := &p.rows[i]; row.Record.Exists() && !export.IsBookkeeping(row.Key, row.Record.Size) {
					keys.Records = append(keys.Records, recordOf(row))
				}
			}
			end(keys)
		})
	})
}

// readShard has one round with one shard, which makes some progress.
func (r *reading) readShard(ask frame.ClaimsAsk, want frame.Part, then func(*part)) error {
	if int(want.Shard) >= len(r.s.shards) || len(want.Start) > reference.MaxPosition || want.Start >= reference.EndOfKeys {
		return fmt.Errorf("%w: there is no such shard or position", ErrInvalid)
	}
	ask.Stop, want.Bytes, want.Advances = reference.EndOfKeys, frame.MaxPartBytes/2, true
	p := &part{Part: want}
	(&round{reading: r, ClaimsAsk: ask, parts: []*part{p}, done: func() { then(p) }}).begin()
	return nil
}
