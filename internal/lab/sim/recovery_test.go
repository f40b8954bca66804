package sim

import (
	"math/rand/v2"
	"testing"

	"quayside.example/ledgerwatch/internal/knownbug"
)

// Two rogues hold seats, and have let one call through just before the minute ends. The world is not run, so no seed's course matters.
func TestNoServiceIsDemandedOfAShardWithOneHonestReplica(t *testing.T) {
	knownbug.Open(t, "H229", "the simulator blames the store")
	w := &world{rand: rand.New(rand.NewPCG(1, 1)), result: Result{Seed: 9, Counts: map[string]int{}}}
	w.drawPlan()
	w.found()
	for _, m := range w.seats(0)[1:] {
		m.rogue = true
	}
	w.now = recoveryLimit + lookEvery
	r := &recovery{world: w, deadline: recoveryLimit, probes: make([]probe, w.shards)}
	r.probes[0] = probe{owed: 1, servedAt: w.now - rescueAfter/2}
	if r.checkServing(); r.unmet != nil && r.now > r.deadline {
		t.Fatalf("the simulator blames the store, though %s: %s", w.whyWait(0), r.unmet.Detail)
	}
}
