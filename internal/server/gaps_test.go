package server

import (
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/replica"
)

// No rogue. All three replicas are refilled in turn before any has fetched the older versions, so those are lost.
// Later one disk goes back. It has nothing that its peers could take, and so no reason to wait for them.
func TestOldDiskIsRefilledAlthoughAllHaveLostTheOlderVersions(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.writeMuch()
	u.writeMuch()
	u.confirm()
	u.loseOlderVersions()
	old := u.backup(2)
	u.put(theKey, newer)
	u.confirm()
	u.start(u.seats[2], old, 3)
	u.await(promised, "the old disk is refilled", func() bool { return u.view(2).CaughtUp })
	u.expectValue(newer)
}

// The same gap. No witness can look up the receipts from within it, so it must give them up.
func TestReceiptsAreSettledAlthoughAllHaveLostTheOlderVersions(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.writeMuch()
	u.writeMuch()
	u.loseOlderVersions()
	u.awaitVerdicts()
}

func (u *union) loseOlderVersions() {
	u.lose(func(_, _ charter.ID, f frame.Frame) bool { return is[*frame.Versions](f) })
	u.loseDisks(0, 1, 2)
	u.intercept = nil
}

// A silent peer may have the versions, and the receipts that wait for them are true.
func TestReceiptsWaitForVersionsThatASilentPeerMayHave(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.writeMuch()
	u.writeMuch()
	u.lose(func(from, _ charter.ID, f frame.Frame) bool { return from == u.seats[0] && is[*frame.Versions](f) })
	u.loseDisks(1, 2)
	u.keep(promised, "the versions do not count as lost", func() bool { return !u.node(1).lostVersions(0) && !u.node(2).lostVersions(0) })
	if missing, _ := u.shard(1).state.Missing(); missing.Revision == 0 {
		t.Fatal("none is missing, so the test shows nothing")
	}
	u.intercept = nil
	u.confirm()
}

// loseDisks has some seats refilled in turn.
func (u *union) loseDisks(seats ...replica.Seat) {
	for _, seat := range seats {
		u.start(u.seats[seat], storage.NewMemory(), 2)
		u.await(promised, "it is refilled", func() bool { return u.view(seat).CaughtUp })
	}
}
