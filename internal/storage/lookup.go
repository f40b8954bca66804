package storage

import (
	"encoding/binary"

	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

// A lookup is a key on its way down a trie.
type lookup struct {
	key    wire.Hash
	next   trie.Ref
	depth  int
	last   uint64 // the place of the last node that it went through
	record trie.Record
}

// Every stored node has a place.
func (l *lookup) over() bool { return l.next.Place == 0 }

// step goes through the node at next. A store's own nodes were built by
// [trie.Apply] and are checked against their hashes, so their shape is sound.
func (l *lookup) step(n *trie.Node) {
	if l.last = l.next.Place; n.Children != nil {
		l.next = n.Children[trie.Nibble(&l.key, l.depth)]
		l.depth++
		return
	}
	l.next = trie.Ref{}
	// Keys are spread evenly, so what follows the path says about where this one would be.
	list, start := n.Records, binary.BigEndian.Uint64(l.key[:])
	i := int(start<<(4*l.depth)>>48) * len(list) >> 16
	for i > 0 && list[i].Key != l.key && binary.BigEndian.Uint64(list[i].Key[:]) >= start {
		i--
	}
	for ; i < len(list) && binary.BigEndian.Uint64(list[i].Key[:]) <= start; i++ {
		if list[i].Key == l.key {
			l.record = list[i]
			return
		}
	}
}
