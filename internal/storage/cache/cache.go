// Package cache is a cache that is bounded in bytes, for one goroutine.
package cache

import (
	"math/bits"

	"quayside.example/ledgerwatch/internal/storage/prefetch"
)

// A Cache holds at most limit bytes, and evicts by the clock algorithm: a hit
// gives an entry its lives back, and a hand passes over the entries, taking a life
// from each and evicting the first that has none.
//
// Hundreds of shards take turns, so what a hit costs is the lines of memory that it
// touches. A map touches three or four; here key, lives and value lie together in a
// table with linear probing. There are several tables so that none takes long to grow.
type Cache[V any] struct {
	limit, size int
	tables      [1 << tableBits]table[V]
}

const tableBits = 5

type table[V any] struct {
	entries     []entry[V] // a power of two of them
	count, hand int
}

type entry[V any] struct {
	key          Key
	size         int32 // 0 if the entry is vacant
	lives, worth uint8 // a hit restores the one to the other
	value        V
}

// A Key names an entry.
type Key struct{ Series, Number uint64 }

// Overhead is about what an entry costs beside its value.
const Overhead = 128

// New returns a Cache of at most limit bytes.
func New[V any](limit int) *Cache[V] { return &Cache[V]{limit: limit} }

func (k Key) hash() uint64 {
	high, low := bits.Mul64(k.Number^0xa0761d6478bd642f, k.Series^0xe7037ed1a0b428db)
	return (high ^ low) * 0x9e3779b97f4a7c15
}

func (c *Cache[V]) table(key Key) *table[V] { return &c.tables[key.hash()>>(64-tableBits)] }

func (t *table[V]) home(key Key) int { return int(key.hash()>>24) & (len(t.entries) - 1) }

// find returns where a key is, or else the vacant entry that would take it.
func (t *table[V]) find(key Key) (i int, found bool) {
	if len(t.entries) == 0 {
		return 0, false
	}
	for i = t.home(key); t.entries[i].size > 0; i = (i + 1) & (len(t.entries) - 1) {
		if t.entries[i].key == key {
			return i, true
		}
	}
	return i, false
}

// Get returns nil, or a value that is valid until the cache next changes.
func (c *Cache[V]) Get(key Key) *V {
	t := c.table(key)
	i, found := t.find(key)
	if !found {
		return nil
	}
	t.entries[i].lives = t.entries[i].worth
	return &t.entries[i].value
}

// Prefetch has the processor fetch where a key would be.
func (c *Cache[V]) Prefetch(key Key) {
	if t := c.table(key); len(t.entries) > 0 {
		prefetch.Of(&t.entries[t.home(key)])
	}
}

// Put adds a value of so many bytes, which survives worth passes of the hand after each hit.
func (c *Cache[V]) Put(key Key, value V, size int, worth uint8) {
	c.Remove(key)
	if size += Overhead; size > c.limit/4 {
		return
	}
	for c.size+size > c.limit {
		c.size -= c.fullest().evict()
	}
	t := c.table(key)
	if t.count++; 4*t.count > 3*len(t.entries) {
		t.grow()
	}
	i, _ := t.find(key)
	t.entries[i] = entry[V]{key: key, size: int32(size), lives: worth - 1, worth: worth, value: value}
	c.size += size
}

// fullest returns the table that is to give up an entry. By any blind choice their counts would drift apart, and the emptiest would keep nothing for long.
func (c *Cache[V]) fullest() *table[V] {
	most := &c.tables[0]
	for i := range c.tables {
		if c.tables[i].count > most.count {
			most = &c.tables[i]
		}
	}
	return most
}

// Expect counts as a hit on an entry that is about to be used. Without one, a new entry of worth 1 may be the very next to go.
func (c *Cache[V]) Expect(key Key) { c.Get(key) }

// Remove forgets a key.
func (c *Cache[V]) Remove(key Key) {
	t := c.table(key)
	if i, found := t.find(key); found {
		c.size -= t.vacate(i)
	}
}

func (t *table[V]) grow() {
	old := t.entries
	t.entries = make([]entry[V], max(4, 2*len(old)))
	for j := range old {
		if old[j].size > 0 {
			i, _ := t.find(old[j].key)
			t.entries[i] = old[j]
		}
	}
}

// evict removes an entry, if there is one, and returns its size. The hand leaps:
// by steps it would leave the table empty behind it and crowded ahead.
func (t *table[V]) evict() (size int) {
	for leap := int(0.618*float64(len(t.entries))) | 1; t.count > 0; { // odd, so it reaches every entry
		t.hand = (t.hand + leap) & (len(t.entries) - 1)
		if e := &t.entries[t.hand]; e.lives > 0 {
			e.lives--
		} else if e.size > 0 {
			return t.vacate(t.hand)
		}
	}
	return 0
}

// vacate removes an entry and returns its size. Later ones that find would no
// longer reach move back into the gap.
func (t *table[V]) vacate(gap int) (size int) {
	size, mask := int(t.entries[gap].size), len(t.entries)-1
	for i := (gap + 1) & mask; t.entries[i].size > 0; i = (i + 1) & mask {
		if (i-t.home(t.entries[i].key))&mask >= (i-gap)&mask {
			t.entries[gap], gap = t.entries[i], i
		}
	}
	t.entries[gap] = entry[V]{}
	t.count--
	return size
}
