package cache

import (
	"math/rand/v2"
	"testing"

	"pgregory.net/rapid"
)

// A cache may forget, but only when it is full, and never gives another key's value.
func TestCacheAgainstMap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const keys = 600
		s, roomy := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 3)), rapid.Bool().Draw(t, "roomy")
		c, model := New[int](40*Overhead), map[Key]int{}
		if roomy {
			c.limit = 2 * keys * Overhead
		}
		for i := range 3000 {
			key := Key{s.Uint64N(2), s.Uint64N(keys / 2)}
			want, present := model[key]
			if value := c.Get(key); value != nil && (!present || *value != want) || value == nil && present && roomy {
				t.Fatalf("step %d: %v has %v, want %d, %v", i, key, value, want, present)
			}
			if s.IntN(3) == 0 {
				c.Remove(key)
				delete(model, key)
			} else {
				c.Put(key, i, s.IntN(Overhead), uint8(1+s.IntN(4)))
				model[key] = i
			}
		}
		size := 0
		for _, table := range c.tables {
			for _, e := range table.entries {
				size += int(e.size)
			}
		}
		if size != c.size || size > c.limit {
			t.Fatalf("it holds %d bytes, counts %d and may hold %d", size, c.size, c.limit)
		}
	})
}

// Entries of uneven sizes pass through for a long time, as the leaves of a trie that is larger than the cache do.
func TestExpectedEntriesOutlastAQuarterOfTheCache(t *testing.T) {
	const entries, meanSize = 2000, 4 * Overhead
	c, random, lost := New[int](entries*(meanSize+Overhead)), rand.New(rand.NewPCG(1, 2)), 0
	for i := range uint64(200 * entries) {
		c.Put(Key{Number: i}, 0, random.IntN(2*meanSize), 1)
		c.Expect(Key{Number: i})
		if old := (Key{Number: i - min(i, entries/4)}); c.Get(old) == nil {
			lost++
		}
	}
	if lost > 4*entries { // one in fifty
		t.Errorf("%d entries were gone too soon", lost)
	}
}
