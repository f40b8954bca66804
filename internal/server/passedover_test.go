package server

import (
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/knownbug"
	"quayside.example/ledgerwatch/internal/storage"
)

// Waivers that seat no honest copy of a confirmed write.

// expectNoConfirmedMiss lets a new client's read miss the newer write only if that read stays unconfirmed.
func (u *union) expectNoConfirmedMiss() {
	u.t.Helper()
	u.startClient(12)
	read, err := u.try(readOfTheKey)
	confirmed := func() bool { _, confirmed := u.session.Confirmation(read); return confirmed }
	if err == nil && string(read.Value) != newer && u.happens(promised/2, confirmed) {
		u.t.Fatal("a confirmed read misses a confirmed write")
	}
}

// The rogue has approved the move, taken the seat, and denies both. Only the leaver's copy is left.
func TestTwoLostDisksBesideARogueLoseNoConfirmedWrite(t *testing.T) {
	knownbug.Open(t, "L95", "a confirmed read misses a confirmed write")
	t.Parallel()
	_, far := denyMove(t)
	far.start(far.seats[0], storage.NewMemory(), 2)
	far.start(far.seats[1], storage.NewMemory(), 2)
	far.amend(far.newest().Waiver(0, far.seats))
	far.run(patience)
	far.expectNoConfirmedMiss()
}

// Seat 2 is cut off, and taken for dead. Seat 1 loses its disk, and the rogue shows a copy from before the write.
func TestWaiverThatLeavesOutTheLastHonestCopyLosesNoConfirmedWrite(t *testing.T) {
	knownbug.Open(t, "L96", "a confirmed read misses a confirmed write")
	t.Parallel()
	u := paidUnion(t, 5, noMoves)
	old, last := u.backup(0), u.node(2)
	u.put(theKey, newer)
	u.confirm()
	u.switchOff(2)
	u.rogue(0)
	u.start(u.seats[0], old, 2)
	u.start(u.seats[1], storage.NewMemory(), 2)
	u.amend(u.newest().Waiver(0, [...]charter.ID{u.seats[0], u.seats[1], u.charter.Outside(0)[1]}))
	u.run(patience)
	u.expectNoConfirmedMiss()
	u.nodes[u.seats[2]] = last
	u.run(patience)
	u.expectNoConfirmedMiss()
}
