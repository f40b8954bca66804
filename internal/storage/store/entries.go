package store

import (
	"bytes"
	"iter"

	"quayside.example/ledgerwatch/internal/storage/disk"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

// A Note is two numbers that the server keeps with an entry.
type Note struct{ Heard, Said uint64 }

// An entryRow is an entry as the copy keeps it. One that was read from the disk lacks its values at first.
type entryRow struct {
	*reference.Entry
	note      Note
	firstSlot uint64
	salts     []byte      // one for each slot, so that to run the entry needs no values
	hints     []disk.Hint // of the slots' values, or none
}

func (row *entryRow) append(b []byte) []byte {
	hash := row.Point().Hash
	b = appendNumbers(append(b, hash[:]...), row.note.Heard, row.note.Said, row.firstSlot)
	b = row.Append(wire.AppendBytes(b, row.salts))
	for _, hint := range row.hints {
		b = wire.AppendUint(b, hint)
	}
	return b
}

func readEntryHead(r *wire.Reader) (wire.Hash, Note) { return r.Hash(), Note{r.Uint(), r.Uint()} }

func (row *entryRow) read(r *wire.Reader) {
	hash, note := readEntryHead(r)
	row.note, row.firstSlot = note, r.Uint()
	row.salts, row.Entry = r.Bytes(reference.MaxRequests*reference.SaltSize), new(reference.Entry)
	for row.Read(r); r.Err() == nil && len(r.Rest()) > 0; {
		row.hints = append(row.hints, disk.Hint(r.Uint()))
	}
	if r.Err() == nil && row.Point().Hash != hash {
		r.Fail("an entry with the wrong hash")
	}
}

// slots yields the position and the slot of each write.
func (row *entryRow) slots() iter.Seq2[int, uint64] {
	return func(yield func(int, uint64) bool) {
		slot := row.firstSlot
		for i := range row.Requests {
			if row.Requests[i].IsRead() {
				continue
			}
			if !yield(i, slot) {
				return
			}
			slot++
		}
	}
}

func (row *entryRow) salt(slot uint64) []byte {
	return row.salts[(slot-row.firstSlot)*reference.SaltSize:][:reference.SaltSize]
}

func (row *entryRow) hint(slot uint64) disk.Hint {
	if i := slot - row.firstSlot; i < uint64(len(row.hints)) {
		return row.hints[i]
	}
	return 0
}

func (c *Copy) writeEntry(e *reference.Entry, note Note) bool {
	s, row := c.store, &entryRow{Entry: e, note: note, firstSlot: c.lastSlot + 1}
	for i, slot := range row.slots() {
		c.lastSlot, c.lastWrite = slot, max(c.lastWrite, e.Index)
		var salt [reference.SaltSize]byte
		var hint disk.Hint
		if size := e.Requests[i].ValueSize(); size > 0 {
			if !c.require(i < len(e.Values) && len(e.Values[i]) == size, "an entry comes with its values") {
				return false
			}
			life := disk.Lasting
			if e.Requests[i].Op == reference.Transact { // each of its versions gets a copy
				life = disk.Brief
			}
			hint, salt = c.put(rowValue, slot, e.Values[i], life), e.Values[i].Salt()
		}
		if row.salts = append(row.salts, salt[:]...); !s.hasEarlierFormat {
			row.hints = append(row.hints, hint)
		}
	}
	s.row = row.append(s.row[:0])
	c.set(rowEntry, e.Index, s.row)
	c.bytes += uint64(e.Size())
	s.entries.put(&c.cached, row, c.ran.Index+1)
	return true
}

func (c *Copy) hasEntry(index uint64) bool {
	i, found := c.locate(index)
	return found && index != c.line[i].after.Index
}

// entryHead returns the hash and the note of the line's entry at an index. It relies on the disk's checksum,
// since an entry of a busy shard has hundreds of requests to decode and hash.
func (c *Copy) entryHead(index uint64) (hash wire.Hash, note Note, ok bool) {
	if !c.hasEntry(index) {
		return hash, note, false
	}
	if row := c.cached.at(index); row != nil {
		return row.Point().Hash, row.note, true
	}
	r := wire.NewReader(c.get(rowEntry, index))
	if hash, note = readEntryHead(r); r.Err() != nil {
		c.damaged("an entry")
	}
	return hash, note, r.Err() == nil
}

// entryRow returns the line's entry at an index, or nil.
func (c *Copy) entryRow(index uint64) *entryRow {
	if !c.hasEntry(index) {
		return nil
	}
	if row := c.cached.at(index); row != nil {
		return row
	}
	return c.decodeEntry(c.get(rowEntry, index))
}

func (c *Copy) decodeEntry(b []byte) *entryRow {
	if row := new(entryRow); c.decode("an entry", b, row.read) {
		return row
	}
	return nil
}

// whole returns a row's entry with its values, or nil if there is no row.
func (c *Copy) whole(row *entryRow) *reference.Entry {
	if row == nil {
		return nil
	}
	if len(row.Values) == len(row.Requests) {
		return row.Entry
	}
	e := *row.Entry
	e.Values = make([]reference.Value, len(e.Requests))
	for i, slot := range row.slots() {
		if e.Requests[i].ValueSize() > 0 {
			e.Values[i] = c.getAt(rowValue, slot, row.hint(slot))
		}
		if !e.Requests[i].Carries(e.Values[i]) {
			c.damaged("a value")
			return nil
		}
	}
	return &e
}

// Entry returns the line's entry at an index, with its values, or nil. The caller must not change it.
func (c *Copy) Entry(index uint64) *reference.Entry { return c.whole(c.entryRow(index)) }

// Note returns the note of the line's entry at an index. It is zero for one that is absent or was inserted.
func (c *Copy) Note(index uint64) Note {
	_, note, _ := c.entryHead(index)
	return note
}

// Find returns the entry that ends at a point, whether it is on the line or set aside, or nil.
func (c *Copy) Find(p reference.Point) *reference.Entry { return c.whole(c.findRow(p)) }

// Bare is a copy's entries for one who does not need their values.
type Bare struct{ Copy *Copy }

// Find is [Copy.Find], but reads no value.
func (b Bare) Find(p reference.Point) *reference.Entry {
	if row := b.Copy.findRow(p); row != nil {
		return row.Entry
	}
	return nil
}

// Nodes is [Copy.Nodes].
func (b Bare) Nodes(at reference.Checkpoint) trie.Source { return b.Copy.Nodes(at) }

// Version returns the encoding of the version that a link names, or nil.
func (b Bare) Version(l reference.Link) []byte {
	_, row, _ := b.Copy.version(l)
	return row.encoded()
}

func (c *Copy) findRow(p reference.Point) *entryRow {
	if row := c.entryRow(p.Index); row != nil && row.Point() == p {
		return row
	}
	if b := c.store.get(c.asideKey(p)); b != nil {
		return c.decodeEntry(b)
	}
	c.store.hasMissed = true
	return nil
}

func (c *Copy) asideKey(p reference.Point) []byte {
	return append(numbered(c.prefix(rowAside), p.Index), p.Hash[:]...)
}

// LastAside yields the few highest entries that are set aside, with their notes.
func (c *Copy) LastAside(yield func(reference.Point, Note) bool) {
	const few = 8
	var keys [][]byte
	c.store.scan(c.prefix(rowAside), c.end(rowAside), func(key, _ []byte) bool {
		keys = append(keys[max(0, len(keys)+1-few):], bytes.Clone(key))
		return true
	})
	for _, key := range keys {
		if row := c.decodeEntry(c.store.get(key)); row != nil && !yield(row.Point(), row.note) {
			return
		}
	}
}

// After returns the entries that follow a point, on the line or set aside, without their values.
func (c *Copy) After(p reference.Point) (next []*reference.Entry) {
	add := func(row *entryRow) {
		if row != nil && row.Before() == p && (next == nil || next[0].Point() != row.Point()) {
			next = append(next, row.Entry)
		}
	}
	add(c.entryRow(p.Index + 1))
	c.store.scan(numbered(c.prefix(rowAside), p.Index+1), numbered(c.prefix(rowAside), p.Index+2), func(_, b []byte) bool {
		add(c.decodeEntry(bytes.Clone(b)))
		return true
	})
	return next
}

// isBypassed reports whether entries that were set aside lead from below a point to above it, and not through it.
func (c *Copy) isBypassed(p reference.Point) (is bool) {
	c.store.scan(numbered(c.prefix(rowAside), p.Index+1), numbered(c.prefix(rowAside), p.Index+2), func(_, b []byte) bool {
		row := c.decodeEntry(b)
		is = row != nil && row.Before() != p
		return !is
	})
	return is
}

// moveAside files an entry under its hash. Its values stay in their slots.
func (c *Copy) moveAside(index uint64) {
	row := c.entryRow(index)
	if row == nil {
		return
	}
	key := c.asideKey(row.Point())
	c.store.disk.Set(key, row.append(nil))
	c.remove(rowEntry, index)
	c.cached.dropBelow(index + 1)

	g := garbage{index: index, keys: [][]byte{key}}
	g.addContents(row)
	c.discard(ofLedger, &g)
}

// Prepared is [Copy.Prepared].
func (b Bare) Prepared(proposal uint64) *reference.Txn { return b.Copy.Prepared(proposal) }
