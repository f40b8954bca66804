package store

import (
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/storage/disk"
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

// A search goes down a trie like [trie.Descend], but can stop before any node. So many can share their waits for the disk.
type search struct {
	shard charter.Shard
	to    trie.Path
	next  trie.Ref   // empty once it is over
	depth int        // of next
	last  *trie.Node // that it has passed
	read  []placedNode
	stale staleHints
}

type placedNode struct {
	place uint64
	node  *trie.Node
}

func (s *search) isOver() bool { return s.next.IsEmpty() }

// pass goes beyond the next node.
func (s *search) pass(n *trie.Node) {
	if s.next = (trie.Ref{}); n.Children != nil && s.depth < s.to.Depth {
		s.next = n.Children[trie.Nibble(&s.to.Prefix, s.depth)]
	}
	s.last, s.depth = n, s.depth+1
}

// item returns the item under its key, which is empty unless it has come to one.
func (s *search) item() *trie.Item {
	if s.last != nil {
		if i, found := slices.BinarySearchFunc(s.last.Items, trie.Item{Key: s.to.Prefix}, trie.Compare); found {
			return &s.last.Items[i]
		}
	}
	return new(trie.Item)
}

// searchInMemory follows a key under the newest checkpoint, as far as that needs no disk.
func (c *Copy) searchInMemory(key wire.Hash) search {
	s := search{shard: c.shard, to: trie.Path{Prefix: key, Depth: trie.MaxDepth}, next: c.newestRoot().ref}
	for !s.isOver() {
		n := c.nodeInMemory(s.next.Place)
		if n == nil {
			break
		}
		s.pass(n)
	}
	return s
}

// searchAll takes searches to their ends, a level at a time. One ends early at a node that is missing or wrong.
// Of those that come to the same node, only one lists it as read.
func searchAll(from disk.Reader, searches []*search) {
	for searches = slices.Clone(searches); ; {
		if searches = slices.DeleteFunc(searches, (*search).isOver); len(searches) == 0 {
			return
		}
		var keys []disk.BulkKey
		var hints []disk.Hint
		var starts []int // of the runs of searches that need the same node
		for i, s := range searches {
			if i == 0 || s.next != searches[i-1].next || s.shard != searches[i-1].shard {
				keys, starts = append(keys, disk.BulkOf(rowNode, uint32(s.shard), s.next.Place)), append(starts, i)
				hints = append(hints, disk.Hint(s.next.Hint))
			}
		}
		starts = append(starts, len(searches))
		err := disk.GetAllAt(from, keys, hints, func(i int, row []byte) bool {
			run := searches[starts[i]:starts[i+1]]
			if hints[i] != disk.Hint(run[0].next.Hint) {
				run[0].stale.nodes++
			}
			n := decodeNode(slices.Clone(row), run[0].next.Hash)
			if n != nil {
				run[0].read = append(run[0].read, placedNode{run[0].next.Place, n})
			} else {
				n = new(trie.Node)
			}
			for _, s := range run {
				s.pass(n)
			}
			return true
		})
		if err != nil { // which the disk keeps
			return
		}
	}
}

// loadAll caches the nodes on the way of some searches.
func (c *Copy) loadAll(searches []*search) {
	searchAll(c.store.disk, searches)
	for _, s := range searches {
		c.cachePath(s, true)
	}
}

func (c *Copy) cachePath(s *search, isDear bool) {
	c.stale = staleHints{c.stale.nodes + s.stale.nodes, c.stale.records + s.stale.records}
	for _, p := range s.read {
		c.cacheNode(p.place, p.node, isDear)
		c.store.nodes.Expect(c.cacheKey(p.place))
	}
}
