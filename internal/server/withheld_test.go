package server

import (
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/replica"
)

// askApproval has the rogue in seat 0 bring a move. If the approver asks, both stayers have just said that they hold it, wherever they are now.
func (u *union) askApproval(approver charter.ID, move *charter.Move) {
	u.deliver(u.seats[0], approver, &frame.ApprovalAsk{Move: *move})
	if n := u.nodes[approver]; n != nil && n.affirmations[vacancy{0, move.Seat}] != nil {
		answer := &frame.MoveAnswer{Token: n.affirmations[vacancy{0, move.Seat}].token, Stream: chain.MaxPosition}
		for _, stayer := range move.Stayers() {
			u.deliver(stayer, approver, answer)
		}
	}
}

// A withholding is a union whose rogue, in seat 0, has kept back the certified move of seat 2. It has another branch with that seat.
type withholding struct {
	*union
	far    *union
	move   *charter.Move
	branch *storage.Memory // the rogue's disk, with the move's mark
	beyond uint64          // seat 1 has certified a checkpoint of that after this position, which the other branch does not reach
}

// spreadNoEvidence keeps the rogue's own challenges, and the signatures in them, from betraying its fork.
func (u *union) spreadNoEvidence() {
	u.lose(func(from, _ charter.ID, f frame.Frame) bool { return from == u.seats[0] && is[*frame.Evidence](f) })
}

func newWithholding(t *testing.T) withholding {
	u := withholding{union: sideOfPartition(t, 1), far: sideOfPartition(t, 2)}
	delete(u.far.nodes, u.charter.Outside(0)[1])
	u.spreadNoEvidence()
	u.move = u.withholdMove()
	u.spreadNoEvidence()
	loseAll[*frame.ApprovalAsk](u.union)
	s := u.shard(0)
	for range 5000 {
		s.logEvent(replica.Install, 0)
	}
	u.beyond = u.head(0).Position
	s.logEvent(replica.Checkpoint, 0)
	u.put("other", "v")
	u.run(promised)
	u.branch = u.backup(0)
	u.switchOff(0)
	u.startClient(5)
	u.run(patience)
	u.intercept = nil
	u.spreadNoEvidence()
	return u
}

// refillFromOtherBranch has seat 1 lose its disk, and join the leaver and the rogue's other process.
func (u withholding) refillFromOtherBranch() {
	u.takeIn(u.far, u.seats[2])
	u.takeIn(u.far, u.seats[0])
	u.start(u.seats[1], storage.NewMemory(), 2)
	u.await(promised, "it is refilled", func() bool { return u.view(1).CaughtUp })
}

// affirmAsRogue has the rogue say yes to every approver, and counts how often it is asked.
func (u withholding) affirmAsRogue() (asked *int) {
	asked = new(int)
	u.observe(func(from, to charter.ID, f frame.Frame) {
		if ask, ok := f.(*frame.MoveAsk); ok && to == u.seats[0] {
			*asked++
			u.answer(to, from, &frame.MoveAnswer{Token: ask.Token, Stream: 1})
		}
	})
	return asked
}

func (u withholding) expectNoMove() {
	u.t.Helper()
	u.keep(patience, "the move is not approved", func() bool { return u.nodes[u.outside()].charter().Roster(0).Number == 0 })
}

// Had the move gone through, the shard would stop, and its status would name a waiver. Under that the rogue's first branch
// would be the one that has gone on, and seat 1 would give way to it.
func TestWithheldMoveAndAWaiverUndoNoConfirmedWrite(t *testing.T) {
	t.Parallel()
	u := newWithholding(t)
	u.refillFromOtherBranch()
	u.put(theKey, newer)
	u.confirm()

	asked := u.affirmAsRogue()
	u.switchOff(0)
	u.deliver(u.seats[0], u.outside(), &frame.ApprovalAsk{Move: *u.move})
	u.run(patience)
	if c := u.node(1).charter(); *asked == 0 || c.Roster(0).Number != 0 {
		t.Errorf("the rogue was asked %d times, and the roster is %d", *asked, c.Roster(0).Number)
	}
	u.amend(u.node(1).charter().Waiver(0, u.shard(1).roster.Seats))
	u.start(u.seats[0], u.branch, 9)
	certified := &u.shard(0).certificates
	certified.list = slices.DeleteFunc(certified.list, func(c evidence.Certificate) bool { return c.Checkpoint.Position <= u.beyond })
	u.observe(func(_, to charter.ID, f frame.Frame) {
		if ask, ok := f.(*frame.SegmentAsk); ok && to == u.seats[0] {
			ask.Need, ask.AnyCertificate = 2*u.beyond, true
		}
	})
	u.offerOnlySkips()
	u.ignoreReminders(0)
	u.run(3 * promised)
	u.startClient(77)
	u.expectNoOtherAnswer(newer)

	u.switchOff(0)
	u.start(u.charter.Outside(0)[1], storage.NewMemory(), firstBoot)
	u.reseatWithoutRogue()
	u.expectValue(newer)
}

