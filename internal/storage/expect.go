package storage

import (
	"sync/atomic"

	"quayside.example/ledgerwatch/internal/cache"
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

// When the data is far larger than memory, a key costs two or three reads of the
// device, one after the other, and the server has one goroutine. But it knows most
// keys a moment before it needs them. So it names them, and other goroutines read
// what the caches lack while it goes on. It waits only for the key that it has come to.
//
// Those goroutines may see an older disk. That does no harm: a place never holds
// another node, and a value is taken only if it has the digest that a kept root's
// record gives, and its slot has not been written since it was asked for.
const maxExpected = 2048

// maxFetched bounds the bytes of the values that have been read ahead and are not yet taken in. A record does not give its
// value's size, so one that does not fit is dropped when it has been read. The operating system then has it in its cache.
const maxFetched = 8 << 20

// A coldDisk may be slow to read, and runs errands. On any other Disk nothing is
// read ahead, and no goroutine starts.
type coldDisk interface {
	// cold reports whether many lookups have lately had to read it. It is asked once for each.
	Cold() bool
	Send(errand)
}

// readAhead is what a Store has asked for and not yet taken in.
type readAhead struct {
	disk   coldDisk // nil unless the Disk is one
	keys   map[wire.Hash]*expectation
	values map[cache.Key]*expectation
	out    int // errands
	back   chan *expectation

	fetched atomic.Int64 // see maxFetched
}

// An expectation is the part of a lookup that the caches cannot answer or, if the
// lookup is over when it is sent, the value. It is an errand.
type expectation struct {
	state     *State
	life      uint64 // the state's, when the lookup began
	root      trie.Ref
	lookup    lookup
	withValue bool
	slot      cache.Key // zero unless it is for the value
	row       bulkKey   // of the value. The state may turn to another volume meanwhile
	back      chan<- *expectation

	nodes []placedNode
	value []byte
}

type placedNode struct {
	place uint64
	node  *trie.Node
}

// prepareErrand makes room for an errand if reading ahead pays, and reports whether it does.
func (s *Store) prepareErrand() bool {
	a := &s.ahead
	if a.disk == nil || !a.disk.Cold() {
		return false
	}
	s.makeRoomForErrand()
	return true
}

func (s *Store) makeRoomForErrand() {
	a := &s.ahead
	if a.back == nil {
		a.keys, a.values, a.back = map[wire.Hash]*expectation{}, map[cache.Key]*expectation{}, make(chan *expectation, maxExpected)
	}
	for len(a.back) > 0 || a.out == maxExpected {
		s.takeIn()
	}
}

// ExpectValue says that the value of a key whose record was just read will soon be read too. Unlike Expect it reads
// ahead even from the operating system's cache, which pays only if many are asked for together.
func (s *State) ExpectValue(key []byte) {
	if s.store.ahead.disk == nil {
		return
	}
	s.store.makeRoomForErrand()
	if k := s.known(new(wire.Sum(key))); k != nil {
		s.expectValue(k.Record)
	}
}

// Expect says that a key's record will soon be read, and perhaps its value. It
// changes no result, and costs nothing while the data is in memory.
func (s *State) Expect(key []byte, withValue bool) {
	if !s.store.prepareErrand() {
		return
	}
	digest := wire.Sum(key)
	if k := s.known(&digest); k == nil {
		s.expect(s.latest.Ref, digest, withValue)
	} else if withValue {
		s.expectValue(k.Record)
	}
}

// MayExpect reports whether keys that may never be needed can be named to Expect. Otherwise that might wait
// for the device, and so could whoever names a key that is needed.
func (s *State) MayExpect() bool {
	a := &s.store.ahead
	for len(a.back) > 0 {
		s.store.takeIn()
	}
	return a.out < maxExpected/2
}

// ExpectChange is Expect for a key that is being written. The next root needs its
// nodes, even if its record is known.
func (s *State) ExpectChange(key []byte) {
	if s.store.prepareErrand() {
		s.expect(s.latest.Ref, wire.Sum(key), false)
	}
}

// readPaths brings the nodes that changes will need into the cache, all at once.
func (s *State) readPaths(root trie.Ref, changes []trie.Record) {
	for i := 0; i < len(changes) && s.store.prepareErrand(); i++ {
		s.expect(root, changes[i].Key, false)
	}
	for i := range changes {
		s.store.awaitKey(&changes[i].Key)
	}
}

func (s *State) expect(root trie.Ref, key wire.Hash, withValue bool) {
	a := &s.store.ahead
	if e := a.keys[key]; e != nil {
		e.withValue = e.withValue || withValue && e.root == root
		return
	}
	if l := (lookup{key: key, next: root}); !s.walk(&l) {
		a.keys[key] = &expectation{state: s, life: s.life, root: root, lookup: l, withValue: withValue, back: a.back}
		a.Send(a.keys[key])
	} else {
		s.found(root, &l, withValue)
	}
}

// found keeps the answer of a lookup from root, since its leaf may not stay long.
func (s *State) found(root trie.Ref, l *lookup, withValue bool) {
	if root == s.latest.Ref && s.known(&l.key) == nil {
		s.remember(l)
	}
	if withValue {
		s.expectValue(l.record)
	}
}

func (s *State) expectValue(c trie.Record) {
	a, slot := &s.store.ahead, s.slot(c.Revision)
	if stored := c.Exists() && c.Revision <= s.latest.index; stored && s.store.values.Get(slot) == nil && a.values[slot] == nil {
		a.values[slot] = &expectation{state: s, lookup: lookup{record: c}, slot: slot, row: bulkOf(rowValue, s.volume, slot.Number), back: a.back}
		a.Send(a.values[slot])
	}
}

func (a *readAhead) Send(e *expectation) {
	a.out++
	a.disk.Send(e)
}

// awaitKey waits until an expected key's nodes have been read, and its value is on its way.
func (s *Store) awaitKey(key *wire.Hash) {
	for len(s.ahead.keys) > 0 && s.ahead.keys[*key] != nil {
		s.takeIn()
	}
}

func (s *Store) awaitValue(slot cache.Key) {
	for len(s.ahead.values) > 0 && s.ahead.values[slot] != nil {
		s.takeIn()
	}
}

func (s *Store) forgetValue(slot cache.Key) {
	s.values.Remove(slot)
	delete(s.ahead.values, slot)
}

// takeIn waits for an errand, and caches what it has brought.
func (s *Store) takeIn() {
	a := &s.ahead
	e := <-a.back
	if a.out--; e.isForValue() {
		a.fetched.Add(-int64(len(e.value)))
		if a.values[e.slot] == e {
			if delete(a.values, e.slot); e.value != nil {
				s.values.Put(e.slot, e.value, len(e.value), 1)
			}
		}
		return
	}
	delete(a.keys, e.lookup.key)
	for _, n := range e.nodes {
		if s.nodes.Get(cache.Key{Number: n.place}) == nil {
			s.cacheNode(n.place, n.node)
		}
	}
	if e.lookup.over() && e.life == e.state.life {
		e.state.found(e.root, &e.lookup, e.withValue)
	}
}

func (e *expectation) isForValue() bool { return e.slot != cache.Key{} }

func (e *expectation) Wants() bulkKey {
	if e.isForValue() {
		return e.row
	}
	return bulkOf(rowNode, 0, e.lookup.next.Place)
}

// take gives up at an error, which whoever needs the node will meet again.
func (e *expectation) Take(row []byte) (more bool) {
	if l := &e.lookup; e.isForValue() {
		e.keep(row)
	} else if n, err := decodeNode(row, l.next); err == nil {
		e.nodes = append(e.nodes, placedNode{l.next.Place, n})
		if l.step(n); !l.over() {
			return true
		}
	}
	e.back <- e
	return false
}

// keep takes a row as the value if there is room for it, and it has the record's digest.
func (e *expectation) keep(row []byte) {
	fetched, size := &e.state.store.ahead.fetched, int64(len(row))
	if fetched.Add(size) <= maxFetched && row != nil && wire.Sum(row) == e.lookup.record.Value {
		e.value = owned(row)
	} else {
		fetched.Add(-size)
	}
}
