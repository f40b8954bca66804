package storage

// A cache holds at most limit bytes, and evicts by the clock algorithm: a hit
// only sets a flag, and a hand passes over the entries, clearing flags and
// taking the first entry that had none.
type cache[K comparable, V any] struct {
	limit, size int
	entries     map[K]cacheEntry[V]
	// The clock's face. The flags are apart so that a hit touches little memory.
	keys  []K
	flags []cacheFlag
	free  []int32 // vacant positions
	hand  int
}

type cacheEntry[V any] struct {
	value          V
	position, size int32
}

type cacheFlag byte

const (
	vacant cacheFlag = iota
	unused
	used
)

// cacheOverhead is about what an entry costs beside its value.
const cacheOverhead = 128

func newCache[K comparable, V any](limit int) *cache[K, V] {
	return &cache[K, V]{limit: limit, entries: map[K]cacheEntry[V]{}}
}

func (c *cache[K, V]) get(key K) (value V, ok bool) {
	e, ok := c.entries[key]
	if ok {
		c.flags[e.position] = used
	}
	return e.value, ok
}

func (c *cache[K, V]) put(key K, value V, size int) {
	c.remove(key)
	if size += cacheOverhead; size > c.limit/4 {
		return
	}
	for c.size+size > c.limit {
		if c.hand = (c.hand + 1) % len(c.keys); c.flags[c.hand] == used {
			c.flags[c.hand] = unused
		} else if c.flags[c.hand] == unused {
			c.remove(c.keys[c.hand])
		}
	}
	i := int32(len(c.keys))
	if last := len(c.free) - 1; last >= 0 {
		i, c.free = c.free[last], c.free[:last]
	} else {
		c.keys, c.flags = append(c.keys, key), append(c.flags, vacant)
	}
	c.keys[i], c.flags[i], c.entries[key] = key, unused, cacheEntry[V]{value, i, int32(size)}
	c.size += size
}

func (c *cache[K, V]) remove(key K) {
	if e, ok := c.entries[key]; ok {
		c.size -= int(e.size)
		c.flags[e.position], c.free = vacant, append(c.free, e.position)
		delete(c.entries, key)
	}
}
