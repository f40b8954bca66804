package store

import (
	"cmp"
	"slices"

	"quayside.example/ledgerwatch/reference"
)

// A settling says how far the shard was settled after an entry.
type settling struct{ index, revision uint64 }

// noteSettled follows each entry that has been run. It forgets what no longer concerns the newest Final.
//
// Attack: the copy has filled from a false state root, from which the reference leaves versions out of order or under other keys. A claim by
// the indexes would then convict this server. Defence: it checks that as it runs. Nothing is read up to a breach, and for what lies below, the trie decides.
func (c *Copy) noteSettled(o *reference.Outcome) {
	clock := uint64(o.Clock)
	if o.IsUnsound {
		c.noteBreach(clock)
	}
	for i := range o.Changes {
		if old, revision := o.Changes[i].Old.Revision, o.Changes[i].Record.Revision; revision <= max(old, c.mostSettled) || revision > clock {
			c.noteBreach(max(old, revision, clock))
		}
	}
	if revision := min(uint64(c.machine.Settled()), clock); len(c.settlings) == 0 || c.settlings[len(c.settlings)-1].revision != revision {
		c.settlings, c.mostSettled = append(c.settlings, settling{c.ran.Index, revision}), max(c.mostSettled, revision)
	}
	for len(c.settlings) > 1 && c.settlings[1].index <= c.final.Index {
		c.settlings = c.settlings[1:]
	}
}

func (c *Copy) noteBreach(revision uint64) {
	c.fetchedClock = max(c.fetchedClock, revision)
	c.compacted = max(c.compacted, c.fetchedClock+1)
	c.deleted = deletedRuns{}
	c.touch()
}

// Settled returns a revision through which the ledger of [Copy.Final] is settled. It is 0 unless the copy has run that ledger.
func (c *Copy) Settled() uint64 {
	for _, s := range slices.Backward(c.settlings) {
		if s.index <= c.final.Index && c.final.Index <= c.ran.Index && !c.diverged {
			return s.revision
		}
	}
	return 0
}

// Compacted returns the lowest revision that may be read. What was replaced at or below it may be gone, with its value.
// That is the beginning of the history window, unless nothing has ever expired, so that a young union can be watched from its start.
func (c *Copy) Compacted() uint64 {
	if c.compacted == 0 {
		return 0
	}
	return max(c.compacted, c.horizon().Values)
}

// noteExpiry follows each step along a gap. What has expired is not fetched, so nothing is read that would need it.
//
// The gap may end at a transaction's version that was left late, in front of some with higher revisions. The fourth rules' horizon allows for that.
// What was left before those is read only from the last version that the copy has followed.
func (c *Copy) noteExpiry(w versionsWant) {
	if w.from.Index <= w.above || w.from.Revision >= w.Values {
		return
	}
	c.compacted = max(c.compacted, w.Values)
	if isOfTransaction := w.from.Position >= reference.MaxRequests; isOfTransaction && !w.isOpen() {
		c.compacted = max(c.compacted, min(cmp.Or(c.followed, c.fetchedClock), uint64(c.expiry().Since)))
	}
}

// FirstChange returns the revision of a change in memory that a query would pick, or 0. That need not be final.
func (c *Copy) FirstChange(q *reference.Query) uint64 {
	for _, v := range (&walker{Walk: Walk{Query: q}, Copy: c}).unstored(q.After) {
		return v.Revision
	}
	return 0
}
