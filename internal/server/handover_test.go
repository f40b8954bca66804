package server

import (
	"strings"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/replica"
)

// The arbiter hands over on the far side. Its machine stays up, and it comes back on the near side, on an image from before the waiver.
func TestFormerArbiterThatGoesBackApprovesNothing(t *testing.T) {
	t.Parallel()
	near, far := sideOfPartition(t, 1), sideOfPartition(t, 2)
	arbiter := near.outside()
	image := near.nodes[arbiter].Disk.(*storage.Memory).Clone()
	far.stamps[arbiter] = near.stamps[arbiter]
	far.start(arbiter, image.Clone(), 2)
	far.amend(far.newest().Waiver(0, [...]charter.ID{far.seats[0], far.charter.Outside(0)[1], far.seats[2]}))
	far.run(patience)
	far.put(theKey, newer)
	far.confirm()

	near.stamps[arbiter] = far.stamps[arbiter]
	near.start(arbiter, image, 3)
	near.await(promised, "a move is certified", func() bool { return near.shard(1).replica.Marked() })
	near.expectUnconfirmed(near.writeUnconfirmed())
	near.expectAwaitedArbiters(1, arbiter)
	far.expectValue(newer)
}

// The former arbiter is cut off when it is drained, and so counts `grace` from later than the next. That one has
// counted it out, may have approved a move of seat 2 by itself, and has lost its disk. Only seat 1 would know.
func TestFormerArbiterThatCountsGraceLateSparesNoLeaversWord(t *testing.T) {
	t.Parallel()
	u := bootUnionOf(t, 5, promised, firstSeeds, movesSoon)
	former, next, grace := u.outside(), u.charter.Outside(0)[1], u.charter.Limits().Grace
	cutOff, leaver := u.nodes[former], u.node(1)
	u.switchOffOutsider()
	u.start(next, storage.NewMemory(), firstBoot)
	u.amend(u.naming(charter.DrainServer, former)...)
	u.run(grace * 3 / 4)
	u.nodes[former] = cutOff
	u.await(grace/2, "the next may approve by itself", func() bool { return u.nodes[next].settled.version == 1 })
	u.switchOff(1)
	u.start(next, storage.NewMemory(), 2)
	u.keep(grace/2, "no seat has moved", func() bool { return u.shard(2).roster.Number == 0 })
	if !u.shard(2).replica.Marked() {
		t.Fatal("no move waits for its approval")
	}
	u.nodes[u.seats[1]] = leaver
	u.awaitMove(2)
}

// longAfterAnArbiter returns a union whose first arbiter was evicted, and has been gone for `grace`.
func longAfterAnArbiter(t *testing.T) (u *union, arbiter charter.ID) {
	u = bootUnionOf(t, 5, shortRetention, firstSeeds, movesSoon)
	arbiter = u.charter.Outside(0)[1]
	u.put(theKey, truth)
	u.switchOffOutsider()
	u.start(arbiter, storage.NewMemory(), firstBoot)
	u.amend(u.naming(charter.EvictServer, u.outside())...)
	u.run(u.charter.Limits().Grace + patience)
	return u, arbiter
}

// An empty disk does not know how old an amendment is.
func TestEmptyDisksWaitForNoArbiterThatIsLongGone(t *testing.T) {
	t.Parallel()
	t.Run("two holders'", func(t *testing.T) {
		t.Parallel()
		u, _ := longAfterAnArbiter(t)
		u.start(u.seats[1], storage.NewMemory(), 2)
		u.start(u.seats[2], storage.NewMemory(), 2)
		u.amend(u.newest().Waiver(0, u.seats))
		u.run(2 * patience)
		u.expectTruth()
		u.await(2*patience, "a write is confirmed", u.writeUnconfirmed())
	})
	t.Run("the arbiter's", func(t *testing.T) {
		t.Parallel()
		u, arbiter := longAfterAnArbiter(t)
		u.start(arbiter, storage.NewMemory(), 2)
		u.run(patience)
		u.switchOff(1)
		u.await(promised/2+patience, "the seat has moved", func() bool { return u.shard(2).roster.Number > 0 })
	})
}

