package server

import (
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/knownbug"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/replica"
)

// writeThroughLeaderInDoubt has a waiver give seat 2 to a rogue. Seat 0 leads, and stays in doubt, as neither the former arbiter nor the rogue
// answers it. Its followers are free of doubt, and it writes the newer value. old is an image of the rogue's disk from before that.
func writeThroughLeaderInDoubt(t *testing.T, moves func(*charter.Draft)) (u *union, old *storage.Memory, confirmed func() bool) {
	u = paidUnion(t, 6, moves)
	u.run(patience)
	leader, former := u.seats[0], u.outside()
	u.seats[2] = u.charter.Outside(0)[1]
	rogue := u.rogue(2).signer.Member
	u.lose(func(from, to charter.ID, f frame.Frame) bool {
		return to == leader && (from == former || from == rogue) && is[*frame.RosterAnswer](f)
	})
	u.amend(u.newest().Waiver(0, u.seats))
	u.run(2 * patience)
	old = u.backup(2)
	client, write := u.session, u.do(session.Op{Kind: replica.Put, Key: []byte(theKey), Value: []byte(newer)})
	if u.view(1).Lead != 0 || !u.shard(0).doubt.waived || u.shard(1).inDoubt() || u.shard(2).inDoubt() {
		t.Fatalf("the test needs a leader that alone is in doubt because of the waiver\n%s", u)
	}
	return u, old, func() bool { _, confirmed := client.Confirmation(write); return confirmed }
}

// The leader is then cut off and replaced, seat 1 loses its disk, and the rogue shows its old one.
func TestWaiverThatLeavesOutALeaderInDoubtLosesNoConfirmedWrite(t *testing.T) {
	t.Parallel()
	for name, meanwhile := range map[string]func(*union){
		"it stays in doubt":   func(*union) {},
		"a follower restarts": func(u *union) { u.restartProcess(1, 3) },
		"its doubt ends":      func(u *union) { u.intercept = nil },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u, old, confirmed := writeThroughLeaderInDoubt(t, noMoves)
			meanwhile(u)
			wasConfirmed, last := u.happens(promised/2, confirmed), u.node(0)
			if !wasConfirmed && !u.shard(0).inDoubt() {
				t.Fatal("the write stays unconfirmed, although nobody is in doubt")
			}
			delete(u.nodes, u.seats[0])
			u.start(u.seats[1], storage.NewMemory(), 2)
			u.start(u.seats[2], old, 2)
			u.amend(u.newest().Waiver(0, [...]charter.ID{u.charter.Outside(0)[2], u.seats[1], u.seats[2]}))
			u.run(patience)
			u.intercept, u.nodes[u.seats[0]] = nil, last
			u.denyDoubts(u.seats[2])
			if u.run(2 * patience); wasConfirmed {
				u.expectNoConfirmedMiss()
				u.expectStoppedFor(u.seats[0], u.seats[1])
				u.seatLastCopy()
			}
		})
	}
}

// Its seat moves, and the newcomer is never filled. Then seat 1 loses its disk, and the rogue shows its old one.
func TestLeaderThatLeavesInDoubtLosesNoConfirmedWrite(t *testing.T) {
	t.Parallel()
	for name, learnsAlone := range map[string]bool{"it learns of the move with the waiver": false, "it has learnt of the move": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u, old, confirmed := writeThroughLeaderInDoubt(t, movesSoon)
			last := u.node(0)
			delete(u.nodes, u.seats[0])
			u.lose(func(_, _ charter.ID, f frame.Frame) bool { return carries(f, replica.JoinGrant) })
			u.await(promised, "the seat has moved", func() bool { return u.shard(1).roster.Seats[0] != u.seats[0] })
			u.must(u.session.Learn(u.node(1).charter()))
			u.await(promised, "the stayers have confirmed the write", confirmed)
			if learnsAlone {
				u.must(last.disputes.Learn(&frame.News{Moves: u.newest().Moves(0)}))
			}
			u.intercept = nil
			u.denyDoubts(u.seats[2])
			u.start(u.seats[1], storage.NewMemory(), 2)
			u.start(u.seats[2], old, 2)
			u.amend(u.newest().Waiver(0, u.newest().Seats(0)))
			u.run(patience)
			u.nodes[u.seats[0]] = last
			u.run(2 * patience)
			u.expectNoConfirmedMiss()
			u.expectStoppedFor(u.seats[0], u.seats[1])
			u.seatLastCopy()
		})
	}
}

func TestWriteOfALeaderInDoubtIsConfirmedOnceThatDoubtEnds(t *testing.T) {
	t.Parallel()
	u, _, confirmed := writeThroughLeaderInDoubt(t, noMoves)
	if u.happens(promised/2, confirmed) || !u.shard(1).doubt.warnedOfLeader {
		t.Fatal("a follower has confirmed the write, or has not said why it waits")
	}
	u.intercept = nil
	u.await(promised, "the write is confirmed", confirmed)
}

func TestLeaderThatFeignsADoubtAfterAWaiverHoldsUpNoReceipt(t *testing.T) {
	knownbug.Open(t, "H265", "the leader's word holds up a receipt")
	t.Parallel()
	u := paidUnion(t, 5, noMoves)
	u.observe(func(from, _ charter.ID, f frame.Frame) {
		if ping, ok := f.(*frame.Ping); ok && from == u.seats[0] {
			ping.Doubts = []charter.Shard{0}
		}
	})
	u.amend(u.newest().Waiver(0, u.seats))
	u.run(2 * patience)
	if !u.happens(promised, u.writeUnconfirmed()) {
		t.Fatal("the leader's word holds up a receipt")
	}
}

// A waiver takes its seat, and the newcomer is never filled. Then seat 1 loses its disk, and the rogue shows its old one.
func TestLeaderThatIsWaivedInDoubtAnswersForItsWrites(t *testing.T) {
	t.Parallel()
	t.Run("by the next waiver", func(t *testing.T) { waiveLeaderInDoubt(t, false) })
	t.Run("after one that keeps it", func(t *testing.T) { waiveLeaderInDoubt(t, true) })
}

func waiveLeaderInDoubt(t *testing.T, keptOnce bool) {
	u, old, _ := writeThroughLeaderInDoubt(t, noMoves)
	if keptOnce {
		u.amend(u.newest().Waiver(0, u.seats))
	}
	last, seats := u.node(0), [...]charter.ID{u.charter.Outside(0)[2], u.seats[1], u.seats[2]}
	delete(u.nodes, u.seats[0])
	u.lose(func(_, to charter.ID, f frame.Frame) bool { return to == seats[0] && is[*frame.SnapshotPart](f) })
	u.amend(u.newest().Waiver(0, seats))
	u.await(promised, "neither that stays is in doubt, so they may confirm the write", func() bool {
		return !u.node(1).inDoubt(u.seats[0], 0) && !u.node(2).inDoubt(u.seats[0], 0)
	})
	u.intercept = nil
	u.denyDoubts(u.seats[2])
	u.start(u.seats[1], storage.NewMemory(), 2)
	u.start(u.seats[2], old, 2)
	u.amend(u.newest().Waiver(0, seats))
	u.run(patience)
	u.nodes[u.seats[0]] = last
	u.run(2 * patience)
	u.expectNoConfirmedMiss()
	u.expectStoppedFor(u.seats[0], u.seats[1])
	u.seatLastCopy()
}
