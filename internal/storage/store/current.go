package store

import (
	"cmp"
	"encoding/binary"
	"slices"
	"unsafe"

	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/storage/cache"
	"quayside.example/ledgerwatch/internal/storage/disk"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// A Current record is the one that a key has after [Copy.Ran], with no transaction pending on it.
type Current struct {
	key  wire.Hash // in the trie
	Hash wire.Hash // see [epoch.RecordHash]
	reference.Record

	slot  uint64 // and the hint of its value, if they are known
	value disk.Hint
}

// Current returns a key's record, which is valid until the Store is next used. It is nil if the key has a transaction pending, or [Copy.Records] is nil.
//
// A lookup in the machine follows a dozen pointers, each to memory that the processor has forgotten. So what it finds is cached, in one place.
// That holds for one machine only, which names every record that it changes or locks.
func (c *Copy) Current(key []byte) *Current {
	if !c.openMachine() {
		return nil
	}
	inTrie := reference.RecordKey(key)
	if cached := c.store.currents.Get(c.currentKey(inTrie)); cached != nil && cached.key == inTrie {
		c.store.sightings.note(&cached.History, cached.slot, cached.value)
		return cached
	}
	state, err := c.machine.KeyState(key)
	if err != nil || state.IsPending() {
		return nil
	}
	found, at := &c.store.current, c.addressOfValue(&state.Record)
	*found = Current{inTrie, epoch.RecordHash(&state.Record), state.Record, at.slot, at.value}
	c.store.currents.Put(c.currentKey(inTrie), *found, int(unsafe.Sizeof(*found))*3/2, 1) // a third of a table is vacant
	return found
}

// entryEdits are those of one entry that has been run.
type entryEdits struct {
	index uint64
	list  []reference.Edit
}

// noteEdits follows each entry. Direct reads learn what it has done only from its edits, so they agree with the trie in any state.
func (c *Copy) noteEdits(o *reference.Outcome) {
	for _, edit := range o.Edits {
		c.store.currents.Remove(c.currentKey(edit.Key))
	}
	c.pastEdits.note(o)
	if len(o.Edits) > 0 {
		c.open.edits = append(c.open.edits, entryEdits{o.Point.Index, o.Edits})
	}
}

// editsOf returns those of an entry, unless it has been stored.
func (c *Copy) editsOf(index uint64) []reference.Edit {
	s := &c.open
	if i := slices.IndexFunc(c.closed, func(s *segment) bool { return s.root.Index >= index }); i >= 0 {
		s = c.closed[i]
	}
	if i, found := slices.BinarySearchFunc(s.edits, index, func(e entryEdits, index uint64) int { return cmp.Compare(e.index, index) }); found {
		return s.edits[i].list
	}
	return nil
}

func (c *Copy) forgetAllCurrents() {
	c.store.lives++
	c.machineLife = c.store.lives
}

func (c *Copy) currentKey(inTrie wire.Hash) cache.Key {
	return cache.Key{Series: c.machineLife, Number: binary.LittleEndian.Uint64(inTrie[8:])}
}

// Before returns the point before the entry that wrote a record, and the key's record there, like [Copy.Current]. That is nil
// if the entry has been stored, the charter has changed since that point, or a transaction may have held a lock there.
func (c *Copy) Before(later *Current) (reference.Point, *Current) {
	if !c.openMachine() || c.machine.HasLocks() || later.Index <= max(c.plainFrom, c.stored.Index) {
		return reference.Point{}, nil
	}
	edits := c.editsOf(later.Index)
	i := slices.IndexFunc(edits, func(e reference.Edit) bool { return e.Key == later.key })
	if i < 0 {
		return reference.Point{}, nil
	}
	old, err := reference.ParseKeyState(edits[i].Before)
	at, isHere := c.PointAt(later.Index - 1)
	leadsBack := old.Index < later.Index // or a caller could step back for ever
	if err != nil || old.IsPending() || !isHere || !leadsBack {
		return reference.Point{}, nil
	}
	c.store.current = Current{key: later.key, Hash: epoch.RecordHash(&old.Record), Record: old.Record}
	return at, &c.store.current
}

// CheckpointOf returns the newest checkpoint at or before a point that has been run, and is not below the stored one.
func (c *Copy) CheckpointOf(p reference.Point) reference.Checkpoint {
	for _, s := range slices.Backward(c.closed) {
		if s.root.Index <= p.Index {
			return s.root.checkpoint()
		}
	}
	return c.stored.checkpoint()
}
