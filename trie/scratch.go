package trie

import "quayside.example/ledgerwatch/wire"

// A Scratch is a State that carries one line of roots forward from a stored one, in memory, and is then
// thrown away. Only the newest root can be read, so it holds just the nodes that the store lacks.
type Scratch struct {
	// Stored has the nodes of the first root, as for [NewRecorder]. It may be replaced between calls.
	Stored Source

	added, read           map[wire.Hash]*Node
	addedBytes, readBytes int
}

// maxReadBytes bounds the stored nodes that a Scratch keeps at hand.
const maxReadBytes = 2 << 20

// Get returns a key's record.
func (s *Scratch) Get(root, key wire.Hash) (Record, error) {
	return Lookup(scratchEditor{s}, Ref{Hash: root}, key)
}

// Advance returns the root that results from changes, and gives up the one before.
func (s *Scratch) Advance(root wire.Hash, changes []Record) (wire.Hash, error) {
	ref, err := Apply(scratchEditor{s}, Ref{Hash: root}, changes)
	return ref.Hash, err
}

// Bytes returns about how much memory it holds.
func (s *Scratch) Bytes() int { return s.addedBytes + s.readBytes }

// Shrink frees the nodes that can be read again.
func (s *Scratch) Shrink() { s.read, s.readBytes = nil, 0 }

type scratchEditor struct{ *Scratch }

func (s scratchEditor) Load(ref Ref) (*Node, error) {
	if n := s.added[ref.Hash]; n != nil {
		return n, nil
	}
	if n := s.read[ref.Hash]; n != nil {
		return n, nil
	}
	n, err := s.Stored.Load(ref)
	if err != nil {
		return nil, err
	}
	if s.read == nil || s.readBytes > maxReadBytes {
		s.read, s.readBytes = map[wire.Hash]*Node{}, 0
	}
	s.read[ref.Hash], s.readBytes = n, s.readBytes+n.bytes()
	return n, nil
}

func (s scratchEditor) Add(hash wire.Hash, n *Node) uint64 {
	if s.added == nil {
		s.added = map[wire.Hash]*Node{}
	}
	s.Retire(Ref{Hash: hash})
	s.added[hash], s.addedBytes = n, s.addedBytes+n.bytes()
	return 0
}

func (s scratchEditor) Retire(ref Ref) {
	if n := s.added[ref.Hash]; n != nil {
		s.addedBytes -= n.bytes()
		delete(s.added, ref.Hash)
	}
}

func (scratchEditor) Displace(*Record) {}

// bytes is about the memory of a node in a map.
func (n *Node) bytes() int {
	const overhead, refBytes, recordBytes = 128, 48, 128
	if n.Children != nil {
		return overhead + Fanout*refBytes
	}
	return overhead + cap(n.Records)*recordBytes
}