// An evicted server's key may be in the rogue's hands.
func TestOneFirmsWordSettlesNoAmendment(t *testing.T) {
	t.Parallel()
	u := bootUnionOf(t, 5, longRetention, firstSeeds)
	u.amend(u.naming(charter.EvictServer, u.outside())...)
	n := u.node(2)
	for i, from := range []charter.ID{u.seats[0], u.seats[0], u.outside(), u.client, u.seats[1]} {
		if n.settled.version != 0 {
			t.Fatalf("it is settled after %d answers", i)
		}
		u.deliver(from, u.seats[2], &frame.RosterAnswer{Asker: n.incarnation, Settled: 9})
	}
	if n.settled.version != 1 {
		t.Errorf("version %d is settled, and not the newest that it knows", n.settled.version)
	}
}

// A waiver misses the move, and the successor loses its disk. Only the stayer that is left out has the confirmed write.
func TestShardWaitsForAStayerOfAMissedMove(t *testing.T) {
	t.Parallel()
	for name, seatsItFirst := range map[string]bool{"that waiver leaves it out": false, "a second one does": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			near, far := forgetMove(t, func(*union, *storage.Memory) {})
			stayer, spare := far.seats[1], far.charter.Outside(0)[1]
			if seatsItFirst {
				far.amend(far.newest().Waiver(0, far.seats))
			}
			far.amend(far.newest().Waiver(0, [...]charter.ID{far.seats[0], spare, far.seats[2]}))
			far.run(patience)
			far.takeIn(near, stayer)
			far.start(far.outside(), storage.NewMemory(), 2)
			far.run(promised)
			far.expectStopped()
			far.expectAwaitedArbiters(2, stayer)
			far.start(spare, storage.NewMemory(), 2)
			far.goOnFrom(stayer)
		})
	}
}

// A union of four has no two new servers to seat beside a successor that a waiver has missed.
func TestMissedSuccessorRefillsTwoHoldersThatAreEmptied(t *testing.T) {
	t.Parallel()
	far, successor := missMove(t)
	if advice := far.nodes[successor].byShard[0].adviceIfPassedOver(); !strings.Contains(advice, "`ledgerwatch status` names") {
		t.Errorf("its log says: %s", advice)
	}
	far.start(far.seats[1], storage.NewMemory(), 3)
	far.start(far.seats[2], storage.NewMemory(), 3)
	far.amend(far.nodes[successor].charter().Waiver(0, [...]charter.ID{successor, far.seats[1], far.seats[2]}))
	far.run(promised)
	far.startClient(13)
	far.expectValue(newer)
	far.confirm()
}

// All are connected again, and the holders know that the waiver has missed a move. They may refuse the read.
func TestPlainReadAfterAMissedMoveLacksNoConfirmedWrite(t *testing.T) {
	t.Parallel()
	near, far := forgetMove(t, func(far *union, old *storage.Memory) { far.start(far.seats[1], old, 2) })
	far.amend(far.newest().Waiver(0, far.seats))
	far.takeIn(near, near.outside())
	far.run(promised)
	if read, err := far.try(readOfTheKey); err == nil && string(read.Value) != newer {
		t.Fatalf("a read misses a confirmed write: it gives %q", read.Value)
	}
}

// A server may be switched off as soon as it has no office, at any moment between two of the holders' chores.
func TestFormerHandsOverWithinAMoment(t *testing.T) {
	t.Parallel()
	for offset := time.Duration(0); offset < time.Second; offset += 250 * time.Millisecond {
		u := bootUnionOf(t, 5, longRetention, firstSeeds, noMoves)
		u.put(theKey, truth)
		u.run(2*time.Second + offset)
		u.amend(charter.Change{Kind: charter.DrainServer, Name: u.charter.Member(u.outside()).Name})
		u.run(300 * time.Millisecond)
		for seat := range u.seats {
			if s := u.shard(replica.Seat(seat)); s.n.charter().Version() != 1 || len(s.doubt.formers) > 0 {
				t.Errorf("at an offset of %v, seat %d has had no handover after 300 ms", offset, seat)
			}
		}
	}
}

