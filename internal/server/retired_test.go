package server

import (
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/storage"
)

// An arbiter that was evicted before a waiver can approve no move from that waiver's roster: it would have to
// know of the waiver, and so of its own eviction. There is no rival to wait for.
func TestSeatMovesAlthoughItsArbiterLeftBeforeTheLastWaiver(t *testing.T) {
	t.Parallel()
	u := bootUnionOf(t, 5, longRetention, firstSeeds, movesSoon)
	u.put(theKey, truth)
	old, next := u.outside(), u.charter.Outside(0)[1]
	delete(u.nodes, old)
	u.start(next, storage.NewMemory(), firstBoot)
	u.amend(charter.Change{Kind: charter.EvictServer, Name: u.charter.Member(old).Name})
	u.amend(u.newest().Waiver(0, u.seats))
	u.run(patience)
	u.expectTruth()
	u.switchOff(1)
	u.await(promised, "the seat of the absent server has moved", func() bool { return u.shard(2).roster.Seats[1] == next })
	u.expectTruth()
}

// With no waiver in between the wait is needed, and the status must say for whom it is.
func TestStatusNamesTheArbitersThatAMoveWaitsFor(t *testing.T) {
	t.Parallel()
	u := bootUnionOf(t, 5, longRetention, firstSeeds, movesSoon)
	old, next := u.outside(), u.charter.Outside(0)[1]
	delete(u.nodes, old)
	u.start(next, storage.NewMemory(), firstBoot)
	u.run(patience)
	u.expectAwaitedArbiters(2)
	u.switchOff(1)
	u.run(promised)
	u.expectAwaitedArbiters(2, old)
	u.amend(charter.Change{Kind: charter.EvictServer, Name: u.charter.Member(old).Name})
	u.run(patience)
	u.expectAwaitedArbiters(2, old, next)
}
