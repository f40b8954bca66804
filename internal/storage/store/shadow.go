package store

import (
	"slices"

	"quayside.example/ledgerwatch/internal/storage/disk"
)

// shadowCacheBytes has room for the nodes of one want.
const shadowCacheBytes = 8 << 20

// A Shadow lets another goroutine supply the part of a copy that has been on the disk for a while.
type Shadow struct {
	copy *Copy
	view disk.View
}

// Shadow returns one of the copy as it is now, which must be used.
func (c *Copy) Shadow() *Shadow {
	view := c.store.disk.Older()
	s := newStore(disk.ReadOnly(view), c.store.checker, shadowCacheBytes)
	// It knows no checkpoint but by its row, which is written after all its nodes and versions.
	return &Shadow{&Copy{store: s, shard: c.shard, state: state{line: slices.Clone(c.line), oldest: c.oldest, fetchedClock: c.fetchedClock}}, view}
}

// Use calls supply, which may call only [Copy.Supply], [Copy.SupplyAtLength] and [Copy.Find]. It reports whether those found all that they
// looked for. If not, the copy itself may have more. Call it once, on any goroutine.
func (s *Shadow) Use(supply func(*Copy)) (isComplete bool) {
	defer s.view.Close()
	supply(s.copy)
	return s.copy.store.err == nil && !s.copy.store.hasMissed
}
