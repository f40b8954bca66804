package trie

import (
	"bytes"
	"errors"

	"quayside.example/ledgerwatch/wire"
)

// An Editor takes what [Apply] makes, and hears what the new root no longer
// needs. Old nodes are never changed, and no node moves to another path.
type Editor interface {
	Source
	// Add takes a new node, which Load must then supply, and returns its place.
	Add(hash wire.Hash, n *Node) uint64
	// Retire names a node that the new root lacks. The same Apply may have added it.
	Retire(ref Ref)
	// Displace names an item that was overwritten or deleted.
	Displace(old *Item)
}

// Apply returns the root that results from changes, which are sorted by key and
// distinct. It loads the nodes on their paths and, where a branch shrinks to a
// leaf, that branch's children.
func Apply(e Editor, root Ref, changes []Item) (Ref, error) {
	if !ascending(changes) {
		return Ref{}, errors.New("changes to a trie must be sorted by key and distinct")
	}
	return apply(e, root, Path{}, changes)
}

// apply is Apply for the subtree at a path. It copies only the nodes that change.
func apply(e Editor, ref Ref, at Path, changes []Item) (Ref, error) {
	if len(changes) == 0 {
		return ref, nil
	}
	if ref.IsEmpty() {
		items, _ := merge(e, nil, changes)
		return build(e, at, items), nil
	}
	n, err := load(e, ref, at)
	if err != nil {
		return Ref{}, err
	}
	if n.Children == nil {
		items, changed := merge(e, n.Items, changes)
		if !changed {
			return ref, nil
		}
		e.Retire(ref)
		return build(e, at, items), nil
	}

	children, count := *n.Children, uint64(0)
	for i, part := range at.Split(changes) {
		if len(part) > 0 {
			if children[i], err = apply(e, children[i], at.Child(i), part); err != nil {
				return Ref{}, err
			}
		}
		count += children[i].Count
	}
	if children == *n.Children {
		return ref, nil
	}
	e.Retire(ref)
	if count > LeafSize {
		return add(e, &Node{Children: &children, Count: count}), nil
	}
	return collapse(e, at, &children)
}

// merge returns old with changes made, and whether that differs from old.
func merge(e Editor, old, changes []Item) (items []Item, changed bool) {
	items = make([]Item, 0, len(old)+len(changes))
	for _, c := range changes {
		for len(old) > 0 && bytes.Compare(old[0].Key[:], c.Key[:]) < 0 {
			items, old = append(items, old[0]), old[1:]
		}
		if len(old) > 0 && old[0].Key == c.Key {
			if bytes.Equal(old[0].Value, c.Value) {
				continue
			}
			e.Displace(&old[0])
			old, changed = old[1:], true
		}
		if len(c.Value) != 0 {
			items, changed = append(items, c), true
		}
	}
	return append(items, old...), changed
}

// build makes the subtree of sorted items. They are distinct, so at most 16
// are left by MaxDepth.
func build(e Editor, at Path, items []Item) Ref {
	if len(items) == 0 {
		return Ref{}
	}
	if len(items) <= LeafSize {
		return add(e, &Node{Items: items, Count: uint64(len(items))})
	}
	children := new([Fanout]Ref)
	for i, part := range at.Split(items) {
		// A copy, or one small leaf would keep all of items in memory.
		children[i] = build(e, at.Child(i), append([]Item(nil), part...))
	}
	return add(e, &Node{Children: children, Count: uint64(len(items))})
}

// collapse joins children that hold at most 16 items in all. Each is a leaf,
// since load compares counts and a branch has more.
func collapse(e Editor, at Path, children *[Fanout]Ref) (Ref, error) {
	var items []Item
	for i, child := range children {
		if child.IsEmpty() {
			continue
		}
		leaf, err := load(e, child, at.Child(i))
		if err != nil {
			return Ref{}, err
		}
		items = append(items, leaf.Items...)
		e.Retire(child)
	}
	return build(e, at, items), nil
}

func add(e Editor, n *Node) Ref {
	hash := n.Hash()
	return Ref{Hash: hash, Count: n.Count, Place: e.Add(hash, n)}
}
