package store

import (
	"unsafe"

	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

func appendRef(b []byte, ref trie.Ref) []byte {
	return appendNumbers(append(b, ref.Hash[:]...), ref.Count, ref.Place)
}

func readRef(r *wire.Reader) trie.Ref {
	return trie.Ref{Hash: r.Hash(), Count: r.Uint(), Place: r.Uint()}
}

// A source loads a copy's nodes by their places.
type source struct{ *Copy }

// Load checks what it reads against its hash. A server that answered from a damaged node would sign
// what the reference does not give, and be proven guilty.
func (s source) Load(ref trie.Ref) (*trie.Node, error) {
	if n := s.store.nodes.Get(s.cacheKey(ref.Place)); n != nil {
		return *n, nil
	}
	if n := s.newNodes[ref.Place]; n != nil {
		return n, nil
	}
	n, row := new(trie.Node), s.get(rowNode, ref.Place)
	sound := s.decode("a node of the trie", row, func(r *wire.Reader) {
		n.Read(r)
		if wire.Sum(row[:len(row)-len(r.Rest())]) != ref.Hash {
			r.Fail("a node with the wrong hash")
		}
		for i := 0; n.Children != nil && i < trie.Fanout; i++ {
			if !n.Children[i].IsEmpty() {
				n.Children[i].Place = r.Uint()
			}
		}
	})
	if !sound {
		return nil, s.store.err
	}
	s.cacheNode(ref.Place, n)
	return n, nil
}

func (c *Copy) writeNode(place uint64, n *trie.Node) {
	row := n.Append(c.store.row[:0])
	for i := 0; n.Children != nil && i < trie.Fanout; i++ {
		if !n.Children[i].IsEmpty() {
			row = wire.AppendUint(row, n.Children[i].Place)
		}
	}
	c.store.row = row
	c.set(rowNode, place, row)
	c.cacheNode(place, n)
}

// cacheNode prefers branches, each of which serves many keys.
func (c *Copy) cacheNode(place uint64, n *trie.Node) {
	size, worth := int(unsafe.Sizeof(*n))+cap(n.Items)*int(unsafe.Sizeof(trie.Item{})), uint8(1)
	for i := range n.Items {
		size += len(wire.Hash{}) + len(n.Items[i].Value) // the values keep their row in memory
	}
	if n.Children != nil {
		size, worth = size+int(unsafe.Sizeof(*n.Children)), 3
	}
	c.store.nodes.Put(c.cacheKey(place), n, size, worth)
}
