package store

import (
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/storage/disk"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

// A copy renews its hints by going once through its stored trie, and writing each node again whose hints are stale or missing. A node keeps its place and its
// hash, so the copy is sound after any step. This also converts a copy of the earlier format, which has no hints at all.
//
// It begins once readers have met so many stale hints that it pays. A row says how far it has got, so it goes on after a restart.

// staleHints counts those that readers have met since the last step of a renewal. Each node that is stored takes one off the first count,
// since writes give fresh hints too. So no renewal runs beside a bulk insert.
type staleHints struct{ nodes, records uint64 }

// A renewalPass is that row: from[32] withRecords.
type renewalPass struct {
	from wire.Hash
	// Without its records a pass reads and writes only branches, and takes a tenth of the time.
	withRecords bool
}

const (
	// A step passes at most recordsAtOnce items, or without its records eight times as many.
	recordsAtOnce = 1024
	// A pass is due after leastStale stale hints of one kind, and one more for every so many items of the trie.
	leastStale, itemsPerNode, itemsPerRecord = 1024, 128, 16
)

// A Renewal is one step. Its reading is left to another goroutine.
type Renewal struct {
	copy        *Copy // which only the owner may touch
	life, index uint64
	shadow      *Shadow
	renewalPass

	above       []placedNode // the branches above the roots, children first
	roots       []trie.Ref
	items, most uint64
	next        *renewalPass // nil if this is the last step

	loaded  []loadedNode
	changed []bool
}

func (c *Copy) loadRenewal() {
	if row := c.store.get(c.prefix(rowRenewal)); row != nil {
		c.decode("the renewal of hints", row, func(r *wire.Reader) { c.renewal = &renewalPass{r.Hash(), r.Bool()} })
	}
}

// setRenewal takes nil once the pass is over.
func (c *Copy) setRenewal(p *renewalPass) {
	if c.stale.nodes = 0; p == nil {
		c.store.disk.Delete(c.prefix(rowRenewal))
		c.isViewed = false
	} else {
		c.store.disk.Set(c.prefix(rowRenewal), wire.AppendBool(p.from[:], p.withRecords))
	}
	if c.renewal != nil && c.renewal.withRecords {
		c.stale.records = 0
	}
	c.renewal = p
}

func (c *Copy) hasStaleRecords() bool {
	return c.stale.records >= leastStale+c.stored.ref.Count/itemsPerRecord
}

func (c *Copy) needsRenewal() bool {
	isDue := c.renewal != nil || c.hasStaleRecords() || c.stale.nodes >= leastStale+c.stored.ref.Count/itemsPerNode
	return isDue && c.fill == nil && !c.diverged && !c.stored.ref.IsEmpty()
}

// Renewing returns how many copies have hints to renew.
func (s *Store) Renewing() (copies int) {
	for _, c := range s.copies {
		if c.needsRenewal() {
			copies++
		}
	}
	return copies
}

// BeginRenewal returns the next step, or nil if none is needed or the last has not ended. Call it each 50 ms.
func (s *Store) BeginRenewal() *Renewal {
	if s.isRenewing || s.hasEarlierFormat || s.err != nil {
		return nil
	}
	c := s.nextToRenew()
	if c == nil || !c.isViewed && c.isChanged {
		return nil
	}
	// An older view could show a copy that has since been deleted, whose rows had the same numbers as this one's.
	if !c.isViewed {
		s.disk.View().Close()
		c.isViewed = true
	}
	if c.renewal == nil {
		c.setRenewal(&renewalPass{withRecords: c.hasStaleRecords()})
	}
	r := &Renewal{copy: c, life: c.life, index: c.stored.Index, renewalPass: *c.renewal, most: recordsAtOnce}
	if !r.withRecords {
		r.most *= 8
	}
	r.gather(c.stored.ref, trie.Path{})
	r.shadow, s.isRenewing = c.Shadow(), true
	return r
}

// nextToRenew has the copies take turns, a pass at a time.
func (s *Store) nextToRenew() *Copy {
	for range s.copies {
		if c := s.copies[s.renewalTurn]; c.needsRenewal() {
			return c
		}
		s.renewalTurn = (s.renewalTurn + 1) % len(s.copies)
	}
	return nil
}

// gather adds the small subtrees from where the pass is, and reports whether there is room for more.
func (r *Renewal) gather(ref trie.Ref, at trie.Path) bool {
	if ref.IsEmpty() {
		return true
	}
	if r.items > 0 && r.items+ref.Count > r.most {
		r.next = &renewalPass{at.Prefix, r.withRecords}
		return false
	}
	if ref.Count <= r.most {
		r.roots, r.items = append(r.roots, ref), r.items+ref.Count
		return true
	}
	n, err := source{r.copy}.Load(ref)
	if err != nil {
		return false
	}
	first, hasRoom := 0, true
	if at.Holds(&r.from) {
		first = trie.Nibble(&r.from, at.Depth)
	}
	for i := first; i < trie.Fanout && hasRoom; i++ {
		hasRoom = r.gather(n.Children[i], at.Child(i))
	}
	r.above = append(r.above, placedNode{ref.Place, n})
	return hasRoom
}

// Read waits for the disk. Call it once, on any goroutine. It passes over whatever is missing, which is recent and so has fresh hints.
func (r *Renewal) Read() {
	r.shadow.Use(func(c *Copy) {
		r.loaded = c.loadSubtrees(r.roots, r.withRecords)
		r.changed = make([]bool, len(r.loaded))
		r.findRecords(c)
	})
}

// findRecords gives the leaves their present addresses.
func (r *Renewal) findRecords(c *Copy) {
	var items []*trie.Item
	var leaves []int
	var links []reference.Link
	var addresses []address
	for i, l := range r.loaded {
		for j := 0; l.Node != nil && j < len(l.Items); j++ {
			if link := linkIn(&l.Items[j]); link.Revision != 0 {
				items, leaves = append(items, &l.Items[j]), append(leaves, i)
				links, addresses = append(links, link), append(addresses, addressOf(&l.Items[j]))
			}
		}
	}
	c.findSlots(links, addresses)
	keys := make([]disk.BulkKey, 0, 2*len(items))
	for _, a := range addresses {
		keys = append(keys, c.bulk(rowValue, a.slot), c.bulk(rowVersion, a.slot))
	}
	hints, err := disk.Locate(c.store.disk, keys)
	for i := 0; err == nil && i < len(items); i++ {
		a := addresses[i]
		if hints[2*i+1] != 0 {
			a.value, a.version = hints[2*i], hints[2*i+1]
		}
		if a != addressOf(items[i]) {
			items[i].Notes, r.changed[leaves[i]] = a.notes(), true
		}
	}
}

// EndRenewal writes what a step has found, and reports whether that has ended a shard's pass.
func (s *Store) EndRenewal(r *Renewal) (_ charter.Shard, isOver bool) {
	s.isRenewing = false
	c := r.copy
	if mayBeFreed := c.life != r.life || c.oldest > r.index; mayBeFreed || s.err != nil {
		return c.shard, false
	}
	children := make([][]int, len(r.loaded))
	for i, l := range r.loaded {
		if l.parent >= 0 {
			children[l.parent] = append(children[l.parent], i)
		}
	}
	moved := map[uint64]disk.Hint{}
	for i := range min(len(r.roots), len(r.loaded)) {
		if r.write(i, children) {
			moved[r.roots[i].Place] = disk.Hint(r.roots[i].Hint)
		}
	}
	for _, p := range r.above {
		isChanged := false
		for i := range p.node.Children {
			if hint, ok := moved[p.node.Children[i].Place]; ok {
				p.node.Children[i].Hint, isChanged = uint64(hint), true
			}
		}
		if isChanged {
			moved[p.place] = c.rewriteNode(p.place, p.node, disk.Brief)
		}
	}
	c.setRenewal(r.next)
	return c.shard, r.next == nil
}

// write writes what has changed of a subtree, so that a branch lies beside its leaves. It reports whether the subtree's own hint has changed.
func (r *Renewal) write(i int, children [][]int) bool {
	l := &r.loaded[i]
	for _, child := range children[i] {
		r.changed[i] = r.write(child, children) || r.changed[i]
	}
	if r.changed[i] {
		life := disk.Lasting
		if r.items >= r.most/4 {
			life = disk.Settled
		}
		l.hint = r.copy.rewriteNode(l.ref.Place, l.Node, life)
	}
	if l.hint == 0 || uint64(l.hint) == l.ref.Hint {
		return false
	}
	l.ref.Hint = uint64(l.hint)
	return true
}

// rewriteNode caches a node only in place of an older form of it.
func (c *Copy) rewriteNode(place uint64, n *trie.Node, life disk.Life) disk.Hint {
	if c.store.nodes.Get(c.cacheKey(place)) != nil {
		c.cacheNode(place, n, false)
	}
	return c.writeNode(place, n, life)
}
