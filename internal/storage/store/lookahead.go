package store

import (
	"slices"

	"quayside.example/ledgerwatch/internal/storage/prefetch"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

// With fewer than fewestDescents, looking ahead costs as much as it saves.
const fewestDescents = 4

// A descent is the way to one key's record.
type descent struct {
	key   wire.Hash
	place uint64     // of the next node, or 0 at the end
	node  *trie.Node // once that is found
}

// lookAhead brings the records that some requests are about to need into the processor's cache. Each is ten pointers from the copy,
// so it follows all together, one pointer at a time. It reads nothing from the disk.
func (c *Copy) lookAhead(requests []reference.Request) {
	if len(requests) < fewestDescents {
		return
	}
	var room [reference.MaxRequests]descent
	all := room[:0]
	for i := range requests {
		if q := &requests[i]; q.Step == nil {
			all = append(all, descent{key: reference.RecordKey(q.Key), place: c.newestRoot().ref.Place})
		}
	}
	for depth := 0; len(all) > 0 && depth < trie.MaxDepth; depth++ {
		for i := range all {
			all[i].node = c.nodeInMemory(all[i].place)
			prefetch.Of(all[i].node)
		}
		for i := range all {
			all[i].open(depth)
		}
		for i := range all {
			if all[i].pass(depth); all[i].place != 0 {
				c.store.nodes.Prefetch(c.cacheKey(all[i].place))
			}
		}
		all = slices.DeleteFunc(all, func(d descent) bool { return d.place == 0 })
	}
}

// open prefetches what pass will read.
func (d *descent) open(depth int) {
	switch {
	case d.node == nil:
	case d.node.Children == nil:
		prefetch.Start(d.node.Items)
	default:
		prefetch.Of(&d.node.Children[trie.Nibble(&d.key, depth)])
	}
}

// pass goes on to the next place, or prefetches the record.
func (d *descent) pass(depth int) {
	switch d.place = 0; {
	case d.node == nil:
	case d.node.Children == nil:
		for i := range d.node.Items {
			if item := &d.node.Items[i]; item.Key == d.key {
				prefetch.Start(item.Value)
			}
		}
	default:
		d.place = d.node.Children[trie.Nibble(&d.key, depth)].Place
	}
}