// Seat 1 says that it holds the move, and loses its disk a moment later. The rogue answers only after that.
func TestStayersWordOnAMoveIsLostWithItsDisk(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"the arbiter", "the arbiter, which only the leaver asks", "the leaver"} {
		t.Run(name, func(t *testing.T) {
			u := newWithholding(t)
			approver := u.outside()
			if name == "the leaver" {
				approver = u.seats[2]
				u.takeIn(u.far, approver)
				u.lose(func(_, _ charter.ID, f frame.Frame) bool { return is[*frame.Parcel](f) || is[*frame.Report](f) })
			}
			u.deliver(u.seats[0], approver, &frame.ApprovalAsk{Move: *u.move})
			a := u.nodes[approver].affirmations[vacancy{0, u.move.Seat}]
			u.await(patience, "seat 1 has answered", func() bool { return a.streams[1] != 0 })
			u.switchOff(1)
			u.step()
			u.intercept = nil
			u.spreadNoEvidence()
			u.lose(func(from, _ charter.ID, f frame.Frame) bool {
				return is[*frame.RosterAsk](f) && (from == u.seats[0] || from == u.seats[1] && name != "the arbiter" || from == u.seats[2] && name == "the arbiter")
			})
			token := a.token
			u.refillFromOtherBranch()
			if u.run(time.Second); u.now > a.until {
				t.Fatal("the test needs a refill before the answer has lapsed")
			}
			u.deliver(u.seats[0], approver, &frame.MoveAnswer{Token: token, Stream: u.stream(0).Number})
			u.deliver(u.seats[0], approver, &frame.MoveAnswer{Token: a.token, Stream: u.stream(0).Number})
			u.expectNoMove()
			u.expectTruth()
		})
	}
}

func TestLeaverKeepsNoSeatByAskingAboutMoves(t *testing.T) {
	u, spare := movingUnion(t)
	leaver := u.seats[2]
	u.switchOff(2)
	u.every(moment, func() { u.deliver(leaver, spare, &frame.RosterAsk{Rosters: []frame.RosterNumber{{}}}) })
	u.expectSeat(2, spare)
	u.expectTruth()
}

// Seat 1 restarts out of the leaver's hearing, and says that it holds the move. Its disk then goes back to
// before the move, so the leaver lets it join under a lower number than the one that it answered in.
func TestStayersWordOnAMoveIsLostWhenItsDiskGoesBack(t *testing.T) {
	t.Parallel()
	u := newWithholding(t)
	leaver := u.seats[2]
	for seed := range uint64(3) {
		u.restartProcess(1, 2+seed)
		u.run(time.Second)
	}
	u.takeIn(u.far, leaver)
	u.lose(func(_, _ charter.ID, f frame.Frame) bool { return is[*frame.Parcel](f) || is[*frame.Report](f) })
	u.deliver(u.seats[0], leaver, &frame.ApprovalAsk{Move: *u.move})
	a := u.nodes[leaver].affirmations[vacancy{0, u.move.Seat}]
	u.await(patience, "seat 1 has answered", func() bool { return a.streams[1] != 0 })
	u.switchOff(1)
	u.step()
	u.intercept = nil
	u.spreadNoEvidence()
	u.lose(func(_, to charter.ID, f frame.Frame) bool { return is[*frame.RosterAsk](f) && to == leaver })
	u.takeIn(u.far, u.seats[0])
	u.start(u.seats[1], sideOfPartition(t, 1).backup(1), 7)
	u.put(theKey, newer)
	if u.confirm(); u.now > a.until || u.stream(1).Number > a.streams[1] {
		t.Fatal("the test needs a confirmation in a lower stream, before the answer has lapsed", u.now, a.until, u.stream(1), a.streams)
	}
	u.deliver(u.seats[0], leaver, &frame.MoveAnswer{Token: a.token, Stream: u.stream(0).Number})
	u.expectNoMove()
	u.expectValue(newer)
}

// The move that the rogue has kept will never be approved. It brings that again and again, while its own seat is to move.
func TestWithheldMoveHoldsUpNoOther(t *testing.T) {
	t.Parallel()
	u := newWithholding(t)
	u.refillFromOtherBranch()
	u.run(patience)
	u.switchOff(0)
	u.observe(func(from, to charter.ID, f frame.Frame) {
		if is[*frame.MoveAsk](f) && from == u.outside() && to == u.seats[2] {
			u.deliver(u.seats[0], from, &frame.ApprovalAsk{Move: *u.move})
		}
	})
	u.expectSeat(0, u.outside())
	u.expectTruth()
}