// The drained arbiter is switched off, and only then does a holder die. Seat 0 says that the arbiter has handed over, true or not.
func TestSeatMovesWithoutAFormerArbiterOnlyIfItHasHandedOver(t *testing.T) {
	t.Parallel()
	for _, handsOver := range []bool{true, false} {
		u := bootUnionOf(t, 5, longRetention, firstSeeds, movesSoon)
		old, next := u.outside(), u.charter.Outside(0)[1]
		u.start(next, storage.NewMemory(), firstBoot)
		u.put(theKey, truth)
		u.lose(func(from, to charter.ID, _ frame.Frame) bool { return !handsOver && from == old && to != u.seats[0] })
		u.amend(u.naming(charter.DrainServer, old)...)
		u.run(patience)
		delete(u.nodes, old)
		u.switchOff(1)
		if handsOver {
			u.awaitMove(2)
			u.expectTruth()
			continue
		}
		u.keep(promised, "no seat has moved", func() bool { return u.shard(2).roster.Number == 0 })
		if !u.shard(2).replica.Marked() || u.shard(0).handedOver() != 1 {
			t.Error("no move waits on the word of one stayer")
		}
	}
}

// The drained server is no arbiter while it runs. Then the arbiter is given a seat, which makes that server the next roster's former one.
func TestServerThatWasSwitchedOffIsNotAwaitedAfterALaterMove(t *testing.T) {
	t.Parallel()
	u := moveAfterADrain(t, func(u *union, _ charter.ID) { u.run(patience) }, func(*union) {})
	u.losePower(2, 9)
	u.put(theKey, newer)
	u.confirm()
}

// Only one of the next roster's holders has had that server's own answer.
func TestAdvanceHandoverOutlivesALostDisk(t *testing.T) {
	t.Parallel()
	u := moveAfterADrain(t, func(u *union, _ charter.ID) { u.run(patience) }, refillThirdSeat)
	u.losePower(2, 9)
	u.put(theKey, newer)
	u.confirm()
}

// The drained server has answered only seat 0, which could as well be lying.
func TestOnePeersWordIsNoAdvanceHandover(t *testing.T) {
	t.Parallel()
	u := moveAfterADrain(t, func(u *union, drained charter.ID) {
		u.lose(func(from, to charter.ID, f frame.Frame) bool {
			return from == drained && to != u.seats[0] && is[*frame.RosterAnswer](f)
		})
		u.run(patience)
	}, refillThirdSeat)
	if len(u.shard(0).doubt.formers) != 0 || len(u.shard(2).doubt.formers) != 1 {
		t.Fatalf("seat 0 awaits %v, and seat 2 %v", u.shard(0).doubt.formers, u.shard(2).doubt.formers)
	}
}

func refillThirdSeat(u *union) {
	u.loseDisk(2, storage.NewMemory(), 8)
	u.run(patience)
}

// moveAfterADrain drains a server and switches it off. Seat 1 then moves, which makes that server a former arbiter.
func moveAfterADrain(t *testing.T, whileItRuns func(u *union, drained charter.ID), beforeMove func(*union)) *union {
	u := bootUnionOf(t, 6, longRetention, firstSeeds, movesSoon)
	outside := u.charter.Outside(0)
	drained := outside[1]
	u.start(drained, storage.NewMemory(), firstBoot)
	u.start(outside[2], storage.NewMemory(), firstBoot)
	u.put(theKey, truth)
	u.amend(u.naming(charter.DrainServer, drained)...)
	whileItRuns(u, drained)
	delete(u.nodes, drained)
	beforeMove(u)
	u.switchOff(1)
	u.awaitMove(2)
	if formers := u.node(2).charter().Formers(0, 0); len(formers) != 1 || formers[0].ID != drained {
		t.Fatalf("the formers are %+v, so the test shows nothing", formers)
	}
	u.seats = u.shard(2).roster.Seats
	u.run(patience)
	return u
}

// The drained arbiter runs on, with its note of the process that seat 2 had before it lost its disk.
func TestFormerArbitersNoteHoldsUpNoMoveAfterALostDisk(t *testing.T) {
	t.Parallel()
	u := paidUnion(t, 5, movesSoon)
	u.amend(u.naming(charter.DrainServer, u.outside())...)
	u.run(patience)
	u.loseDisk(2, storage.NewMemory(), 2)
	u.run(patience)
	u.switchOff(1)
	u.awaitMove(2)
	u.expectValue(paid)
}
