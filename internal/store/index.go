package store

import (
	"slices"

	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

// Only this file writes or deletes single rows of the two indexes. Whatever state the copy has filled from, it keeps this true of each stored record:
//
//   - the index by key has its row, so that no listing passes over the key;
//   - the index by revision has its version, unless that is at or below compacted, where no change is read.
//
// A record comes into the trie only with its version, by a fill or by an entry whose changes explain its edits. So it is enough to guard
// the two ways in which a row goes: it is displaced, or it expires. Vetting extends this along each record's chain (vetting.go).

// writeVersion also writes the value, unless that is nil. It returns the slot that had the version's place in the index, or 0.
func (c *Copy) writeVersion(n name, row versionRow, value reference.Value) (displaced uint64) {
	s := c.store
	displaced = c.vacate(n.Link)
	if value != nil {
		c.set(rowValue, n.slot, value)
	}
	c.set(rowVersion, n.slot, row)
	s.row = wire.AppendUint(s.row[:0], n.slot)
	s.disk.Set(c.byRevision(n.Link), s.row)
	s.disk.Set(c.byKey(n.key, n.Revision), s.row)
	return displaced
}

// vacate returns the slot that has a version's place. If that holds another version, no change is read from that revision any more.
func (c *Copy) vacate(l reference.Link) (slot uint64) {
	if slot = c.storedSlot(l); slot == 0 {
		return 0
	}
	if _, err := l.Open(versionRow(c.get(rowVersion, slot)).encoded()); err != nil {
		c.compacted = max(c.compacted, l.Revision)
		c.touch()
	}
	return slot
}

// writeRun stores a version that the copy has run, and frees what a fill that was given up has put in its place.
func (c *Copy) writeRun(v *version) {
	c.store.row = v.appendRow(c.store.row[:0])
	if slot := c.writeVersion(v.name, c.store.row, c.newValues[v.slot]); slot != 0 && v.Index <= c.fetchedTo {
		c.remove(rowVersion, slot)
		c.remove(rowValue, slot)
	}
}

func (c *Copy) removeVersion(n name) {
	c.remove(rowVersion, n.slot)
	c.store.disk.Delete(c.byRevision(n.Link))
	c.store.disk.Delete(c.byKey(n.key, n.Revision))
}

// expire takes replaced versions one step on. It deletes their values first, and the rest of them later.
func (c *Copy) expire(q queue, g *garbage) (cost int) {
	g.versions = slices.DeleteFunc(g.versions, func(n name) bool {
		if n.Revision > c.fetchedClock {
			return false
		}
		cost += readCost
		return c.isStoredRecord(n)
	})
	if q != ofValues {
		for _, n := range g.versions {
			c.removeVersion(n)
		}
		return cost + writeCost*len(g.versions)
	}
	links := make([]reference.Link, len(g.versions))
	for i, n := range g.versions {
		links[i], c.compacted = n.Link, max(c.compacted, n.Revision) // which only a false state root puts above the list's clock
	}
	for i, slot := range c.storedSlots(links) {
		g.versions[i].slot = slot
		c.remove(rowValue, slot)
	}
	c.compacted = max(c.compacted, uint64(g.clock))
	c.discard(ofVersions, g)
	return cost + readCost*len(g.versions)
}

// isStoredRecord reports whether a version is its key's newest at the stored checkpoint. A fill may have listed it as replaced, by a ledger that was then given up.
//
// Attack: the versions under a false state root say that a record was replaced. Once it has expired, a listing lacks its key, and convicts this server.
func (c *Copy) isStoredRecord(n name) bool {
	found, err := trie.Lookup(source{c}, c.stored.ref, reference.RecordKey(n.key))
	c.store.fail(err)
	record, _ := reference.ParseRecord(found.Value) // the fill has parsed it
	return record.Revision == n.Revision
}
