package server

import (
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/knownbug"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/replica"
)

// denyMove has seats 0 and 1, which are honest, give seat 2 to the arbiter, and confirm a write. The arbiter is the rogue.
// On the far side, which has only seat 2 and two spare servers, it denies that move.
func denyMove(t *testing.T) (near, far *union) {
	near, far = sideOfPartition(t, 1), sideOfPartition(t, 2)
	arbiter := near.outside()
	before := near.nodes[arbiter].Disk.(*storage.Memory).Clone()
	near.awaitMove(1)
	near.put(theKey, newer)
	near.confirm()

	far.switchOff(0)
	far.rogues[arbiter] = true
	far.start(arbiter, before, 2)
	far.start(far.charter.Outside(0)[2], storage.NewMemory(), firstBoot)
	return near, far
}

// The firms replace both holders that know of the move.
func TestWaiverThatLeavesOutBothStayersHidesNoConfirmedWrite(t *testing.T) {
	t.Parallel()
	near, far := denyMove(t)
	spare := far.charter.Outside(0)
	far.amend(far.newest().Waiver(0, [...]charter.ID{spare[1], spare[2], far.seats[2]}))
	far.run(patience)
	far.expectUnconfirmed(far.writeUnconfirmed())
	far.expectAwaitedArbiters(2, min(far.seats[0], far.seats[1]), max(far.seats[0], far.seats[1]))

	// The stayers bring news of the move, and the rogue, as its successor, says that it has nothing that the shard lacks.
	far.takeIn(near, far.seats[0])
	far.takeIn(near, far.seats[1])
	far.run(patience)
	far.expectStopped()
	far.amend(far.node(1).charter().Waiver(0, [...]charter.ID{far.seats[0], far.seats[1], spare[0]}))
	far.run(promised)
	far.startClient(13)
	far.expectValue(newer)
}

// One stayer is back on an empty disk, and keeps its seat. Only the other knows of the move.
func TestWaiverBesideALostDiskHidesNoConfirmedWrite(t *testing.T) {
	t.Parallel()
	_, far := denyMove(t)
	far.start(far.seats[1], storage.NewMemory(), 2)
	far.amend(far.newest().Waiver(0, [...]charter.ID{far.charter.Outside(0)[1], far.seats[1], far.seats[2]}))
	far.run(promised)
	far.expectUnconfirmed(far.writeUnconfirmed())
	far.expectAwaitedArbiters(2, far.seats[0])
}

func TestWaiverWaitsForADeadHolderOnlyIfNoOtherTwoCanVouch(t *testing.T) {
	t.Parallel()
	replace := func(t *testing.T, meanwhile func(*union), dead ...replica.Seat) *union {
		t.Parallel()
		u := bootUnionOf(t, 6, promised, firstSeeds, noMoves)
		u.put(theKey, truth)
		u.losePower(2, 2) // after which it hears both peers
		u.run(patience)
		seats := u.seats
		for i, seat := range dead {
			u.switchOff(seat)
			seats[seat] = u.charter.Outside(0)[1+i]
			u.start(seats[seat], storage.NewMemory(), firstBoot)
		}
		meanwhile(u)
		u.amend(u.newest().Waiver(0, seats))
		u.run(patience)
		u.expectTruth()
		return u
	}
	t.Run("one is dead", func(t *testing.T) {
		u := replace(t, func(*union) {}, 0)
		u.await(patience, "a write is confirmed", u.writeUnconfirmed())
	})
	t.Run("two are, and one is started on an empty disk", func(t *testing.T) {
		u := replace(t, func(*union) {}, 0, 1)
		confirmed := u.writeUnconfirmed()
		u.start(u.seats[0], storage.NewMemory(), 2)
		u.expectUnconfirmed(confirmed)
		u.expectAwaitedArbiters(2, u.seats[1])
		u.start(u.seats[1], storage.NewMemory(), 2)
		u.await(patience, "it is confirmed once the other is too", confirmed)
	})
	t.Run("one is dead, another reboots, and grace passes", func(t *testing.T) {
		u := replace(t, func(u *union) { u.losePower(1, 3) }, 0)
		u.expectUnconfirmed(u.writeUnconfirmed())
		u.expectAwaitedArbiters(2, u.seats[0])
		u.run(u.charter.Limits().Grace)
		u.await(promised, "a write is confirmed", u.writeUnconfirmed())
	})
}

// sayNoMoveFor has a server that is down say that it knows of no move, and nothing else.
func (u *union) sayNoMoveFor(id charter.ID) {
	u.observe(func(from, to charter.ID, f frame.Frame) {
		if ask, ok := f.(*frame.RosterAsk); ok && to == id {
			u.deliver(to, from, (*frame.RosterAnswer)(ask))
		}
	})
}

// Nobody cheats. One holder is dead, another has lost its disk, and a waiver replaces the first.
func TestDeadHolderHoldsUpNoConfirmationAfterAWaiver(t *testing.T) {
	knownbug.Open(t, "H95", "in vain until every receipt is settled")
	t.Parallel()
	u := paidUnion(t, 4, noMoves)
	u.switchOff(0)
	u.start(u.seats[1], storage.NewMemory(), 2)
	u.reseatWithoutRogue()
	u.expectValue(paid)
	u.confirm()
}
