package store

import (
	"slices"

	"quayside.example/ledgerwatch/internal/storage/disk"
	"quayside.example/ledgerwatch/trie"
)

// A loadedNode is one of some subtrees.
type loadedNode struct {
	*trie.Node           // nil if it is missing, or was not wanted
	ref        *trie.Ref // in its parent, or among the roots
	hint       disk.Hint // where it is, or 0
	parent     int       // its position in the list, or -1
}

// loadSubtrees reads whole subtrees, a level at a time, and caches nothing. Parents come before their children. Without leaves, it only finds where those are.
func (c *Copy) loadSubtrees(roots []trie.Ref, withLeaves bool) (list []loadedNode) {
	for i := range roots {
		list = append(list, loadedNode{ref: &roots[i], parent: -1})
	}
	for done := 0; done < len(list) && c.store.err == nil; {
		level := len(list)
		for c.loadLevel(list[done:], withLeaves); done < level; done++ {
			for i, n := 0, list[done].Node; n != nil && n.Children != nil && i < trie.Fanout; i++ {
				if !n.Children[i].IsEmpty() {
					list = append(list, loadedNode{ref: &n.Children[i], parent: done})
				}
			}
		}
	}
	return list
}

func (c *Copy) loadLevel(level []loadedNode, withLeaves bool) {
	var wanted, leaves []*loadedNode
	var keys, leafKeys []disk.BulkKey
	var hints []disk.Hint
	for i := range level {
		l := &level[i]
		if !withLeaves && l.ref.Count <= trie.LeafSize {
			leaves, leafKeys = append(leaves, l), append(leafKeys, c.bulk(rowNode, l.ref.Place))
		} else if l.Node, l.hint = c.nodeInMemory(l.ref.Place), disk.Hint(l.ref.Hint); l.Node == nil {
			wanted, keys, hints = append(wanted, l), append(keys, c.bulk(rowNode, l.ref.Place)), append(hints, l.hint)
		}
	}
	c.store.fail(disk.GetAllAt(c.store.disk, keys, hints, func(i int, row []byte) bool {
		l := wanted[i]
		if l.Node, l.hint = decodeNode(slices.Clone(row), l.ref.Hash), hints[i]; l.Node == nil {
			l.hint, c.store.hasMissed = 0, true
		}
		return true
	}))
	hints, err := disk.Locate(c.store.disk, leafKeys)
	for i, l := range leaves {
		l.hint = hints[i]
	}
	c.store.fail(err)
}
