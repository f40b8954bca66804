package storage

// A cache holds at most limit bytes, and evicts by the clock algorithm: a hit
// only sets a flag, and a hand passes over the entries, clearing flags and
// taking the first entry that had none.
type cache[K comparable, V any] struct {
	limit, size int
	at          map[K]int32
	entries     []cacheEntry[K, V]
	free        []int32 // vacant entries
	hand        int
}

type cacheEntry[K comparable, V any] struct {
	key   K
	value V
	size  int32 // 0 if vacant
	used  bool
}

// cacheOverhead is about what an entry costs beside its value.
const cacheOverhead = 128

func newCache[K comparable, V any](limit int) *cache[K, V] {
	return &cache[K, V]{limit: limit, at: map[K]int32{}}
}

func (c *cache[K, V]) get(key K) (value V, ok bool) {
	i, ok := c.at[key]
	if !ok {
		return value, false
	}
	c.entries[i].used = true
	return c.entries[i].value, true
}

func (c *cache[K, V]) put(key K, value V, size int) {
	c.remove(key)
	if size += cacheOverhead; size > c.limit/4 {
		return
	}
	for c.size+size > c.limit {
		c.hand = (c.hand + 1) % len(c.entries)
		if e := &c.entries[c.hand]; e.used {
			e.used = false
		} else if e.size > 0 {
			c.remove(e.key)
		}
	}
	i := int32(len(c.entries))
	if last := len(c.free) - 1; last >= 0 {
		i, c.free = c.free[last], c.free[:last]
	} else {
		c.entries = append(c.entries, cacheEntry[K, V]{})
	}
	c.entries[i] = cacheEntry[K, V]{key: key, value: value, size: int32(size)}
	c.at[key] = i
	c.size += size
}

func (c *cache[K, V]) remove(key K) {
	if i, ok := c.at[key]; ok {
		c.size -= int(c.entries[i].size)
		c.entries[i] = cacheEntry[K, V]{}
		c.free = append(c.free, i)
		delete(c.at, key)
	}
}
