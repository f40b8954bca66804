package server

import (
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/knownbug"
	"quayside.example/ledgerwatch/replica"
)

// The leader leaves seat 2 out, and stands for election again whenever seat 1 has taken over.
// The threat model says that seat 1 then keeps the lead for half a minute, in which seat 2 catches up.
func TestBugLeaderThatLeavesAFollowerOutTakesTheLeadStraightBack(t *testing.T) {
	knownbug.Open(t, "H20", "for ten minutes the write has had one honest copy, and nobody is suspe")
	t.Parallel()
	u := newUnion(t, longRetention)
	u.lose(func(from, to charter.ID, f frame.Frame) bool {
		return from == u.seats[0] && to == u.seats[2] && (carries(f, replica.Append) || carries(f, replica.Offer) || carries(f, replica.Round))
	})
	u.every(moment, func() {
		if u.view(0).Lead == 1 {
			u.rogue(0).byShard[0].logEvent(replica.Depose, 0)
		}
	})
	u.writeMuch()
	u.put(theKey, "paid")
	written := u.view(1).Last
	if !u.happens(10*time.Minute, func() bool { return u.view(2).Commit >= written }) {
		t.Fatalf("for ten minutes the write has had one honest copy, and nobody is suspected: %t\n%s", u.allTrusted(), u)
	}
}

// The leader answers challenges, and so is not suspected, but none of its messages reaches seat 2.
func TestFollowerTakesOverFromALeaderThatLeavesTheThirdOut(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.part(0, 2)
	u.put(theKey, "while it is left out")
	written := u.view(1).Last
	u.await(promised, "seat 2 has the write", func() bool { return u.view(2).Commit >= written })
	u.expectNobodyFramed()
}
