package store

import "quayside.example/ledgerwatch/internal/storage/prefetch"

// Prefetch begins to fetch into the processor's cache what a call needs beyond the Copy itself.
func (c *Copy) Prefetch() {
	prefetch.Of(c.machine)
	prefetch.Of(c.top())
}
