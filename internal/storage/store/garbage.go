package store

import (
	"math"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// A queue holds lists of garbage on the disk, in the order in which they fall due. Every list waits until
// truncation has reached its index, since older entries and checkpoints may need what it names.
type queue byte

const (
	ofLedger   queue = iota // entries, receipts, nodes, and the values of writes that left no version
	ofFill                  // nodes that a fill has replaced; these lists are void if it is given up
	ofValues                // replaced versions, whose values go after the history window
	ofVersions              // the same versions, which then wait for the charter's history
	queues
)

// What work costs, in deletions of a row. A step takes some milliseconds.
const (
	writeCost = 8
	readCost  = 32
	stepCost  = 24 << 10

	// readsAtOnce bounds the reads that one list needs, and so how far a step overshoots.
	readsAtOnce = 128
)

// A span is the entries in (after, last].
type span struct{ after, last uint64 }

// garbage is a list of things to delete. To delete one twice does no harm.
type garbage struct {
	index uint64
	clock reference.Time // when the last of the versions was replaced

	places, slots []uint64 // of nodes, and of values
	keys          [][]byte
	entries       span   // whose values belong to versions, or are among the slots
	unrun         span   // entries that a fill passed over; their values go with them
	bytes         uint64 // by which the ledger shrinks
	versions      []name
}

func (g *garbage) append(b []byte) []byte {
	b = appendNumbers(b, g.index, uint64(g.clock), g.entries.after, g.entries.last, g.unrun.after, g.unrun.last, g.bytes)
	b = appendNumbers(wire.AppendCount(b, len(g.places)), g.places...)
	b = appendNumbers(wire.AppendCount(b, len(g.slots)), g.slots...)
	return wire.AppendList(wire.AppendStrings(b, g.keys), g.versions, func(n *name, b []byte) []byte {
		return wire.AppendBytes(appendNumbers(b, n.Revision, n.Index, n.slot, uint64(n.Position)), n.key)
	})
}

func (g *garbage) read(r *wire.Reader) {
	readNumbers(r, &g.index, (*uint64)(&g.clock), &g.entries.after, &g.entries.last, &g.unrun.after, &g.unrun.last, &g.bytes)
	number := func(n *uint64, r *wire.Reader) { *n = r.Uint() }
	g.places = wire.ReadList(r, maxList, number)
	g.slots = wire.ReadList(r, maxList, number)
	g.keys = r.Strings(maxList, maxList)
	g.versions = wire.ReadList(r, maxList, func(n *name, r *wire.Reader) {
		readNumbers(r, &n.Revision, &n.Index, &n.slot)
		n.Position, n.key = r.Uint32(), r.Bytes(reference.MaxKey)
	})
}

// addContents lists all of an entry's values.
func (g *garbage) addContents(row *entryRow) {
	g.bytes += uint64(row.Size())
	for _, slot := range row.slots() {
		g.slots = append(g.slots, slot)
	}
}

// due says when a list may go. It is filed under at, which is its clock if it has one, and else its index.
type due struct{ at, index uint64 }

var never = due{math.MaxUint64, math.MaxUint64}

func (g *garbage) due() due {
	if g.clock != 0 {
		return due{uint64(g.clock), g.index}
	}
	return due{g.index, g.index}
}

func (c *Copy) queueKey(q queue, at uint64) []byte {
	return numbered(append(c.prefix(rowGarbage), byte(q)), at)
}

// discard adds a list to a queue.
func (c *Copy) discard(q queue, g *garbage) {
	d, head := g.due(), &c.queueHeads[q]
	*head = due{min(head.at, d.at), min(head.index, d.index)}
	c.lastSerial++
	c.touch()
	c.store.row = g.append(c.store.row[:0])
	c.store.disk.Set(numbered(c.queueKey(q, d.at), c.lastSerial), c.store.row)
}

// replacements gathers versions that were replaced at or before an entry into lists of a bounded length.
type replacements struct {
	copy  *Copy
	index uint64
	list  garbage
}

// add takes 0 for a slot that is not known.
func (r *replacements) add(old reference.Link, key []byte, slot, byRevision uint64) {
	if old.Revision == 0 {
		return
	}
	r.list.clock = max(r.list.clock, reference.Time(byRevision))
	r.list.versions = append(r.list.versions, name{old, key, slot})
	if len(r.list.versions) == readsAtOnce {
		r.flush()
	}
}

func (r *replacements) flush() {
	if len(r.list.versions) > 0 {
		r.list.index = r.index
		r.copy.discard(ofValues, &r.list)
		r.list = garbage{versions: r.list.versions[:0]}
	}
}

// voidReplacements drops the lists that fills have made towards a ledger which is given up. Their versions would expire by its clock.
func (c *Copy) voidReplacements() {
	c.store.scan(c.queueKey(ofValues, 0), c.queueKey(ofValues+1, 0), func(key, row []byte) bool {
		var g garbage
		if c.decode("a list of garbage", row, g.read) && g.index > c.stored.Index {
			c.store.disk.Delete(key)
		}
		return true
	})
}

// sweep frees garbage that is due until it has spent a budget, and returns the cost.
func (c *Copy) sweep(now reference.Time, budget int) (cost int) {
	if c.oldest == 0 {
		return 0
	}
	h := c.horizon()
	if c.fill != nil { // its root may name any of them: see isStoredRecord
		h.Versions = 0
	}
	var early uint64
	if c.store.checker.Charter().Rules() < charter.FifthRules { // the horizon goes by the shard's clock and not by age, so this server's must have got there too
		early = uint64(c.stored.clock - min(c.stored.clock, now))
	}
	before := [queues]uint64{ofLedger: never.at, ofFill: never.at, ofValues: h.Values - min(h.Values, early), ofVersions: h.Versions - min(h.Versions, early)}
	for q := range queues {
		if cost < budget && c.isDue(q, before[q]) {
			cost += readCost + c.sweepQueue(q, before[q], budget-cost)
		}
	}
	return cost
}

func (c *Copy) isDue(q queue, before uint64) bool {
	return c.queueHeads[q].index <= c.oldest && c.queueHeads[q].at < before
}

func (c *Copy) sweepQueue(q queue, before uint64, budget int) (cost int) {
	head := &c.queueHeads[q]
	from := head.at
	*head = never
	c.store.scan(c.queueKey(q, from), c.queueKey(q+1, 0), func(key, row []byte) bool {
		var g garbage
		if !c.decode("a list of garbage", row, g.read) {
			return false
		}
		*head = g.due()
		if cost >= budget || !c.isDue(q, before) {
			return false
		}
		cost += c.free(q, key, &g)
		if g.unrun.after < g.unrun.last {
			return false
		}
		*head = never
		return true
	})
	return cost
}

// free deletes what a list names, and returns the cost. If that leaves unrun entries, the list stays for those.
func (c *Copy) free(q queue, key []byte, g *garbage) (cost int) {
	for end := min(g.unrun.last, g.unrun.after+readsAtOnce); g.unrun.after < end; cost += readCost {
		g.unrun.after++
		if row := c.decodeEntry(c.get(rowEntry, g.unrun.after)); row != nil {
			g.addContents(row)
		}
		c.remove(rowEntry, g.unrun.after)
	}
	if g.unrun.after < g.unrun.last {
		rest := garbage{index: g.index, unrun: g.unrun}
		c.store.disk.Set(key, rest.append(nil))
	} else {
		c.store.disk.Delete(key)
	}

	for index := g.entries.after; index < g.entries.last; index++ {
		c.remove(rowEntry, index+1)
	}
	for _, place := range g.places {
		c.remove(rowNode, place)
	}
	for _, slot := range g.slots {
		c.remove(rowValue, slot)
	}
	for _, key := range g.keys {
		c.store.disk.Delete(key)
	}
	if g.bytes > 0 {
		c.bytes -= g.bytes
		c.touch()
	}
	cost += writeCost + int(g.entries.last-g.entries.after) + len(g.places) + len(g.slots) + len(g.keys)
	return cost + c.expire(q, g)
}
