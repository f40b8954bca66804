package store

import (
	"slices"

	"quayside.example/ledgerwatch/internal/storage/disk"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

// The verifier judges a claim by the chain of versions behind each record of the trie. A copy makes it from two indexes, by key and by revision.
// Only this file writes or deletes their rows. Whatever state the copy has filled from, it keeps three things true:
//
//   - Above fetchedClock, the rows are those of the versions that the copy has run. Each entry's changes have explained its edits (settled.go).
//   - At or below it, a row counts only with the mark of the present tracing, which finds versions by the chains alone (tracing.go).
//     Rows by revision that are written there end in the version's hash, so none displaces another.
//   - Each stored record has a row by key, marked or not, so no listing passes over a key. A record comes into the trie only with
//     its version, and its row never expires. No other row expires until it is at or below compacted, where no change is read.

// writeVersion also writes the value, unless that is nil. It returns where it has put them.
func (c *Copy) writeVersion(n name, row versionRow, value reference.Value, mark uint64) address {
	a := address{slot: n.slot}
	if value != nil {
		a.value = c.put(rowValue, n.slot, value, disk.Lasting)
	}
	a.version = c.put(rowVersion, n.slot, row, disk.Lasting)
	key := c.byRevision(n.Link)
	if c.store.hasEarlierFormat {
		key = appendByRevision(key[:0], c.shard, n.Link)
	}
	c.index(key, n, mark)
	return a
}

// index writes a version's row in each index. That by revision has the given key.
func (c *Copy) index(byRevision []byte, n name, mark uint64) {
	s := c.store
	if s.row = wire.AppendUint(s.row[:0], n.slot); mark != 0 {
		s.row = wire.AppendUint(s.row, mark)
	}
	s.disk.Set(byRevision, s.row)
	s.disk.Set(c.byKey(n.key, n.Revision), s.row)
}

// indexed returns the slot in a row of either index, and whether the row counts.
func (c *Copy) indexed(revision uint64, row []byte) (slot uint64, counts bool) {
	r := wire.NewReader(row)
	if slot = r.Uint(); revision > c.fetchedClock {
		return slot, true
	}
	return slot, len(r.Rest()) > 0 && r.Uint() == c.tracing.mark
}

// writeFetched stores a version that the copy lacks. Its rows do not count yet.
func (c *Copy) writeFetched(f fetched) address {
	c.lastSlot++
	c.fetchedClock, c.tracing = max(c.fetchedClock, f.link.Revision), tracing{}
	c.touch()
	if _, isUnknown := f.row.unknownSalt(); isUnknown && f.value == nil {
		c.saltSweep.include(f.link.Revision)
	}
	return c.writeVersion(name{f.link, f.key, c.lastSlot}, f.row, f.value, 0)
}

// writeRun stores a version that the copy has run. If a fill that was given up has brought it already, that one is freed.
func (c *Copy) writeRun(v *version) {
	var mark uint64
	if v.Revision <= c.fetchedClock {
		if slot := c.verifiedSlot(v.Link); slot != 0 {
			c.removeVersion(name{v.Link, v.key, slot})
			c.remove(rowValue, slot)
		}
		mark = c.tracing.mark
	}
	c.store.row = v.appendRow(c.store.row[:0])
	a := c.writeVersion(v.name, c.store.row, c.newValues[v.slot], mark)
	v.isWritten, v.valueHint, v.rowHint = true, max(v.valueHint, a.value), a.version
}

// removeVersion needs no hash in the name.
func (c *Copy) removeVersion(n name) {
	s := c.store
	c.remove(rowVersion, n.slot)
	s.disk.Delete(c.byKey(n.key, n.Revision))
	place := appendByRevision(nil, c.shard, n.Link)
	if n.Revision > c.fetchedClock {
		s.disk.Delete(place)
		return
	}
	end := slices.Clone(place)
	end[len(end)-1]++ // the last byte of a number is below 128
	s.scan(place, end, func(key, row []byte) bool {
		if slot, _ := c.indexed(n.Revision, row); slot == n.slot {
			s.disk.Delete(key)
		}
		return true
	})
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
	var keys [][]byte
	var sought []*name
	for i := range g.versions {
		switch n := &g.versions[i]; {
		case n.Revision <= c.fetchedClock: // a list has no hashes, and the place may be shared with another key
			keys, sought = append(keys, slices.Clone(c.byKey(n.key, n.Revision))), append(sought, n)
		case n.slot == 0:
			keys, sought = append(keys, appendByRevision(nil, c.shard, n.Link)), append(sought, n)
		}
	}
	slots, err := readSlots(c.store.disk, keys)
	c.store.fail(err)
	for i, slot := range slots {
		sought[i].slot = slot
	}
	for _, n := range g.versions {
		c.remove(rowValue, n.slot)
		c.compacted = max(c.compacted, n.Revision)
	}
	c.compacted = max(c.compacted, uint64(g.clock))
	c.discard(ofVersions, g)
	return cost + readCost*len(sought) + writeCost*len(g.versions)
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
