// Package triewalk visits a trie's items in order. No verdict needs that, so it is not in package trie, which an auditor must trust.
package triewalk

import (
	"bytes"

	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

// From visits the items at or after a key, in order, until each returns false. It loads only the
// nodes on the way to those, parents first, and reports whether it came to the end.
func From(src trie.Source, root trie.Ref, from wire.Hash, each func(*trie.Item) bool) (ended bool, err error) {
	return walk(src, root, trie.Path{}, &from, each)
}

func walk(src trie.Source, ref trie.Ref, at trie.Path, from *wire.Hash, each func(*trie.Item) bool) (ended bool, err error) {
	if ref.IsEmpty() {
		return true, nil
	}
	n, err := src.Load(ref)
	if err == nil {
		err = n.Check(ref, at)
	}
	if err != nil {
		return false, err
	}
	for i := range n.Items {
		if c := &n.Items[i]; bytes.Compare(c.Key[:], from[:]) >= 0 && !each(c) {
			return false, nil
		}
	}
	if n.Children == nil {
		return true, nil
	}
	first := 0
	if at.Holds(from) {
		first = trie.Nibble(from, at.Depth)
	}
	for i := first; i < trie.Fanout; i++ {
		if ended, err = walk(src, n.Children[i], at.Child(i), from, each); !ended {
			return false, err
		}
	}
	return true, nil
}
