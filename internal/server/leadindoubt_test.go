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
func writeThroughLeaderInDoubt(t *testing.T) (u *union, old *storage.Memory, confirmed func() bool) {
	u = paidUnion(t, 6, noMoves)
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
			u, old, confirmed := writeThroughLeaderInDoubt(t)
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

func TestWriteOfALeaderInDoubtIsConfirmedOnceThatDoubtEnds(t *testing.T) {
	t.Parallel()
	u, _, confirmed := writeThroughLeaderInDoubt(t)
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
