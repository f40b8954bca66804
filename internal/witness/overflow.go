package witness

import (
	"cmp"
	"slices"

	"quayside.example/ledgerwatch/internal/frame"
)

// A witness that returns to a server which has been in a crash loop replays hundreds of streams at once. It must take them all
// before it can join, so the oldest runs are crowded out of its verified log before any client has had a receipt in them confirmed.
//
// Those runs go to the overflow, for as long as a release would have taken. They hold up nothing, and no commit counts for them
// any more. But a receipt that is found there is on the verified stream, so its client may have it looked up (recheck.go).

// maxOverflow bounds the overflow. The shortest run gives way, as a stream that never came to serve has few entries.
const maxOverflow = maxRuns

// keepForClients moves a run that is about to be crowded out to the overflow, rows and all.
func (a *audit) keepForClients(r *run) {
	o := &a.overflow
	if !a.resident() {
		return
	}
	kept := &run{id: r.id, first: r.first, last: r.last, movedAt: a.w.World.Now()}
	kept.committed, kept.doubted = r.last.Position, frame.Span{From: r.first, Through: r.last.Position}
	kept.last.detach()
	if o.runs = append(o.runs, kept); len(o.runs) > maxOverflow {
		a.dropFromOverflow(slices.MinFunc(o.runs, func(x, y *run) int { return cmp.Compare(x.last.Position-x.first, y.last.Position-y.first) }))
	}
	o.changed = true
	o.restartMemory()
}

// expireOverflow drops the runs that clients have had their time for. That begins only once this witness has joined.
func (a *audit) expireOverflow() {
	now := a.w.World.Now()
	for _, r := range slices.Clone(a.overflow.runs) {
		if a.waitsToJoin() {
			r.movedAt = now
		} else if now-r.movedAt > a.w.charter().Limits().Retention+postponedReturn {
			a.dropFromOverflow(r)
		}
	}
}

func (a *audit) dropFromOverflow(r *run) {
	o := &a.overflow
	o.runs, o.changed = slices.DeleteFunc(o.runs, func(other *run) bool { return other == r }), true
	if a.inherited.free(r); len(o.runs) > 0 {
		o.restartMemory()
	}
}
