package store

import (
	"encoding/binary"

	"quayside.example/ledgerwatch/internal/storage/disk"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

// To find a row through the disk's index costs more than to read it. So each branch has a [disk.Hint] for each child, and each leaf the address
// of each record's version. A get then reads only the nodes on its way, and the value.
//
// None of that is believed. Whatever it leads to is checked by hash, and if that fails the indexes are asked. Hints go stale as the disk
// moves rows, and a renewal mends them (renewal.go).

// An address says where a version and its value are. Any part may be unknown, and is then 0.
type address struct {
	slot           uint64
	value, version disk.Hint
}

func addressOf(item *trie.Item) address {
	return address{item.Notes[0], disk.Hint(item.Notes[1]), disk.Hint(item.Notes[2])}
}

func (a address) notes() [3]uint64 { return [...]uint64{a.slot, uint64(a.value), uint64(a.version)} }

// linkIn returns the link of an item's record, which is zero if it has none.
func linkIn(item *trie.Item) (l reference.Link) {
	if reference.IsRecordKey(item.Key) {
		l.Read(wire.NewReader(item.Value))
	}
	return l
}

func (c *Copy) bulk(kind byte, number uint64) disk.BulkKey {
	return disk.BulkOf(kind, uint32(c.shard), number)
}

// put writes a bulk row. In the earlier format it returns no hint, so no other row gets one.
func (c *Copy) put(kind byte, number uint64, row []byte, life disk.Life) disk.Hint {
	if c.store.hasEarlierFormat {
		c.set(kind, number, row)
		return 0
	}
	return c.store.disk.Put(c.bulk(kind, number), row, life)
}

// getAt reads a bulk row with a hint.
func (c *Copy) getAt(kind byte, number uint64, hint disk.Hint) []byte {
	if c.store.err != nil {
		return nil
	}
	row, now, err := disk.GetAt(c.store.disk, c.bulk(kind, number), hint)
	switch c.store.fail(err); {
	case now == hint:
	case kind == rowNode && number != c.stored.ref.Place: // a root has none
		c.stale.nodes++
	case hint != 0:
		c.stale.records++
	}
	return row
}

// writtenNodes are the hints of nodes whose places follow each other.
type writtenNodes struct {
	first uint64
	hints []disk.Hint
}

// write writes the next, with hints for those of its children that are among them.
func (w *writtenNodes) write(c *Copy, place uint64, n *trie.Node, life disk.Life) {
	if w.giveHints(n); len(w.hints) == 0 {
		w.first = place
	}
	w.hints = append(w.hints, c.writeNode(place, n, life))
	c.cacheNode(place, n, false)
}

func (w *writtenNodes) giveHints(n *trie.Node) {
	for i := 0; n.Children != nil && i < trie.Fanout; i++ {
		if child := &n.Children[i]; child.Place-w.first < uint64(len(w.hints)) {
			child.Hint = uint64(w.hints[child.Place-w.first])
		}
	}
}

// giveAddresses gives a new leaf those that a segment knows, once its versions are written. A record whose lock alone has changed keeps its own.
func (c *Copy) giveAddresses(s *segment, n *trie.Node) {
	for i := range n.Items {
		item := &n.Items[i]
		if item.Notes[0] != 0 || !reference.IsRecordKey(item.Key) {
			continue
		}
		hash := linkIn(item).Hash
		if v := c.newVersions[hash]; v != nil && v.isWritten {
			item.Notes = v.address().notes()
		} else {
			item.Notes = s.displaced[hash].notes()
		}
	}
}

// sightings are the addresses of the records that were last looked up. Those who then ask for a value give only its record.
// A leader asks once the get has its receipt, by when the server may have looked up thousands of others.
type sightings struct {
	size   int
	byHash []sighting
}

// newSightings takes at most a twentieth of what the caches do, unless those are tiny.
func newSightings(cacheBytes int) sightings {
	return sightings{size: min(max(cacheBytes>>9, 1<<12), 1<<15)}
}

type sighting struct {
	version uint64 // the start of its hash
	slot    uint64
	value   disk.Hint
}

func (s *sightings) note(version *wire.Hash, slot uint64, value disk.Hint) {
	if slot == 0 {
		return
	}
	if s.byHash == nil { // most shadows need none
		s.byHash = make([]sighting, s.size)
	}
	id := binary.LittleEndian.Uint64(version[:])
	s.byHash[id%uint64(s.size)] = sighting{id, slot, value}
}

func (s *sightings) find(version *wire.Hash) address {
	id := binary.LittleEndian.Uint64(version[:])
	if i := id % uint64(s.size); s.byHash != nil && s.byHash[i].version == id {
		return address{slot: s.byHash[i].slot, value: s.byHash[i].value}
	}
	return address{}
}

// noteSighting follows each look-up in the trie that finds an item.
func (c *Copy) noteSighting(item *trie.Item) {
	link, a := linkIn(item), addressOf(item)
	if c.store.sightings.note(&link.Hash, a.slot, a.value); a.slot == 0 && link.Index <= c.stored.Index && link.Revision != 0 {
		c.stale.records++
	}
}

// addressOfValue returns as much of a record's address as the copy knows with no read. It may be another's.
func (c *Copy) addressOfValue(r *reference.Record) address {
	if v := c.newVersions[r.History]; v != nil {
		return v.address()
	}
	return c.store.sightings.find(&r.History)
}

// readVersion returns the encoding of the version that an item's record names, or nil.
func (c *Copy) readVersion(item *trie.Item) []byte {
	link := linkIn(item)
	if a := addressOf(item); a.slot != 0 {
		if encoded := versionRow(c.getAt(rowVersion, a.slot, a.version)).encoded(); reference.VersionHash(encoded) == link.Hash {
			return encoded
		}
	}
	return Bare{c}.Version(link)
}

// readValue returns a record's value from the disk or a segment, or nil.
func (c *Copy) readValue(r *reference.Record) reference.Value {
	if a := c.addressOfValue(r); a.slot != 0 {
		if value := c.valueAt(a.slot, a.value); r.Holds(value) {
			return value
		}
	}
	if value := c.valueAt(c.slotOf(r.Link()), 0); r.Holds(value) {
		return value
	}
	return nil
}
