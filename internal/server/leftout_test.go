package server

import (
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/replica"
)

// The leader leaves seat 2 out, and stands for election again whenever seat 1 has taken over.
// The threat model says that seat 1 then keeps the lead for half a minute, in which seat 2 catches up.
func TestBugLeaderThatLeavesAFollowerOutTakesTheLeadStraightBack(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.leaveOut()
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

// A rogue leader has more ways to keep seat 2 behind than to stand again at once.
func TestLeaderCannotKeepAFollowerOut(t *testing.T) {
	t.Parallel()
	for name, trick := range map[string]func(u *union){
		"by asking only that follower for its vote": func(u *union) {
			u.lose(func(from, to charter.ID, f frame.Frame) bool {
				return from == u.seats[0] && to == u.seats[1] && carries(f, replica.Vote)
			})
			u.every(moment, func() {
				if u.view(0).Lead == 1 {
					u.shard(0).logEvent(replica.Depose, 0)
				}
			})
		},
		"by keeping its terms short": func(u *union) {
			u.every(leftOutAfter/2, func() {
				if u.view(0).Lead == 0 {
					standAgain(u.shard(0))
				}
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := newUnion(t, longRetention)
			u.leaveOut()
			u.writeMuch()
			u.put(theKey, "paid")
			trick(u)
			written := u.view(1).Last
			u.await(promised, "seat 2 has the write", func() bool { return u.view(2).Commit >= written })
		})
	}
}

// The leader leaves seat 2 out, and takes no notice of seat 1's bid to take over. Seat 1 is being drained,
// so seat 2 would rather not vote for it. But its leader is of no use to it.
func TestFollowerThatIsLeftOutVotesForTheOnlyOtherCandidate(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.leaveOut()
	u.lose(func(_, to charter.ID, f frame.Frame) bool {
		return to == u.seats[0] && (carries(f, replica.Vote) || carries(f, replica.PreVote))
	})
	u.put(theKey, "paid")
	written := u.view(1).Last
	u.every(moment, func() { u.shard(2).successors = []successor{{id: u.outside(), seat: 1, ready: true}} })
	u.await(promised, "seat 2 has the write", func() bool { return u.view(2).Commit >= written })
}

// The leader leaves seat 2 out, but for the offer of a snapshot that nobody will supply: it is silent itself, and the other follower
// has dropped those values. That looks like a long refill. It also stands again whenever seat 1 has taken over.
func TestLeaderCannotKeepAFollowerOutByAnOfferThatIsOutOfDate(t *testing.T) {
	t.Parallel()
	u := newUnion(t, shortRetention)
	u.cutOff(2)
	for range 3 {
		u.writeMuch()
	}
	u.intercept = nil
	loseAll[*frame.SnapshotPart](u) // the shard is large
	u.await(promised, "it is offered a snapshot", func() bool { return u.view(2).Offer != nil })
	u.leaveOut()
	u.writeMuch()
	u.run(promised / 2)
	u.intercept = nil
	u.leaveOut()
	u.lose(func(from, _ charter.ID, f frame.Frame) bool { return from == u.seats[0] && is[*frame.SnapshotPart](f) })
	u.every(moment, func() {
		if u.view(0).Lead == 1 {
			u.shard(0).logEvent(replica.Depose, 0)
		}
	})
	u.put(theKey, "paid")
	written := u.view(1).Last
	u.await(2*promised, "seat 2 has the write", func() bool { return u.view(2).Commit >= written })
}

func TestALongRefillCostsFewElections(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.writeMuch()
	loseAll[*frame.SnapshotPart](u) // the shard is large
	u.start(u.seats[2], storage.NewMemory(), 2)
	first := u.view(0).Term
	if u.run(20 * time.Minute); u.view(0).Term > first+16 {
		t.Fatalf("in twenty minutes there were %d terms\n%s", u.view(0).Term-first, u)
	}
	u.intercept = nil
	u.expectHealth()
}

func TestATrickleOfEntriesDoesNotHideThatAFollowerIsLeftOut(t *testing.T) {
	var trickle, busy leftOut
	for second := range uint64(promised / time.Second) {
		trickle.note(second, 1000+10*second, false, time.Second)
		busy.note(1000*second, 1000*(second+5), false, time.Second)
	}
	if !trickle.lasted(leftOutAfter) || busy.lasted(leftOutAfter) {
		t.Fatalf("with an entry a second: %+v; five seconds behind: %+v", trickle, busy)
	}
}

// leaveOut has seat 0 send seat 2 nothing as its leader.
func (u *union) leaveOut() {
	u.lose(func(from, to charter.ID, f frame.Frame) bool {
		return from == u.seats[0] && to == u.seats[2] && (carries(f, replica.Append) || carries(f, replica.Offer) || carries(f, replica.Round))
	})
}
