package bench

import (
	"cmp"
	"slices"
)

// A link is what became of a write.
type link struct{ key, revision, found uint64 }

func (l link) answered() bool { return l.found != 0 }
func (l link) before() uint64 { return l.found - 1 }

// links leaves out the commonest chain, which is sound: one write that found nothing.
func (c *checker) links() (links []link) {
	weight := newTable[uint8](len(c.newest) * pageSize)
	for i := range c.issued.Load() {
		w := c.writes.at(i)
		if key := weight.at(w.key); *key > 0 || w.found > 1 {
			*key = 2
		} else {
			*key = 1
		}
	}
	for i := range c.issued.Load() {
		if w := c.writes.at(i); *weight.at(w.key) == 2 {
			links = append(links, link{w.key, w.revision.Load(), w.found})
		}
	}
	return links
}

// checkChains runs once nothing is in flight. Each of a key's writes must have
// found the one before it, which is what catches two swaps that both won, or a
// write lost among concurrent ones. A revision that no known write made must be
// owed to a write whose outcome is unknown.
func (c *checker) checkChains() {
	links := c.links()
	// Within a key: the unknown, then the effective in order, then the ineffective.
	slices.SortFunc(links, func(a, b link) int { return cmp.Or(cmp.Compare(a.key, b.key), cmp.Compare(a.revision, b.revision)) })
	var unknown int
	var made []uint64
	unexplained := map[uint64]bool{}
	for i, l := range links {
		if i == 0 || l.key != links[i-1].key {
			unknown, made = 0, append(made[:0], 0)
			clear(unexplained)
		}
		if l.revision == 0 {
			unknown++
			continue
		}
		if _, known := slices.BinarySearch(made, l.before()); l.answered() && !known && !unexplained[l.before()] {
			if unexplained[l.before()] = true; len(unexplained) > unknown {
				c.report("key %x: a write found revision %d, which no write made", c.key(l.key), l.before())
			}
		}
		if l.revision != never {
			if last := made[len(made)-1]; l.revision == last || l.answered() && l.before() < last {
				c.report("key %x: the write at revision %d found revision %d, and so lost the write at %d", c.key(l.key), l.revision, l.before(), last)
			}
			made = append(made, l.revision)
		}
	}
}
