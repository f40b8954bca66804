package trie

import (
	"quayside.example/ledgerwatch/wire"
)

// A Source supplies nodes. It answers for their hashes; this package checks
// that each stands where it may.
type Source interface {
	// Load returns the node of a subtree that is not empty.
	Load(ref Ref) (*Node, error)
}

func load(src Source, ref Ref, at Path) (*Node, error) {
	n, err := src.Load(ref)
	if err != nil {
		return nil, err
	}
	return n, n.Check(ref, at)
}

// Descend follows a path from the root. It returns the node at its end or the
// leaf that it meets before that, with that node's Ref and depth. The node is
// nil if the path leads into an empty subtree.
func Descend(src Source, ref Ref, to Path) (*Node, Ref, int, error) {
	at := Path{Prefix: to.Prefix}
	for ; !ref.IsEmpty(); at.Depth++ { // Check ends this at MaxDepth
		n, err := load(src, ref, at)
		if err != nil {
			return nil, Ref{}, 0, err
		}
		if n.Children == nil || at.Depth == to.Depth {
			return n, ref, at.Depth, nil
		}
		ref = n.Children[Nibble(&to.Prefix, at.Depth)]
	}
	return nil, Ref{}, at.Depth, nil
}

// Found is what a lookup finds. It depends only on the root and the key.
type Found struct {
	Value []byte // nil if the key is absent
	Cost  int    // at least the bytes of the nodes that prove it
}

// Lookup finds a key's value.
func Lookup(src Source, root Ref, key wire.Hash) (Found, error) {
	found, _, err := LookupItem(src, root, key)
	return found, err
}

// LookupItem is Lookup, and also returns the item, or nil.
func LookupItem(src Source, root Ref, key wire.Hash) (Found, *Item, error) {
	leaf, _, depth, err := Descend(src, root, Path{Prefix: key, Depth: MaxDepth})
	found := Found{Cost: depth * maxBranchSize}
	if leaf == nil {
		return found, nil, err
	}
	found.Cost += leaf.sizeBound()
	for i := range leaf.Items {
		if leaf.Items[i].Key == key {
			found.Value = leaf.Items[i].Value
			return found, &leaf.Items[i], nil
		}
	}
	return found, nil, nil
}
