package storage

import (
	"bytes"
	"sync"
	"sync/atomic"

	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

// When the data is far larger than memory, a key costs two or three reads of the
// device, one after the other, and the server has one goroutine. But it knows most
// keys a moment before it needs them. So it names them, and at the first miss all
// that are named are read at once. The owner waits meanwhile, so the readers need
// no locks and nothing that they find can be stale.
const (
	maxExpected = 1024
	maxReaders  = 32
)

// A coldDisk may be slow to read, and lets many goroutines Get while its owner
// does nothing. On any other Disk nothing is read ahead, and no goroutine starts.
type coldDisk interface {
	// cold reports whether reads have lately had to wait for the device.
	cold() bool
}

// An expectation is the part of a lookup that the caches cannot answer.
type expectation struct {
	state     *State
	lookup    lookup
	withValue bool

	nodes []placedNode
	value []byte
}

type placedNode struct {
	place uint64
	node  *trie.Node
}

// A lookup is a key on its way down a trie. It is over when next is empty.
type lookup struct {
	key    wire.Hash
	next   trie.Ref
	depth  int
	record trie.Record
}

// step goes through the node at next. A store's own nodes were built by
// [trie.Apply] and are checked against their hashes, so their shape is sound.
func (l *lookup) step(n *trie.Node) {
	if n.Children != nil {
		l.next = n.Children[trie.Nibble(&l.key, l.depth)]
		l.depth++
		return
	}
	// Keys are spread evenly, so the next nibble says about where this one would be.
	list := n.Records
	i := trie.Nibble(&l.key, l.depth) * len(list) / trie.Fanout
	for i > 0 && bytes.Compare(list[i].Key[:], l.key[:]) > 0 {
		i--
	}
	for i+1 < len(list) && bytes.Compare(list[i].Key[:], l.key[:]) < 0 {
		i++
	}
	if l.next = (trie.Ref{}); list[i].Key == l.key {
		l.record = list[i]
	}
}

func (s *Store) isCold() bool { return s.cold != nil && s.cold.cold() }

// Expect says that a key's record will soon be read, and perhaps its value. It
// changes no result, and costs nothing while the data is in memory.
func (s *State) Expect(key []byte, withValue bool) {
	if s.store.isCold() {
		s.expect(s.latest.Ref, wire.Sum(key), withValue)
	}
}

func (s *State) expect(root trie.Ref, key wire.Hash, withValue bool) {
	l := lookup{key: key, next: root}
	for !l.next.IsEmpty() {
		n := s.inMemory(l.next.Place)
		if n == nil {
			break
		}
		l.step(n)
	}
	if l.next.IsEmpty() {
		if _, cached := s.store.values.get(s.slot(l.record.Revision)); cached || !withValue || l.record.Revision == 0 {
			return
		}
	}
	if len(s.store.expected) == maxExpected {
		s.store.readExpected()
	}
	s.store.expected = append(s.store.expected, expectation{state: s, lookup: l, withValue: withValue})
}

// readExpected fills the caches, and reports whether there was anything to read.
func (s *Store) readExpected() bool {
	list := s.expected
	if len(list) == 0 {
		return false
	}
	var taken atomic.Int32
	work := func() {
		for i := taken.Add(1); int(i) <= len(list); i = taken.Add(1) {
			list[i-1].read()
		}
	}
	var readers sync.WaitGroup
	for range min(len(list), maxReaders) - 1 {
		readers.Go(work)
	}
	work()
	readers.Wait()
	for i := range list {
		e := &list[i]
		for _, n := range e.nodes {
			s.cacheNode(n.place, n.node)
		}
		if e.value != nil {
			s.values.put(e.state.slot(e.lookup.record.Revision), e.value, len(e.value))
		}
	}
	clear(list)
	s.expected = list[:0]
	return true
}

// read gives up at an error, which whoever needs the node will meet again.
func (e *expectation) read() {
	s, l := e.state, &e.lookup
	for !l.next.IsEmpty() {
		n, err := readNode(s.disk, l.next)
		if err != nil {
			return
		}
		e.nodes = append(e.nodes, placedNode{l.next.Place, n})
		l.step(n)
	}
	if revision := l.record.Revision; e.withValue && revision > 0 && revision <= s.high {
		e.value, _ = s.disk.Get(slotKey(s.shard, revision))
	}
}
