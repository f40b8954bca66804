package store

import (
	"unsafe"

	"quayside.example/ledgerwatch/internal/storage/disk"
	"quayside.example/ledgerwatch/reference"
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
	if n := s.nodeInMemory(ref.Place); n != nil {
		return n, nil
	}
	n := decodeNode(s.getAt(rowNode, ref.Place, disk.Hint(ref.Hint)), ref.Hash)
	if n == nil && ref.Hint != 0 {
		n = decodeNode(s.get(rowNode, ref.Place), ref.Hash)
	}
	if n == nil {
		s.damaged("a node of the trie")
		return nil, s.store.err
	}
	s.cacheNode(ref.Place, n, false)
	return n, nil
}

func (c *Copy) nodeInMemory(place uint64) *trie.Node {
	if n := c.store.nodes.Get(c.cacheKey(place)); n != nil {
		return *n
	}
	return c.newNodes[place]
}

// decodeNode returns the node in a row, whose memory it shares, or nil unless that is sound and has the hash.
func decodeNode(row []byte, hash wire.Hash) *trie.Node {
	n, r := new(trie.Node), wire.NewReader(row)
	if n.Read(r); wire.Sum(row[:len(row)-len(r.Rest())]) != hash {
		return nil
	}
	for i := 0; n.Children != nil && i < trie.Fanout; i++ {
		if !n.Children[i].IsEmpty() {
			n.Children[i].Place = r.Uint()
		}
	}
	if len(r.Rest()) > 0 {
		readHints(r, n)
	}
	if r.Done() != nil {
		return nil
	}
	return n
}

func readHints(r *wire.Reader, n *trie.Node) {
	for i := 0; n.Children != nil && i < trie.Fanout; i++ {
		if !n.Children[i].IsEmpty() {
			n.Children[i].Hint = r.Uint()
		}
	}
	for i := range n.Items {
		if notes := &n.Items[i].Notes; reference.IsRecordKey(n.Items[i].Key) {
			readNumbers(r, &notes[0], &notes[1], &notes[2])
		}
	}
}

func appendHints(b []byte, n *trie.Node) []byte {
	for i := 0; n.Children != nil && i < trie.Fanout; i++ {
		if !n.Children[i].IsEmpty() {
			b = wire.AppendUint(b, n.Children[i].Hint)
		}
	}
	for i := range n.Items {
		if reference.IsRecordKey(n.Items[i].Key) {
			b = appendNumbers(b, n.Items[i].Notes[:]...)
		}
	}
	return b
}

func (c *Copy) writeNode(place uint64, n *trie.Node, life disk.Life) disk.Hint {
	row := n.Append(c.store.row[:0])
	for i := 0; n.Children != nil && i < trie.Fanout; i++ {
		if !n.Children[i].IsEmpty() {
			row = wire.AppendUint(row, n.Children[i].Place)
		}
	}
	if !c.store.hasEarlierFormat {
		row = appendHints(row, n)
	}
	c.store.row = row
	return c.put(rowNode, place, row, life)
}

// cacheNode prefers branches, each of which serves many keys, and leaves that are dear because the next checkpoint will need them.
func (c *Copy) cacheNode(place uint64, n *trie.Node, isDear bool) {
	size, worth := int(unsafe.Sizeof(*n))+cap(n.Items)*int(unsafe.Sizeof(trie.Item{})), uint8(1)
	for i := range n.Items {
		size += len(wire.Hash{}) + len(n.Items[i].Value) + int(unsafe.Sizeof(n.Items[i].Notes)) // the values keep their row in memory
	}
	if n.Children != nil {
		size, worth = size+int(unsafe.Sizeof(*n.Children)), 3
		if n.Count > trie.Fanout*trie.LeafSize { // it has branches below it, which would otherwise crowd it out
			worth = 24
		}
	} else if isDear {
		worth = 2
	}
	c.store.nodes.Put(c.cacheKey(place), n, size, worth)
}
