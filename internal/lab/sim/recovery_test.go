package sim

import (
	"slices"
	"testing"

	"quayside.example/ledgerwatch/charter"
)

// owingAtTheDeadline returns a union in which each shard has let one call through just before the minute ended, and has so many
// rogues. Nothing else is lacking. The world is not run, so no seed's course matters.
func owingAtTheDeadline(rogues ...int) *recovery {
	w := newWorld(10, Options{})
	w.drawPlan()
	w.firms, w.serverCount, w.shards = 8, 8, len(rogues)
	w.found()
	w.now, w.healedAt = recoveryLimit+lookEvery, ms
	r := &recovery{world: w, phase: readingBack, deadline: recoveryLimit, probes: make([]probe, w.shards), versions: make([]versionCheck, w.shards)}
	for shard, count := range rogues {
		for _, m := range w.seats(charter.Shard(shard))[:count] {
			m.rogue = true
		}
		r.probes[shard], r.versions[shard].passed = probe{owed: 1, servedAt: w.now - rescueAfter/2}, true
	}
	for _, m := range w.honest(w.members) {
		m.start()
	}
	return r
}

func TestNoServiceIsDemandedOfAShardWithOneHonestReplica(t *testing.T) {
	r := owingAtTheDeadline(2)
	if r.look(); r.result.Broken != nil {
		t.Fatalf("the simulator blames the store: %v", r.result.Broken)
	}
	if !r.inHonestHands(0) {
		t.Fatalf("the firms have left the shard on %v", r.seats(0))
	}
	r.now += recoveryLimit + lookEvery
	r.look()
	expectBreach(t, r.result, serves)
}

func TestShardWithTwoHonestReplicasGetsNoMoreTime(t *testing.T) {
	for name, rogues := range map[string][]int{"alone": {1}, "after a shard with one": {2, 0}, "before a shard with one": {0, 2}} {
		t.Run(name, func(t *testing.T) {
			r := owingAtTheDeadline(rogues...)
			shard := charter.Shard(slices.Index(rogues, slices.Min(rogues)))
			r.lose(shard, r.seats(shard)[2], emptyDisk) // beside a rogue it may wait, but not answer only now and then
			if r.outnumbered(shard) {
				t.Fatalf("shard %d is on %v", shard, r.seats(shard))
			}
			r.look()
			expectBreach(t, r.result, serves)
		})
	}
}

func expectBreach(t *testing.T, r Result, promise string) {
	t.Helper()
	if r.Broken == nil || r.Broken.Promise != promise {
		t.Fatalf("the breach is %v, and should be of %q", r.Broken, promise)
	}
}
