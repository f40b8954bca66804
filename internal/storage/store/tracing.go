package store

import (
	"slices"

	"quayside.example/ledgerwatch/internal/storage/triewalk"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

// A tracing builds the indexes afresh at and below fetchedClock. It goes through the stored trie, follows each record's own chain
// of hashes as the verifier would, and marks the rows of the versions that it meets. No other row there counts (index.go).
//
// It goes only as deep as walks have needed. After a restart, a fill or a fetched version, a new one begins with a new mark.
type tracing struct {
	mark   uint64 // 0 until the first pass begins
	top    uint64 // fetchedClock when it began
	done   uint64 // above this revision the indexes have exactly the versions of the chains
	wanted uint64 // the lowest for which a walk has asked
	broken uint64 // the highest revision at which a chain names a version that the copy lacks

	pass *pass // nil unless one is under way
}

// A pass goes once through the trie. That may change meanwhile, but entries only lengthen chains, and mark their own rows.
type pass struct {
	depth  uint64         // it follows each chain to this revision
	record wire.Hash      // it has finished those before this one,
	next   reference.Link // and this one as far as here, unless that is zero
}

// What it costs to pass an item of the trie, and to follow a link. See [stepCost].
const itemCost, linkCost = readCost / 8, 2 * (readCost + writeCost)

// traced returns the revision above which the indexes may be believed.
func (c *Copy) traced() uint64 {
	if top := c.fetchedClock; c.tracing.top != top {
		c.tracing = tracing{top: top, done: top, wanted: top}
	}
	return c.tracing.done
}

// believes reports whether the indexes may be believed above a revision. It traces for as long as the walk has time, and [Store.Maintain] does the rest.
func (w *walker) believes(above uint64) bool {
	if above < w.traced() {
		w.tracing.wanted = min(w.tracing.wanted, above)
		w.trace(func(int) bool { return w.IsLate() })
	}
	return above >= w.traced()
}

// traceWithin goes on until it has spent a budget, and returns the cost.
func (c *Copy) traceWithin(budget int) (cost int) {
	if budget > 0 && c.hasUntraced() {
		c.trace(func(step int) bool {
			cost += step
			return cost >= budget
		})
	}
	return cost
}

func (c *Copy) hasUntraced() bool {
	done, t := c.traced(), &c.tracing
	return max(t.wanted, t.broken) < done && !c.diverged
}

// trace calls spend with the cost of each step, and stops once that returns true.
func (c *Copy) trace(spend func(cost int) (isSpent bool)) {
	t := &c.tracing
	for isSpent := false; !isSpent && c.hasUntraced() && c.store.err == nil; {
		if t.mark == 0 {
			c.lastSerial++
			c.touch()
			t.mark = c.lastSerial
		}
		if t.pass == nil {
			t.pass = &pass{depth: t.wanted}
		}
		_, err := triewalk.From(source{c}, c.stored.ref, t.pass.record, func(item *trie.Item) bool {
			isSpent = !c.traceItem(item, spend)
			return !isSpent
		})
		if c.store.fail(err); !isSpent {
			t.done, t.pass = min(t.done, max(t.pass.depth, t.broken)), nil
		}
	}
}

// traceItem reports whether it has finished with an item. It takes at least one step, unless it has just come to the item.
func (c *Copy) traceItem(item *trie.Item, spend func(cost int) (isSpent bool)) bool {
	p := c.tracing.pass
	if p.record != item.Key {
		if p.record, p.next = item.Key, (reference.Link{}); spend(itemCost) {
			return false
		}
	}
	if !reference.IsRecordKey(item.Key) {
		return true
	}
	if p.next.Revision == 0 {
		record, _ := reference.ParseRecord(item.Value) // a fill or the machine has parsed it
		p.next = record.Link()
	}
	for p.next.Revision > p.depth {
		if p.next = c.traceLink(item.Key, p.next); spend(linkCost) && p.next.Revision > p.depth {
			return false
		}
	}
	return true
}

// traceLink marks the rows of a version in a record's chain. It returns the next link to follow, which is zero if the chain is broken.
func (c *Copy) traceLink(record wire.Hash, l reference.Link) reference.Link {
	t := &c.tracing
	row, slot := c.filing(l)
	row = slices.Clone(row)
	v, err := l.Open(versionRow(c.get(rowVersion, slot)).encoded())
	if err != nil || reference.RecordKey(v.Write.Key) != record {
		t.broken = max(t.broken, l.Revision)
		return reference.Link{}
	}
	if l.Revision <= t.top {
		c.index(row, name{l, v.Write.Key, slot}, t.mark)
	} else if first := c.firstStored(v.Write.Key, t.top+1, l.Revision); first != nil { // it has run all between
		return first.OfKey
	}
	return v.OfKey
}
