package server

import (
	"slices"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/storage"
)

// Nobody cheats, and no disk is lost. A move is marked, and its arbiter is drained. Then the power fails before anyone has approved the move.
func TestMarkedMoveOutlastsAPowerCutBesideAFormerArbiter(t *testing.T) {
	t.Parallel()
	u := paidUnion(t, 7, soonAbsent)
	arbiter := u.outside()
	loseAll[*frame.ApprovalAsk](u)
	u.amend(u.naming(charter.DrainServer, u.seats[2])...)
	u.await(promised, "both stayers have the mark", func() bool { return u.shard(0).replica.Marked() && u.shard(1).replica.Marked() })
	u.amend(u.naming(charter.DrainServer, arbiter)...)
	for _, id := range []charter.ID{arbiter, u.seats[0], u.seats[1]} {
		delete(u.stamps, id)
		u.start(id, u.nodes[id].Disk.(*storage.Memory).Crash(), 7)
	}
	u.intercept = nil
	if u.run(promised); u.node(0).charter().Roster(0).Number == 0 {
		t.Fatalf("the seat has not moved\n%s", u)
	}
	u.expectValue(paid)
	u.confirm()
}

// The arbiter has run since the union was founded, and has heard all three holders. A successor takes a seat, answers it nothing, and dies.
func TestSeatOfASuccessorThatNeverAnsweredTheArbiterMoves(t *testing.T) {
	u := paidUnion(t, 6, soonAbsent)
	u.run(patience)
	first := u.seats
	u.lose(func(from, _ charter.ID, f frame.Frame) bool {
		return is[*frame.RosterAnswer](f) && !slices.Contains(first[:], from)
	})
	u.drainSeat()
	u.awaitSettled(func(r charter.Roster) bool { return r.Number == 1 })
	u.switchOff(2)
	u.intercept = nil
	if u.run(absence + promised); u.node(0).charter().Roster(0).Number == 1 {
		t.Fatal("the dead server keeps its seat")
	}
	u.expectValue(paid)
}

// The arbiter starts again once the successor is dead. The two that stay may be a rogue and one that it has cut off from a later move.
func TestArbiterThatHasHeardOnlyTheStayersMovesNoSuccessor(t *testing.T) {
	t.Parallel()
	u := paidUnion(t, 6, soonAbsent)
	u.run(patience)
	leaver := u.seats[2]
	u.drainSeat()
	u.awaitSettled(func(r charter.Roster) bool { return r.Number == 1 })
	u.switchOff(2)
	c := u.node(0).charter()
	arbiter := c.Arbiter(0, c.Roster(0))
	delete(u.stamps, arbiter)
	u.start(arbiter, u.nodes[arbiter].Disk.(*storage.Memory).Crash(), 7)
	u.run(patience)
	u.nodes[arbiter].noteAnswer(check{leaver, 0}, 1) // as if it had been asked, and knew of the move
	u.keep(absence+promised, "no seat has moved", func() bool { return u.node(0).charter().Roster(0).Number == 1 })
	if !u.shard(0).replica.Marked() {
		t.Fatal("no move waits for its approval")
	}
}

// Nobody cheats. Two arbiters in turn are given seats by waivers, so each is a former that must hear the other. All reboot before any has.
func TestFormerArbitersWaitInNoCircleAfterWaiversAndAReboot(t *testing.T) {
	t.Parallel()
	for name, marked := range map[string]bool{"no move is under way": false, "a move is marked": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := paidUnion(t, 7, soonAbsent)
			if loseAll[*frame.ApprovalAsk](u); marked {
				u.amend(u.naming(charter.DrainServer, u.seats[2])...)
				u.await(promised, "both stayers have the mark", func() bool { return u.shard(0).replica.Marked() && u.shard(1).replica.Marked() })
			}
			loseAll[*frame.RosterAsk](u)
			for _, seat := range []int{2, 1} {
				u.seats[seat] = u.newest().Arbiter(0, u.newest().Roster(0))
				u.amend(u.newest().Waiver(0, u.seats))
				u.run(patience)
			}
			clear(u.stamps)
			for _, id := range u.charter.Servers() {
				u.start(id, u.nodes[id].Disk.(*storage.Memory).Crash(), 7)
			}
			confirmed := u.writeUnconfirmed()
			u.expectUnconfirmed(confirmed)
			u.intercept = nil
			u.await(patience, "a write is confirmed", confirmed)
		})
	}
}
