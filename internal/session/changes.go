package session

import (
	"cmp"
	"math"
	"time"

	"quayside.example/ledgerwatch/reference"
)

// A Cursor is a place in a [Feed]. It is all that a watch keeps, so every batch is a resumption.
type Cursor struct {
	Feed
	IsQuiet bool // the last batch had no change

	reached uint64 // as in the last batch
	span    uint64 // how far the last batch went
	stride  uint64 // how far the next batch may go, or 0 if that is not known
}

// A watcher that is behind asks for about fewestInStride changes at once. Asked for all that is settled, the shards would give different
// stretches of time, and most of what they gave would be dropped. Among many shards it asks for more, since each costs two claims however few it has.
const fewestInStride = MaxLimit * 3 / 4

// Follow gives the cursor at the beginning of a feed. A feed may begin in the future, and its first batch tells if it is too old.
func (s *Session) Follow(f Feed, timeout time.Duration, done func(Cursor, error)) (cancel func()) {
	f.To = cmp.Or(f.To, reference.EndOfKeys)
	return read(s, timeout, done, func(r *reading, end func(Cursor)) error {
		spans, err := s.spansOf(f.Span, f.After, f.Readable)
		if err != nil {
			return err
		}
		confirm := func(revision uint64) {
			f.After = revision
			end(Cursor{Feed: f})
		}
		if shards := f.Shards(s.charter()); f.After == 0 {
			r.fresh(func(revision uint64) { r.settle(shards, spans, revision, confirm) })
		} else {
			confirm(f.After)
		}
		return nil
	})
}

// Pass moves the cursor past a batch.
func (c *Cursor) Pass(b *Batch) {
	if c.span, c.stride = b.Through-c.After, 0; len(b.Changes) > 0 {
		// Watchers that are behind together share the servers' work if their strides are the same, so each is a power of two of steps.
		steps := float64(min(c.span/uint64(len(b.Changes)), uint64(time.Hour))) * float64(b.room) / float64(watchStep)
		c.stride = uint64(watchStep) << int(math.Round(math.Log2(max(steps, 2))))
	}
	c.After, c.IsQuiet, c.reached = b.Through, len(b.Changes) == 0, b.reached
}

// toward returns the furthest revision, up to a limit, through which the next batch should go. That is one step at least.
func (c *Cursor) toward(limit uint64) uint64 {
	next := nextOnGrid(c.After, watchStep)
	if c.stride != 0 {
		limit = min(limit, nextOnGrid(c.After+c.stride/4, time.Duration(c.stride)))
	}
	return max(next, limit-limit%uint64(watchStep))
}

// Changes reads the batch after a cursor.
//
// It asks through a revision on a grid, so that a shard's one tick serves all watchers. While nothing changes, that is the next whole
// second, at which shards tick anyway. A leader that sees a change before then says so, and the client asks again through that.
//
// A shard that is not written stays up to a second behind, unless a reader asks for more. So a watcher that is late asks for that much beyond
// what it knows to be settled, or it would never gain. If a lock then keeps it waiting, it goes back to what it knows.
func (s *Session) Changes(c Cursor, timeout time.Duration, done func(*Batch, error)) (cancel func()) {
	return read(s, timeout, done, func(r *reading, end func(*Batch)) error {
		spans, err := s.spansOf(c.Span, c.After, c.Readable)
		if err != nil {
			return err
		}
		m := newMerge(r, c.Span, reference.WithValues, MaxLimit)
		m.shards = c.Shards(s.charter())
		if r.waits = true; c.Previous {
			m.detail = reference.WithPrevious
		}
		settled := uint64(reference.EndOfTime)
		for _, shard := range m.shards {
			settled = min(settled, s.shards[shard].reached)
		}
		settled, m.lastSpan = max(settled, c.reached), c.span
		through := func(revision uint64) {
			m.begin(reference.Query{Spans: spans, After: c.After, Through: revision, Changes: true}, func() { end(m.batch()) })
		}
		if !c.IsQuiet || settled >= nextOnGrid(c.After, watchStep) {
			sure := c.toward(settled)
			likely := c.toward(min(max(settled, c.After)+uint64(quietStep), uint64(s.earliest())))
			if c.IsQuiet || likely <= sure {
				through(sure)
				return nil
			}
			m.retreat = func() {
				m.retreat = nil
				through(sure)
			}
			through(likely)
			return nil
		}
		second := nextOnGrid(c.After, quietStep)
		m.stirred = func(revision uint64) {
			m.stirred = nil
			through(min(nextOnGrid(max(revision, c.After), watchStep), second))
		}
		through(second)
		return nil
	})
}

func nextOnGrid(revision uint64, step time.Duration) uint64 {
	return (revision/uint64(step) + 1) * uint64(step)
}
