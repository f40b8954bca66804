package server

import (
	"time"

	"quayside.example/ledgerwatch/internal/loop"
)

// arrears gives the shards that are filling or catching up a slice of each batch. That is as long as all other work has taken
// since the last. So they get at least half of the goroutine, and all of it that nothing else wants.
type arrears struct {
	n        *Node
	putOff   []*shard
	endedAt  time.Duration // when the last slice would have, had it come first in its batch
	slice    time.Duration
	isWaking bool
}

func (a *arrears) beginBatch() {
	now := a.n.setup.Now()
	a.slice, a.endedAt = min(max(now-a.endedAt, shortestSlice), longestSlice), now
	a.n.shared.Slice = a.slice
	for len(a.putOff) > 0 && a.n.shared.Slice > 0 { // in turn, so that none is starved
		sh := a.putOff[0]
		sh.isPutOff, a.putOff = false, a.putOff[1:]
		a.n.shards.stepOne(sh)
	}
}

func (a *arrears) note(sh *shard) {
	if sh.IsPutOff() && !sh.isPutOff {
		sh.isPutOff, a.putOff = true, append(a.putOff, sh)
	}
}

// endBatch sees to it that another comes, if work is left.
func (a *arrears) endBatch() {
	a.endedAt += a.slice - a.n.shared.Slice
	if len(a.putOff) > 0 && !a.isWaking {
		a.isWaking = true
		a.n.setup.Go(loop.Disk, func() func() { return func() { a.isWaking = false } })
	}
}
