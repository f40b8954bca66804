package store

import (
	"quayside.example/ledgerwatch/internal/storage/prefetch"
	"quayside.example/ledgerwatch/reference"
)

// PrefetchHead begins to fetch into the processor's cache what [Copy.Head] needs beyond the Copy itself.
func (c *Copy) PrefetchHead() { prefetch.Last(c.line) }

// PrefetchRun does the same for appending and running an entry.
func (c *Copy) PrefetchRun() {
	prefetch.Of(c.machine)
	prefetch.First(c.settlings)
	prefetch.Last(c.settlings)
	prefetch.Next(c.recent.list)
	prefetch.Next(c.cached.rows)
	prefetch.Last(c.open.versions)
}

// PrefetchValue does the same for [Copy.Value].
func (c *Copy) PrefetchValue(r *reference.Record) { c.store.values.Prefetch(c.valueKey(r)) }

// prefetchVersions is for one who is about to store the first of a list, and then the others.
func prefetchVersions(list []*version) {
	if len(list) > 2 {
		prefetch.Of(list[2])
		prefetch.Start(list[1].encoded)
	}
}
