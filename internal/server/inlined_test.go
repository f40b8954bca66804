package server

import (
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/replica"
)

// Seat 1 reads a signature of the rogue's only in seat 2's log, and then seat 2 is gone. Seat 1 has verified another branch
// at that position, or does so afterwards.
func TestSignatureThatCameInAnotherServersLogIsCompared(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ inSegment, verifiedFirst bool }{
		"in a segment": {true, true}, "in a segment, ahead of the replay": {true, false},
		"in a feed": {false, true}, "in a feed, ahead of the replay": {false, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := newUnion(t, longRetention)
			w := u.mirror()
			u.part(1, 2)
			u.face(w, u.seats[2])
			if c.verifiedFirst {
				u.diverge(w, 50, 0)
			}
			u.diverge(w, 0, 5)
			w.shard().logEvent(replica.Reoffer, 2)
			u.run(2 * time.Second)
			u.intercept = nil
			u.lose(func(_, _ charter.ID, f frame.Frame) bool {
				return is[*frame.Report](f) || is[*frame.Tip](f) || challengeIn(f) != nil || c.inSegment && is[*frame.FeedAsk](f)
			})
			u.shard(2).logEvent(replica.Forget, 0)
			end := u.head(2).Position
			u.await(promised, "seat 1 has verified seat 2's log", func() bool { return u.node(1).witness.Latest(u.seats[2], 0).Position >= end })
			u.switchOff(2)
			u.diverge(w, 50, 0)
			u.awaitProof(0, 1)
		})
	}
}

// Seat 2 feeds seat 1 a log in which it keeps up, and signs none of that. It could still show one in which it needs every stride.
func TestUnsignedFeedHasNoStrideDropped(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.observe(func(from, to charter.ID, f frame.Frame) {
		if p, ok := f.(*frame.Parcel); ok && from == u.seats[2] && to == u.seats[1] {
			p.Seal, p.Items = &chain.Parcel{Server: from, Incarnation: p.Seal.Incarnation}, nil
		}
	})
	u.lose(func(_, to charter.ID, f frame.Frame) bool {
		return to == u.seats[1] && (is[*frame.Tip](f) || is[*frame.Receipts](f) || segmentIn(f) != nil)
	})
	u.writeMuch()
	u.await(patience, "the feed shows seat 2 beyond the first stride", func() bool {
		return u.node(1).witness.Replica(u.seats[2], 0).Committed().Root() > replica.RootEvery
	})
	u.keep(promised, "seat 1 keeps the first stride", func() bool { return u.shard(1).stride(replica.RootEvery) != nil })
	u.intercept = nil
	u.put("other", "v")
	u.await(promised, "it has dropped that", func() bool { return u.shard(1).stride(replica.RootEvery) == nil })
}
