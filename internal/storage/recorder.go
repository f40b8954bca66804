package storage

import (
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/trie"
)

// Recorder returns a [trie.State] over a shard's kept roots, and the roots that
// it advances to itself, which records the proof nodes that its calls need. It
// touches only v, so with a View it can run on any one goroutine.
func Recorder(v Reader, shard charter.Shard) *trie.Recorder {
	return trie.NewRecorder(keptNodes{v, shard})
}

// Nodes returns the nodes of a shard's kept roots. It too touches only v.
func Nodes(v Reader, shard charter.Shard) trie.Source { return keptNodes{v, shard} }

// keptNodes reads a shard's nodes without a Store. A Ref without a place is a
// root, and is found by its hash.
type keptNodes struct {
	r     Reader
	shard charter.Shard
}

func (k keptNodes) Load(ref trie.Ref) (*trie.Node, error) {
	if ref.Place == 0 {
		root, err := findRoot(k.r, k.shard, ref.Hash)
		if err != nil {
			return nil, err
		}
		ref = root.Ref
	}
	return readNode(k.r, ref)
}
