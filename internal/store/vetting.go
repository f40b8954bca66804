package store

import (
	"bytes"
	"encoding/binary"
	"slices"

	"quayside.example/ledgerwatch/reference"
)

// A claim is judged by the chain of versions behind each record, but made from the indexes. Above fetchedClock those agree, since the copy has run the entries.
//
// Attack: two colluders sign a root whose shard's chain has other versions than its keys' chains. A server fills from it, and
// lists old changes from its index. Defence: it first vets the versions that the claim rests on. Each must be the record of its key
// or be replaced by the next, and what it replaces must be there too. If that holds for all above a revision, the indexes agree with the chains above it.

// A vetting is how far that has come. It goes only as deep as walks have needed, and begins again after a restart, or when a version is fetched.
type vetting struct {
	top    uint64 // fetchedClock when it began
	done   uint64 // all versions above this revision have passed
	wanted uint64 // the lowest for which a walk has asked

	// The pass under way goes up to done. It has looked at the versions above from, and up to reached.
	from, reached uint64
	flawed        uint64 // the highest revision at which the index has been found wrong
}

// vetCost is that of one version. See [stepCost].
const vetCost = 2 * readCost

// vetted returns the revision above which the indexes may be believed.
func (c *Copy) vetted() uint64 {
	if top := c.fetchedClock; c.vetting.top != top {
		c.vetting = vetting{top: top, done: top, wanted: top, from: top, reached: top}
	}
	return c.vetting.done
}

// believes reports whether the indexes may be believed above a revision. It vets for as long as the walk has time, and [Store.Maintain] does the rest.
func (w *walker) believes(above uint64) bool {
	if above < w.vetted() {
		w.vetting.wanted = min(w.vetting.wanted, above)
		w.vet(w.IsLate)
	}
	return above >= w.vetted()
}

// vetWithin goes on until it has spent a budget, and returns the cost.
func (c *Copy) vetWithin(budget int) (cost int) {
	if budget > 0 && c.hasUnvetted() && c.openMachine() {
		c.vet(func() bool {
			cost += vetCost
			return cost >= budget
		})
	}
	return cost
}

func (c *Copy) hasUnvetted() bool {
	done, v := c.vetted(), &c.vetting
	return max(v.wanted, v.flawed) < done
}

// vet calls isSpent after each version, and stops between two revisions once that has said so.
func (c *Copy) vet(isSpent func() bool) {
	v, prefix := &c.vetting, slices.Clone(c.prefix(rowByRevision))
	for mustStop := false; !mustStop && c.hasUnvetted() && c.store.err == nil; {
		if v.from == v.done {
			v.from, v.reached = v.wanted, v.wanted
		}
		hasEnded := true
		c.store.scan(numbered(slices.Clip(prefix), v.reached+1), numbered(slices.Clip(prefix), v.done+1), func(row, value []byte) bool {
			revision := binary.BigEndian.Uint64(row[len(prefix):])
			if mustStop && revision > v.reached {
				hasEnded = false
				return false
			}
			slot, _ := binary.Uvarint(value)
			v.flawed = max(v.flawed, c.flawAt(revision, slot))
			v.reached, mustStop = revision, isSpent()
			return true
		})
		if hasEnded {
			v.from = max(v.from, v.flawed)
			v.done = v.from
		}
	}
}

// flawAt vets a stored version, given that all above it pass. It returns the revision of a version that the index has wrongly or lacks, or 0.
func (c *Copy) flawAt(revision, slot uint64) uint64 {
	w := &walker{Copy: c, Walk: Walk{IsLate: func() bool { return false }}}
	row := w.open(&version{name: name{Link: reference.Link{Revision: revision}, slot: slot}})
	if w.lacks || w.indexedLink(row.Key, revision) != row.Record.Link() || w.lacks {
		return revision
	}
	if row.Replaces.Revision != 0 {
		if replaced, _ := w.follow(row.Replaces); w.lacks || !bytes.Equal(replaced.Key, row.Key) {
			return row.Replaces.Revision
		}
	}
	return 0
}
