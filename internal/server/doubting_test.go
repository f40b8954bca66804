package server

import (
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/replica"
)

// writeInDoubt has seat 1 forget the near side's move, and the far side take a write that cannot be kept.
// The rogue confirms whatever it is shown.
func writeInDoubt(t *testing.T, leader replica.Seat) (near, far *union, confirmed func() bool) {
	near, far = forgetMove(t, func(far *union, _ *storage.Memory) { far.start(far.seats[1], storage.NewMemory(), 2) })
	if leader != 0 {
		far.shard(leader).transferAt = far.now + time.Hour // it does not hand back
		far.shard(0).logEvent(replica.Transfer, leader)
		far.await(patience, "the lead has passed", func() bool { return far.view(0).Lead == leader })
	}
	far.lose(func(from, to charter.ID, f frame.Frame) bool {
		report, asked := f.(*frame.Report)
		if asked = asked && from == far.client && to == far.seats[0]; asked {
			verdicts := &frame.Verdicts{Salt: report.Salt}
			for range report.Streams {
				verdicts.Verdicts = append(verdicts.Verdicts, frame.Confirmed)
			}
			far.answer(to, from, verdicts)
		}
		return asked
	})
	client, write := far.session, far.do(session.Op{Kind: replica.Put, Key: []byte(theKey), Value: []byte("far")})
	confirmed = func() bool { _, confirmed := client.Confirmation(write); return confirmed }
	far.keep(patience, "the write is unconfirmed", func() bool { return !confirmed() })
	return near, far, confirmed
}

// expectUnconfirmed demands that the far side's write stays unconfirmed, as it is on a branch that lacks a confirmed one.
func (u *union) expectUnconfirmed(confirmed func() bool) {
	u.t.Helper()
	if u.happens(promised/2, confirmed) {
		u.t.Fatal("writes are confirmed on both branches")
	}
}

func TestWriteOfASideThatMissedAMoveIsNeverConfirmed(t *testing.T) {
	t.Parallel()
	tellOfMove := func(near, far *union) {
		far.deliver(far.seats[0], far.seats[1], &frame.News{Moves: near.node(1).charter().Moves(0)})
		far.await(patience, "its doubt is over", func() bool { return far.shard(1).roster.Number == 1 && !far.shard(1).doubt.present })
	}
	for name, c := range map[string]struct {
		leader replica.Seat
		then   func(near, far *union)
	}{
		"the follower that forgot is told of the move": {2, tellOfMove},
		"the leader that forgot is told, and nobody else": {1, func(near, far *union) {
			far.lose(func(_, to charter.ID, f frame.Frame) bool {
				return is[*frame.News](f) && (to == far.client || to == far.seats[0] || to == far.seats[2])
			})
			tellOfMove(near, far)
		}},
		"the leader that forgot loses its disk again": {1, func(_, far *union) { far.start(far.seats[1], storage.NewMemory(), 7) }},
		"its honest follower restarts, and gets no ping": {1, func(_, far *union) {
			far.lose(func(from, to charter.ID, f frame.Frame) bool {
				return is[*frame.Ping](f) && from == far.seats[1] && to == far.seats[2]
			})
			far.restartAsPlanned(2, 0)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			near, far, confirmed := writeInDoubt(t, c.leader)
			c.then(near, far)
			far.expectUnconfirmed(confirmed)

			far.takeIn(near, near.outside())
			far.intercept = nil
			far.switchOff(0)
			far.run(promised)
			far.expectNoOtherAnswer(newer)
			far.expectUnconfirmed(confirmed)
		})
	}
}

func TestNewArbiterVouchesForNoRosterThatTheOldOneHasEnded(t *testing.T) {
	t.Parallel()
	_, far, confirmed := writeInDoubt(t, 0)
	far.amend(charter.Change{Kind: charter.DrainServer, Name: far.charter.Member(far.outside()).Name})
	far.expectUnconfirmed(confirmed)
}

func TestWaiverThatMissesAMoveHidesNoConfirmedWrite(t *testing.T) {
	t.Parallel()
	_, far, confirmed := writeInDoubt(t, 0)
	far.amend(far.newest().Waiver(0, far.seats))
	far.expectUnconfirmed(confirmed)
}

// No disk is lost, and the arbiter is there.
func TestLeaderThatFeignsADoubtHoldsUpNoReceipt(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.observe(func(from, _ charter.ID, f frame.Frame) {
		if ping, ok := f.(*frame.Ping); ok && from == u.seats[0] {
			ping.Doubts = []charter.Shard{0}
		}
	})
	u.run(2 * pingEvery)
	u.put(theKey, newer)
	u.confirm()
}

// The rogue keeps a certified move until its other signer has lost its disk, has heard the arbiter, and has confirmed
// a write on the other branch. The move must not be approved, though the rogue says that it holds it.
func TestMoveThatIsWithheldUntilItsSignerIsRefilledLosesNoWrite(t *testing.T) {
	t.Parallel()
	u, far := sideOfPartition(t, 1), sideOfPartition(t, 2)
	delete(far.nodes, u.charter.Outside(0)[1])
	move, branch := u.withholdMove(), u.backup(0)
	u.switchOff(0)
	u.switchOff(1)
	u.takeIn(far, u.seats[2])
	u.takeIn(far, u.seats[0])
	u.start(u.seats[1], storage.NewMemory(), 2)
	u.await(promised, "it is refilled", func() bool { return u.view(1).CaughtUp })
	u.put(theKey, newer)
	u.confirm()

	u.start(u.seats[0], branch, 9)
	u.ignoreReminders(0)
	asked := withholding{union: u}.affirmAsRogue()
	u.deliver(u.seats[0], u.outside(), &frame.ApprovalAsk{Move: *move})
	u.keep(promised, "the move is not approved", func() bool { return !u.nodes[u.outside()].charter().Knows(0, move.Next()) })
	if *asked == 0 {
		t.Fatal("the test needs an arbiter that lacks only seat 1's word")
	}
	u.expectNoOtherAnswer(newer)
	u.expectValue(newer)
}
