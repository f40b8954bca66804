package store

import (
	"bytes"
	"encoding/binary"
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/storage/cache"
	"quayside.example/ledgerwatch/internal/storage/disk"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// A name is all that is needed to find a version's rows.
type name struct {
	reference.Link
	key  []byte
	slot uint64
}

// A versionRow is the salt of a version's value, and then the version. With the salt, whoever has kept
// an old value's data can show that it is the version's.
type versionRow []byte

func (row versionRow) encoded() []byte { return row[min(len(row), reference.SaltSize):] }

// A version is one that has not been stored yet.
type version struct {
	name
	salt     [reference.SaltSize]byte
	encoded  []byte
	replaces reference.Record
	highest  uint64 // of the revisions in its segment, up to its own. A transaction's may be lower than those before it
	isDelete bool

	isWritten          bool
	valueHint, rowHint disk.Hint
}

func (v *version) address() address { return address{v.slot, v.valueHint, v.rowHint} }

func (v *version) appendRow(b []byte) versionRow {
	return append(append(b, v.salt[:]...), v.encoded...)
}

// byRevision returns the key under which a version is filed from now on. If it ends in the hash, the version may still be under its place alone:
// the copy has run it before fetchedClock rose, or the row is of an older format.
func (c *Copy) byRevision(l reference.Link) []byte {
	c.store.key = appendFiling(c.store.key[:0], c.shard, l, c.fetchedClock)
	return c.store.key
}

func appendFiling(b []byte, shard charter.Shard, l reference.Link, fetchedClock uint64) []byte {
	if b = appendByRevision(b, shard, l); l.Revision > fetchedClock {
		return b
	}
	return append(b, l.Hash[:]...)
}

func appendByRevision(b []byte, shard charter.Shard, l reference.Link) []byte {
	b = binary.BigEndian.AppendUint32(append(slices.Grow(b, 24), rowByRevision), uint32(shard))
	return appendNumbers(numbered(b, l.Revision), l.Index, uint64(l.Position))
}

// byKey ends the key in a way that keeps the order of keys, even if one is a prefix of another.
func (c *Copy) byKey(key []byte, revision uint64) []byte {
	b := c.appendPrefix(c.store.key[:0], rowByKey)
	for _, x := range key {
		b = append(b, x)
		if x == 0 {
			b = append(b, 0xff)
		}
	}
	c.store.key = numbered(append(b, 0, 0), revision)
	return c.store.key
}

// filing returns the key and the slot of the row by revision that has a version, if any has. The slot may be 0, or another version's.
func (c *Copy) filing(l reference.Link) (key []byte, slot uint64) {
	key = c.byRevision(l)
	row := c.store.get(key)
	if row == nil && l.Revision <= c.fetchedClock {
		key = key[:len(key)-len(l.Hash)]
		row = c.store.get(key)
	}
	slot, _ = binary.Uvarint(row)
	return key, slot
}

// storedSlot returns the slot of a version that is on the disk. If it is not, that is 0 or another version's.
func (c *Copy) storedSlot(l reference.Link) uint64 {
	_, slot := c.filing(l)
	return slot
}

// verifiedSlot is storedSlot, but never returns another version's.
func (c *Copy) verifiedSlot(l reference.Link) uint64 {
	if slot := c.storedSlot(l); slot != 0 && reference.VersionHash(versionRow(c.get(rowVersion, slot)).encoded()) == l.Hash {
		return slot
	}
	return 0
}

// findSlots gives some versions' addresses the [Copy.storedSlot] where they have none.
func (c *Copy) findSlots(links []reference.Link, addresses []address) {
	var sought []soughtVersion
	for i, l := range links {
		if addresses[i].slot == 0 {
			sought = append(sought, soughtVersion{c.shard, l, c.fetchedClock})
		}
	}
	slots, err := findSlots(c.store.disk, sought)
	c.store.fail(err)
	for i := range addresses {
		if addresses[i].slot == 0 {
			addresses[i].slot, slots = slots[0], slots[1:]
		}
	}
}

// A soughtVersion has what another goroutine needs to look for it as [Copy.filing] does.
type soughtVersion struct {
	shard        charter.Shard
	link         reference.Link
	fetchedClock uint64
}

func findSlots(from disk.Reader, sought []soughtVersion) ([]uint64, error) {
	keys := make([][]byte, len(sought))
	for i, s := range sought {
		keys[i] = appendFiling(nil, s.shard, s.link, s.fetchedClock)
	}
	slots, err := readSlots(from, keys)
	var places [][]byte
	var absent []int
	for i, s := range sought {
		if slots[i] == 0 && s.link.Revision <= s.fetchedClock {
			places, absent = append(places, appendByRevision(nil, s.shard, s.link)), append(absent, i)
		}
	}
	if err != nil || absent == nil {
		return slots, err
	}
	more, err := readSlots(from, places)
	for i, slot := range more {
		slots[absent[i]] = slot
	}
	return slots, err
}

func readSlots(from disk.Reader, keys [][]byte) ([]uint64, error) {
	slots := make([]uint64, len(keys))
	rows, err := disk.GetRows(from, keys)
	for i, row := range rows {
		slots[i], _ = binary.Uvarint(row)
	}
	return slots, err
}

// slotOf is storedSlot, but also knows the versions that have not been stored yet.
func (c *Copy) slotOf(l reference.Link) uint64 {
	if v := c.newVersions[l.Hash]; v != nil {
		return v.slot
	}
	return c.storedSlot(l)
}

// version returns the version that a link names, or nil. The link may be anybody's word.
func (c *Copy) version(l reference.Link) (v *reference.Version, row versionRow, slot uint64) {
	if unstored := c.newVersions[l.Hash]; unstored != nil {
		row, slot = unstored.appendRow(nil), unstored.slot
	} else if slot = c.storedSlot(l); slot != 0 {
		row = c.get(rowVersion, slot)
	}
	v, err := l.Open(row.encoded())
	if err != nil {
		return nil, nil, 0
	}
	return v, row, slot
}

// SaltedHistory returns at most limit encoded versions of a key, from a link back, as far as they are kept, each after its value's salt.
// If the value had expired when the version was fetched, the salt is only its suppliers' word (salts.go).
func (c *Copy) SaltedHistory(key []byte, from reference.Link, limit int) (list [][]byte) {
	for len(list) < limit && from.Revision != 0 {
		v, row, _ := c.version(from)
		if v == nil || !bytes.Equal(v.Write.Key, key) {
			break
		}
		list, from = append(list, row), v.OfKey
	}
	return list
}

// History is [Copy.SaltedHistory] without the salts.
func (c *Copy) History(key []byte, from reference.Link, limit int) [][]byte {
	list := c.SaltedHistory(key, from, limit)
	for i, row := range list {
		list[i] = versionRow(row).encoded()
	}
	return list
}

type cachedValue struct {
	digest wire.Hash
	value  reference.Value
}

func (c *Copy) valueKey(r *reference.Record) cache.Key {
	return c.cacheKey(binary.LittleEndian.Uint64(r.Value[:]))
}

func (c *Copy) cacheValue(r *reference.Record, value reference.Value) {
	c.store.values.Put(c.valueKey(r), cachedValue{r.Value, value}, cap(value), 1)
}

// renewCached puts a put's value in the cache if the one that it replaces is there. A key that was read will be read again.
// The old value stays until the checkpoint, for the reads that are under way.
func (c *Copy) renewCached(change *reference.Change, e *reference.Entry) {
	if !change.Old.Exists() || c.store.values.Get(c.valueKey(&change.Old)) == nil {
		return
	}
	if r := &change.Record; r.Exists() && int(r.Position) < len(e.Values) && r.Holds(e.Values[r.Position]) {
		value := bytes.Clone(e.Values[r.Position]) // or it would keep its frame in memory
		c.cacheValue(r, value)
	}
}

// Value returns the value of a record, which the caller must not change. It is nil if the record has none. It
// may also be nil if the record has since been replaced or undone, or the copy deleted.
func (c *Copy) Value(r *reference.Record) reference.Value {
	if !r.Exists() {
		return nil
	}
	if cached := c.store.values.Get(c.valueKey(r)); cached != nil && cached.digest == r.Value {
		return cached.value
	}
	value := c.readValue(r)
	if value == nil {
		if c.isCurrent(r) {
			c.miss("a value")
		}
		return nil
	}
	c.cacheValue(r, value)
	return value
}

// isCurrent reports whether a record is the one that its key has now.
func (c *Copy) isCurrent(r *reference.Record) bool {
	v, _, _ := c.version(r.Link())
	records := c.Records()
	if v == nil || records == nil {
		return false
	}
	now, err := records.Lookup(v.Write.Key)
	return err == nil && now == *r
}
