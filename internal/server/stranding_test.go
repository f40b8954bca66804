package server

import (
	"slices"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/replica"
)

// A rogue that stays in a move can stop its shard (H57). Each of these runs has one fault, and looks like that stop to those who wait.
// They show why a successor needs both grants, and why a stayer does not go back to the leaver.

// certifiedMove drains seat 2, and returns once both stayers have committed the mark. Nobody is asked to approve until the intercept is cleared.
func certifiedMove(t *testing.T) (u *union, successor charter.ID) {
	u = paidUnion(t, 5, soonAbsent)
	loseAll[*frame.ApprovalAsk](u)
	u.amend(u.naming(charter.DrainServer, u.seats[2])...)
	u.await(promised, "the mark is committed", func() bool { return u.shard(0).replica.Marked() && u.shard(1).replica.Marked() })
	return u, u.shard(0).replica.Vacating().To
}

// keepFrom loses all frames between one member and some others.
func (u *union) keepFrom(id charter.ID, others ...charter.ID) {
	u.lose(func(from, to charter.ID, _ frame.Frame) bool {
		return from == id && slices.Contains(others, to) || to == id && slices.Contains(others, from)
	})
}

// seatSuccessor waits until a successor has seat 2, and has had time to join.
func (u *union) seatSuccessor(id charter.ID) {
	u.t.Helper()
	u.await(promised, "the successor is seated", func() bool { return u.nodes[id].byShard[0] != nil && u.nodes[id].byShard[0].seated })
	u.seats[2] = id
	u.run(2 * patience)
}

// expectOneGrant demands that a successor was given a stayer's grant, and has not joined on that.
func (u *union) expectOneGrant(successor *shard, from replica.Seat) {
	u.t.Helper()
	if granted := u.shard(from).replica.Hears(2) == successor.replica.Stream(); !granted || !successor.replica.View().Waiting {
		u.t.Errorf("the successor should wait with seat %d's grant alone (granted: %t)\n%s", from, granted, u)
	}
}

var putOfNewer = session.Op{Kind: replica.Put, Key: []byte(theKey), Value: []byte(newer)}

// expectEitherValue reads the key after a putOfNewer whose outcome is unknown.
func (u *union) expectEitherValue() {
	u.t.Helper()
	if got := string(u.get().Value); got != paid && got != newer {
		u.t.Fatalf("the client reads %q\n%s", got, u)
	}
}

// The rogue stays. Its second process displaces the first after the mark, and goes on with the honest stayer. The first has a correct run,
// has joined and has the mark, and is all that the successor reaches. That is new, and has lost nothing.
func TestSuccessorDoesNotJoinADisplacedProcessOfAStayer(t *testing.T) {
	t.Parallel()
	u, successor := certifiedMove(t)
	second := u.clone(u.node(0), 7)
	u.face(second, u.seats[1], u.seats[2], u.client)
	u.put(theKey, newer)
	u.intercept = nil
	u.keepFrom(successor, u.seats[1])
	u.seatSuccessor(successor)
	u.expectOneGrant(u.shard(2), 0)

	u.face(nil, u.client)
	u.keepFrom(u.client, u.seats[1])
	u.expectNoRead()

	u.intercept = nil
	u.face(second, u.charter.Servers()...)
	u.face(second, u.client)
	u.expectValue(newer)
}

// The successor is the rogue, and has a process for each stayer. Those do not reach each other.
func TestSuccessorCannotJoinEachStayerWithAnotherProcess(t *testing.T) {
	t.Parallel()
	u, successor := certifiedMove(t)
	second := u.clone(u.nodes[successor], 7)
	u.face(second, u.seats[1], u.seats[2])
	u.intercept = nil
	u.await(promised, "the seat has moved", func() bool { return u.shard(0).roster.Number > 0 && u.shard(1).roster.Number > 0 })
	u.part(0, 1)
	u.seatSuccessor(successor)
	u.expectOneGrant(u.shard(2), 0)
	u.expectOneGrant(second.shard(), 1)
	parted := u.intercept
	if u.keepFrom(u.client, u.seats[1]); u.servesWithin(patience, putOfNewer) {
		t.Error("a write is acknowledged by a process that one stayer has never met")
	}
	u.intercept = parted
	u.keepFrom(u.client, u.seats[0])
	u.face(second, u.client)
	u.expectNoRead()

	u.intercept, u.twins = nil, nil
	u.expectEitherValue()
}

// No rogue. The successor meets only seat 0, loses its disk, and then meets only seat 1.
func TestSuccessorThatHasLostItsDiskDoesNotJoinTheOtherStayer(t *testing.T) {
	t.Parallel()
	u, successor := certifiedMove(t)
	u.intercept = nil
	u.keepFrom(successor, u.seats[1])
	u.seatSuccessor(successor)
	u.expectOneGrant(u.shard(2), 0)
	u.cutOff(1)
	if u.servesWithin(patience, putOfNewer) {
		t.Error("a write is acknowledged by a successor that one stayer has never met")
	}

	u.intercept = nil
	u.cutOff(0)
	u.start(successor, storage.NewMemory(), 7)
	u.seatSuccessor(successor)
	u.expectOneGrant(u.shard(2), 1)
	u.expectNoRead()

	u.intercept = nil
	u.expectEitherValue()
}

// No rogue. The move is approved, but a partition keeps that from seat 0 and the leaver, to whom seat 1 seems to have fallen silent.
// What those two wrote would be on one holder's disk, which is then lost.
func TestStayerDoesNotGoBackToTheLeaver(t *testing.T) {
	t.Parallel()
	u, successor := certifiedMove(t)
	u.intercept = nil
	leaver, approved := u.seats[2], func(n *Node) bool { return n.charter().Roster(0).Number > 0 }
	u.lose(func(from, to charter.ID, f frame.Frame) bool {
		if to == leaver && is[*frame.ApprovalAsk](f) {
			return true
		}
		return from != u.client && approved(u.nodes[from]) && (to == u.seats[0] || to == leaver || to == u.client)
	})
	u.await(promised, "seat 1 knows of the move", func() bool { return approved(u.node(1)) })
	want := paid
	if u.servesWithin(promised, putOfNewer) {
		t.Error("a write is acknowledged by a stayer and a leaver whose seat has moved")
		want = newer
	}
	u.intercept = nil
	u.start(u.seats[0], storage.NewMemory(), 7)
	u.seatSuccessor(successor)
	u.startClient(7)
	u.expectValue(want)
}
