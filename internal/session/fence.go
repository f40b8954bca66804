package session

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/reference"
)

// A Fence keeps keys from being created in some spans for a few seconds: see [reference.Fence].
type Fence struct {
	// Revision is one at which a listing of the spans has every key that they can have while the fence stands.
	Revision uint64

	body   reference.Fence
	shards []charter.Shard
}

// ErrFenceEnded is the ErrRefused of a transaction that was not made while its fence stood.
var ErrFenceEnded = fmt.Errorf("%w (it took too long to keep new keys out of its range; see `ledgerwatch status`)", ErrRefused)

// Guard returns a transaction that happens while the fence stands, or else fails with [ErrFenceEnded]. It must compare no value and no version.
// If it puts a key, it may also fail so when it meets another fence. Lift this one then, and begin again.
func (f *Fence) Guard(t Txn) Txn {
	t.lastRevision = f.body.Until
	return t
}

// outlastsFence reports whether a revision would be too late for the transaction.
func (t *Txn) outlastsFence(revision reference.Time) bool {
	return t.lastRevision != 0 && revision > t.lastRevision
}

// givesUpFence reports whether an aborted attempt is the last behind its fence. It may have met another fence, whose transaction waits for this one's to end.
// Its nonce is the coin that it tosses, since two that both gave up would meet again.
func (a *txnAttempt) givesUpFence() bool {
	isPut := func(action Action) bool { return action.Kind == reference.Put }
	mayCreate := func() bool { return slices.ContainsFunc(a.txn.Then, isPut) || slices.ContainsFunc(a.txn.Else, isPut) }
	return a.txn.lastRevision != 0 && a.tally.Cause == reference.CauseConflict && a.body.Nonce[0]%2 == 0 && mayCreate()
}

// RaiseFence raises one around some spans. If that fails, it lifts what it has raised.
func (s *Session) RaiseFence(spans []reference.Span, timeout time.Duration, done func(*Fence, error)) (cancel func()) {
	f := &Fence{body: reference.Fence{Client: s.signer.Member, Spans: spans}}
	s.host.Random(f.body.Nonce[:])
	ended := func(raised *Fence, err error) {
		if err != nil {
			s.LiftFence(f, 0, reference.MaxFenceLife, func(*Fence, error) {})
		}
		done(raised, err)
	}
	return read(s, timeout, ended, func(r *reading, end func(*Fence)) error {
		if f.body.Size() > reference.MaxFence {
			return fmt.Errorf("%w: the bounds of the ranges that it deletes may have about %d KiB", ErrTooLarge, reference.MaxFence>>10)
		}
		if !f.body.IsAllowed(s.charter()) {
			return deniedAs(errors.New("to delete a range takes the right to write all of it"))
		}
		r.fresh(func(now uint64) {
			r.retake = nil // the revision will come from the shards' own clocks
			f.body.From, f.body.Until = reference.Time(now), reference.Time(now)+reference.Time(reference.MaxFenceLife)
			f.raise(r, func() { end(f) })
		})
		return nil
	})
}

func (f *Fence) raise(r *reading, then func()) {
	s := r.s
	for _, span := range f.body.Spans {
		f.shards = append(f.shards, span.Shards(s.charter())...)
		slices.Sort(f.shards)
		f.shards = slices.Compact(f.shards)
	}
	f.body.Sign(s.signer)
	var unsettled []charter.Shard
	ask := func(shard charter.Shard, done func(*Result, error)) { s.bringFence(&f.body, shard, r.deadline, done) }
	take := func(shard charter.Shard, answer *Result) {
		if f.Revision = max(f.Revision, answer.Index); answer.settled < answer.Index {
			unsettled = append(unsettled, shard)
		}
	}
	r.askEach(f.shards, ask, take, func() { f.drain(r, unsettled, then) })
}

// drain waits for the transactions that some shards had prepared before the fence. Those may commit at any later revision, which only the shards' clocks then tell.
func (f *Fence) drain(r *reading, shards []charter.Shard, then func()) {
	if len(shards) == 0 {
		then()
		return
	}
	ask := func(shard charter.Shard, done func(*Result, error)) {
		r.s.readClock(shard, r.deadline-r.s.host.Now(), done)
	}
	take := func(_ charter.Shard, answer *Result) { f.Revision = max(f.Revision, answer.Index) }
	var spans reference.Spans
	if len(f.body.Spans) == 1 {
		spans = f.body.Spans
	}
	r.settle(shards, spans, f.Revision, func(uint64) { r.askEach(shards, ask, take, then) })
}

// LiftFence ends a fence early, after the revision of its transaction, or 0 if that has had no effect. A fence whose transaction is in doubt must be left to end by itself.
func (s *Session) LiftFence(f *Fence, revision uint64, timeout time.Duration, done func(*Fence, error)) (cancel func()) {
	return readUnbounded(s, timeout, done, func(r *reading, end func(*Fence)) error {
		lifting := &reference.Fence{Client: f.body.Client, Nonce: f.body.Nonce, From: reference.Time(revision)}
		lifting.Sign(s.signer)
		deadline := s.host.Now() + reference.MaxFenceLife // the steps go on though the caller waits no longer
		ask := func(shard charter.Shard, done func(*Result, error)) { s.bringFence(lifting, shard, deadline, done) }
		r.askEach(f.shards, ask, func(charter.Shard, *Result) {}, func() { end(f) })
		return nil
	})
}

// bringFence makes the step that raises or lifts a fence on one shard. A copy that raises it must not follow the lifting, so that ends the call.
func (s *Session) bringFence(f *reference.Fence, shard charter.Shard, deadline time.Duration, done func(*Result, error)) {
	h, now := &s.shards[shard], s.host.Now()
	if err := s.bars(h); err != nil {
		done(nil, err)
		return
	}
	for c := range h.all {
		if step := c.request.Step; step != nil && step.Fence != nil && step.Fence.Nonce == f.Nonce {
			s.giveUp(c, ErrRefused, "the fence has been given up")
		}
	}
	c := &call{state: resending, shard: h, request: f.Step(shard), startedAt: now, deadline: deadline, done: done} // before other calls, as it holds some up
	s.host.Random(c.request.Nonce[:])
	s.enter(c, now)
}

// askEach makes a call on each of some shards, and goes on once it has taken all answers. The reading fails if any call does.
func (r *reading) askEach(shards []charter.Shard, ask func(charter.Shard, func(*Result, error)), take func(charter.Shard, *Result), then func()) {
	awaited := len(shards)
	if awaited == 0 {
		then()
	}
	var failure error
	for _, shard := range shards {
		ask(shard, func(answer *Result, err error) {
			if err == nil {
				take(shard, answer)
			} else {
				failure = err
			}
			if awaited--; awaited == 0 {
				r.resume(failure, then)
			}
		})
	}
}
