package store

import (
	"bytes"
	"errors"
	"slices"

	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// A Final says that the ledger through a point has a receipt.
type Final struct {
	reference.Point
	Checkpoint reference.Checkpoint // the newest at or before the point
	Proof      []byte               // the receipt, which this package does not look into
}

func (f *Final) append(b []byte) []byte {
	return wire.AppendBytes(f.Checkpoint.Append(f.Append(b)), f.Proof)
}

func (f *Final) read(r *wire.Reader) {
	f.Read(r)
	f.Checkpoint.Read(r)
	f.Proof = bytes.Clone(r.Bytes(maxList))
}

// A mark names the highest Final of a stretch. The zero mark says that there is none.
type mark struct {
	index, checkpoint uint64
	isFirst           bool // for its checkpoint or its epoch, so it stays when a higher one comes
}

func (m *mark) append(b []byte) []byte {
	return wire.AppendBool(appendNumbers(b, m.index, m.checkpoint), m.isFirst)
}

func (m *mark) read(r *wire.Reader) { *m = mark{r.Uint(), r.Uint(), r.Bool()} }

// Settle says that the line is final through a point on it. That may be ahead of [Copy.Ran], or below
// [Copy.Final]. The copy keeps the first Final for each checkpoint, the last of each stretch,
// and the one at which a stretch begins, by which another server joins that to a ledger which ends there.
//
// A Final that covers no new write and no new checkpoint is only kept in memory, so that an idle shard does not
// write a receipt with each tick. After a restart, [Copy.Final] may thus be back before some reads and ticks.
func (c *Copy) Settle(f Final) {
	isKnown := f.Point == c.final.Point && f.Checkpoint == c.final.Checkpoint && bytes.Equal(f.Proof, c.final.Proof)
	if f.Index == 0 || isKnown || !c.require(c.Has(f.Point), "a settled point is on the line") {
		return
	}
	if !c.addsNothing(&f) {
		c.keepFinal(&f)
	}
	if f.Index >= c.final.Index {
		f.Proof = bytes.Clone(f.Proof)
		c.final = f
	} else {
		c.nextRootClock = 0 // it may name a checkpoint that Truncate has passed over
	}
	c.expected = Final{}
	if index := f.Checkpoint.Index; index > f.Index { // a fill would take the line there, away from what the member has vouched for
		c.diverge(errors.New("a receipt names a checkpoint after its own entry"))
	} else if index <= c.ran.Index {
		own, kept := c.rootAt(index)
		// A checkpoint below the stored one may have been truncated, or passed over by a fill.
		if kept && own.checkpoint() != f.Checkpoint || !kept && index > c.stored.Index {
			c.diverge(errOtherCheckpoint)
		}
	}
	c.storeFinalSegments()
}

func (c *Copy) addsNothing(f *Final) bool {
	m := c.top().settled
	return m.index != 0 && m.index <= f.Index && m.checkpoint == f.Checkpoint.Index && c.lastWrite <= m.index
}

// KeepNewestFinal writes the newest Final, if it is only in memory.
func (c *Copy) KeepNewestFinal() {
	if c.final.Index > newestMark(c.line).index {
		c.keepFinal(&c.final)
	}
}

// PinNewestFinal keeps the newest Final until the ledger is truncated beyond it, like the first for a checkpoint.
func (c *Copy) PinNewestFinal() {
	c.KeepNewestFinal()
	if m := &c.top().settled; m.index != 0 && m.index == c.final.Index && !m.isFirst {
		m.isFirst = true
		c.keepUntilTruncated(m.index)
		c.touch()
	}
}

func newestMark(line []stretch) mark {
	for _, s := range slices.Backward(line) {
		if s.settled.index != 0 {
			return s.settled
		}
	}
	return mark{}
}

func (c *Copy) keepFinal(f *Final) {
	i, _ := c.locate(f.Index)
	s, before := &c.line[i], newestMark(c.line[:i+1])
	isFirst := before.index == 0 || before.checkpoint != f.Checkpoint.Index
	if f.Index < s.settled.index {
		if c.finalFrom(f.Checkpoint.Index).Index <= f.Index {
			return
		}
		isFirst = true
	}
	c.raiseMark(s, mark{f.Index, f.Checkpoint.Index, isFirst})
	c.store.row = f.append(c.store.row[:0])
	c.set(rowFinal, f.Index, c.store.row)
	if isFirst {
		c.keepUntilTruncated(f.Index)
	}
}

func (c *Copy) keepUntilTruncated(final uint64) {
	c.discard(ofLedger, &garbage{index: final + 1, keys: [][]byte{numbered(c.prefix(rowFinal), final)}})
}

// raiseMark gives a stretch a mark, if that is higher than its own.
func (c *Copy) raiseMark(s *stretch, m mark) {
	if m.index <= s.settled.index {
		return
	}
	switch old := s.settled; {
	case old.index == 0 || old.isFirst:
	case old.index == s.after.Index:
		c.keepUntilTruncated(old.index)
	default:
		c.remove(rowFinal, old.index)
	}
	s.settled = m
	c.touch()
}

func (c *Copy) loadFinal() {
	if m := newestMark(c.line); m.index != 0 {
		c.decode("a receipt", c.get(rowFinal, m.index), c.final.read)
	}
}

// Final returns the newest that was settled, or the zero Final.
func (c *Copy) Final() Final { return c.final }

// FinalAfter returns the lowest Final that is kept above an index.
func (c *Copy) FinalAfter(index uint64) (Final, bool) {
	if index >= c.final.Index {
		return Final{}, false
	}
	return c.finalFrom(index + 1), c.store.err == nil
}

// finalFrom returns the lowest Final at or above an index, which must not be above the newest.
func (c *Copy) finalFrom(index uint64) Final {
	f := c.final
	if index == f.Index {
		return f
	}
	c.scanFrom(rowFinal, max(index, c.oldest), func(row []byte) bool {
		c.decode("a receipt", row, f.read)
		return false
	})
	return f
}

// contradicts reports whether an entry's outcome differs from what was settled before it ran.
func (c *Copy) contradicts(o *reference.Outcome) bool {
	index := o.Point.Index
	if index > c.final.Index {
		return false
	}
	if c.expected.Index < index {
		c.expected = c.finalFrom(index)
	}
	return c.expected.Checkpoint.Index <= index && c.expected.Checkpoint != o.Checkpoint
}

// Diverged reports whether the copy contradicts a receipt: a settled checkpoint is not the one that running
// gave or is no state at all, or two final stretches do not meet. It then runs and fills no more, until it is deleted, unless it [Copy.AwaitsLaterRoot].
func (c *Copy) Diverged() bool { return c.diverged }

// stopFor takes an error, or nil, about what lies under a state root.
//
// Attack: two colluders have this server fill from a malformed root, to stop it in all its shards. Defence: only that copy stops, until it has a later root.
// One that has never filled has worked out its own state, so there the fault is the server's.
func (c *Copy) stopFor(err error) {
	if c.fetchedTo == 0 {
		c.store.fail(err)
	} else if err != nil && c.store.err == nil && !c.diverged {
		c.refuseRoot(err)
	}
}

// miss is [Copy.damaged] for a row that the state names, and that a false state root could thus name wrongly.
// The copy may as well have lost that row, and no fill would bring it back, so it stops for good.
func (c *Copy) miss(what string) {
	hadStopped := c.diverged
	if c.stopFor(c.damage(what)); c.diverged && !hadStopped {
		c.abandonFill()
	}
}

var errOtherCheckpoint = errors.New("a receipt has another checkpoint than running its ledger gives")

// TakeDivergence returns why the copy has diverged, once, and otherwise nil. A restart forgets the reason.
func (c *Copy) TakeDivergence() (why error) {
	why, c.divergence = c.divergence, nil
	return why
}

func (c *Copy) diverge(why error) {
	c.abandonFill()
	if !c.diverged {
		c.diverged, c.divergence = true, why
	}
	c.touch()
}
