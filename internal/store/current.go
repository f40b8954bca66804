package store

import (
	"encoding/binary"
	"slices"
	"unsafe"

	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/cache"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// A Current record is the one that a key has after [Copy.Ran], with no transaction pending on it.
type Current struct {
	key  wire.Hash // in the trie
	Hash wire.Hash // see [epoch.RecordHash]
	reference.Record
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
		return cached
	}
	state, err := c.machine.KeyState(key)
	if err != nil || state.IsPending() {
		return nil
	}
	found := &c.store.current
	*found = Current{inTrie, epoch.RecordHash(&state.Record), state.Record}
	c.store.currents.Put(c.currentKey(inTrie), *found, int(unsafe.Sizeof(*found))*3/2, 1) // a third of a table is vacant
	return found
}

// forgetCurrents takes out of the cache each record that an entry may have changed or locked.
func (c *Copy) forgetCurrents(e *reference.Entry, o *reference.Outcome) {
	forget := func(key []byte) { c.store.currents.Remove(c.currentKey(reference.RecordKey(key))) }
	for i := range o.Changes {
		forget(o.Changes[i].Key)
	}
	for _, p := range o.Prepared {
		for _, need := range e.Requests[p.Position].Step.Txn.Needs(c.store.checker.Charter(), c.shard) {
			forget(need.Key)
		}
	}
	if o.IsUnsound {
		c.forgetAllCurrents()
	}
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
	old := &later.Record
	for old.Index == later.Index {
		v := c.newVersions[old.History]
		if v == nil || reference.RecordKey(v.key) != later.key { // the record is from a false state root
			return reference.Point{}, nil
		}
		old = &v.replaces
	}
	at, isHere := c.PointAt(later.Index - 1)
	if !isHere {
		return at, nil
	}
	c.store.current = Current{later.key, epoch.RecordHash(old), *old}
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
