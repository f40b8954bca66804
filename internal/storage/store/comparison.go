package store

import (
	"bytes"
	"errors"
	"slices"

	"quayside.example/ledgerwatch/internal/storage/triewalk"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/trie"
)

// A comparison finds where a fill's draft differs from its target. It goes through the trie in order of keys,
// and stops for records to come, so it holds little, and the draft's nodes are seldom written twice.
type comparison struct {
	subtrees []subtree    // that are still to be compared, in order
	records  []difference // that wait for their versions and values

	setsAside bool
	aside     []subtree // see portions.go
}

// A subtree is a part of the target.
type subtree struct {
	path trie.Path
	ref  trie.Ref
	node *trie.Node // nil until it has come. That of an empty subtree has no items
	// isNew says that the draft has nothing there.
	isNew bool
}

// A difference is a record of the target, which the draft lacks or has at an older version.
type difference struct {
	item      trie.Item
	link, old reference.Link
}

// maxRemovals bounds the items that one step removes from the draft. One node of the target may stand for any number.
const maxRemovals = 4 * maxWanted

func (m *comparison) isOver() bool { return len(m.subtrees) == 0 && len(m.records) == 0 }

func (m *comparison) nextRecords() []difference { return m.records[:min(len(m.records), maxWanted)] }

func (m *comparison) nextSubtrees() []subtree {
	if len(m.records) >= 2*maxWanted {
		return nil
	}
	return m.subtrees[:min(len(m.subtrees), maxWanted)]
}

// takeNodes takes the nodes that were asked for, and reports whether they all came.
func (m *comparison) takeNodes(p *pieces) (complete bool) {
	for i := range m.nextSubtrees() {
		s := &m.subtrees[i]
		if s.node != nil {
			continue
		}
		n, err := trie.Decode(bytes.Clone(p.other(s.ref.Hash)))
		if err != nil || n.Check(s.ref, s.path) != nil {
			return false
		}
		s.node = n
	}
	return true
}

// advance compares the first subtrees, as far as their nodes have come. It returns the changes to the
// draft that need nothing more, which must be made before the next call.
func (m *comparison) advance(src trie.Source, draft trie.Ref) (changes []trie.Item, err error) {
	var deeper []subtree
	done := 0
	for _, s := range m.nextSubtrees() {
		finished := s.node != nil && len(changes) < maxRemovals
		if finished && s.node.Children != nil {
			deeper, err = appendDifferingChildren(deeper, src, draft, s)
		} else if finished {
			changes, finished, err = m.compareLeaf(changes, src, draft, s)
		}
		if err != nil || !finished {
			break
		}
		done++
	}
	if m.setsAside {
		deeper = slices.DeleteFunc(deeper, m.setAside)
	}
	m.subtrees = slices.Replace(m.subtrees, 0, done, deeper...)
	return changes, err
}

// setAside reports whether it has done so.
func (m *comparison) setAside(s subtree) bool {
	isFit := s.isNew && s.node == nil && s.ref.Count <= portionItems
	if isFit {
		m.aside = append(m.aside, s)
	}
	return isFit
}

func appendDifferingChildren(list []subtree, src trie.Source, draft trie.Ref, s subtree) (_ []subtree, err error) {
	var own *trie.Node
	if !s.isNew {
		own, _, _, err = trie.Descend(src, draft, s.path)
	}
	for i, ref := range s.node.Children {
		isSame := own == nil && ref.IsEmpty() || own != nil && own.Children != nil && own.Children[i].Hash == ref.Hash
		if isSame {
			continue
		}
		child := subtree{path: s.path.Child(i), ref: ref}
		child.isNew = own == nil || own.Children != nil && own.Children[i].IsEmpty() ||
			own.Children == nil && !slices.ContainsFunc(own.Items, func(item trie.Item) bool { return child.path.Holds(&item.Key) })
		if ref.IsEmpty() {
			child.node = new(trie.Node)
		}
		list = append(list, child)
	}
	return list, err
}

// compareLeaf compares a leaf of the target with all that the draft has under its path. If there is too
// much to remove, it does only some of that, and has not finished.
func (m *comparison) compareLeaf(changes []trie.Item, src trie.Source, draft trie.Ref, s subtree) (_ []trie.Item, finished bool, err error) {
	var own [trie.LeafSize][]byte
	if s.isNew {
		draft = trie.Ref{}
	}
	_, err = triewalk.From(src, draft, s.path.Prefix, func(item *trie.Item) bool {
		if !s.path.Holds(&item.Key) {
			return false
		}
		if i, stays := slices.BinarySearchFunc(s.node.Items, *item, trie.Compare); stays {
			own[i] = item.Value
		} else {
			changes = append(changes, trie.Item{Key: item.Key})
		}
		return len(changes) < maxRemovals
	})
	if err != nil || len(changes) >= maxRemovals {
		return changes, false, err
	}
	for i, item := range s.node.Items {
		if bytes.Equal(own[i], item.Value) {
			continue
		}
		d := difference{item: item}
		if reference.IsRecordKey(item.Key) {
			record, errNew := reference.ParseRecord(item.Value)
			old, errOld := reference.ParseRecord(own[i])
			d.link, d.old, err = record.Link(), old.Link(), errors.Join(err, errNew, errOld)
		}
		if d.link == d.old { // it is no record, or only its lock differs
			changes = append(changes, item)
		} else {
			m.records = append(m.records, d)
		}
	}
	return changes, true, err
}
