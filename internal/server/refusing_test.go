package server

import (
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/replica"
)

// There is no rogue. Seat 1 leads a term and commits nothing, and older entries that it lacks are committed afterwards, a root among them.
func TestFormerLeaderThatCommittedNothingCatchesUp(t *testing.T) {
	t.Parallel()
	for name, thirdIsDown := range map[string]bool{"on a quiet shard": false, "while the third replica is down": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := newUnion(t, longRetention)
			u.confirm()
			u.cutOff(0)
			for range replica.RootEvery {
				u.shard(0).logEvent(replica.Checkpoint, 0) // each adds an empty entry
			}
			u.lose(func(from, _ charter.ID, f frame.Frame) bool { return from == u.seats[1] && u.view(1).Lead == 1 })
			u.shard(1).logEvent(replica.Depose, 0)
			u.await(patience, "seat 1 leads", func() bool { return u.view(1).Lead == 1 })
			u.intercept = nil
			u.cutOff(1)
			u.await(promised, "seat 0 has committed a root", func() bool { return u.view(0).RootIndex > 0 })
			stepDown(u.shard(0)) // only a leader keeps its log for a follower that lags
			u.shard(0).logEvent(replica.Checkpoint, 0)
			u.run(patience)
			if u.intercept = nil; thirdIsDown {
				u.switchOff(2)
			}
			u.run(promised)
			u.expectTruth()
			u.await(20*promised, "seat 1 has caught up", func() bool { return u.view(1).RootIndex > 0 })
		})
	}
}
