package server

import (
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/knownbug"
	"quayside.example/ledgerwatch/internal/storage"
)

// releasingUnion has two outside witnesses, so that a log is released although both other holders are away.
func releasingUnion(t *testing.T) *union {
	u := bootUnionOf(t, 5, shortRetention, firstSeeds, noMoves)
	u.start(u.charter.Outside(0)[1], storage.NewMemory(), firstBoot)
	u.put(theKey, truth)
	return u
}

// expectFlatLog goes on calling a shard that has stopped.
func (u *union) expectFlatLog() {
	u.t.Helper()
	after := func(calls int) uint64 {
		for range calls {
			u.expectNoRead()
		}
		return u.node(0).Status(0).LogBytes
	}
	if early, late := after(6), after(18); late > 2*early {
		u.t.Fatalf("the log has grown from %d bytes after three times grace to %d after twelve", early, late)
	}
}

// One server is down, and the other two have restarted, so the shard waits. A client goes on calling it.
func TestLogOfAStoppedShardStaysFlat(t *testing.T) {
	t.Parallel()
	u := releasingUnion(t)
	disk := u.backup(2)
	u.switchOff(2)
	u.losePower(0, 2)
	u.losePower(1, 2)
	u.expectFlatLog()
	u.start(u.seats[2], disk, 2)
	u.expectHealth()
}

// Two servers are down, so nobody is left to certify a checkpoint of the third.
func TestLogOfALoneReplicaStaysFlat(t *testing.T) {
	knownbug.Open(t, "H32", "the log has grown")
	u := releasingUnion(t)
	u.switchOff(1)
	u.switchOff(2)
	u.expectFlatLog()
}

// Seat 2 is down, so seat 1 cannot join after its restart. It may be following a side branch unless it had joined before.
func TestWitnessThatWaitsSignsOnlyAfterGraceAndOnItsOwnDisk(t *testing.T) {
	t.Parallel()
	for _, ownDisk := range []bool{true, false} {
		u := releasingUnion(t)
		u.switchOff(2)
		if ownDisk {
			u.losePower(1, 2)
		} else {
			u.start(u.seats[1], storage.NewMemory(), 2)
		}
		signed, grace := false, u.charter.Limits().Grace
		u.observe(func(from, _ charter.ID, f frame.Frame) {
			signed = signed || from == u.seats[1] && is[*frame.Certificates](f)
		})
		u.keep(grace, "it signs nothing", func() bool { return !signed })
		if u.run(grace / 2); signed != ownDisk || !u.view(1).Waiting {
			t.Fatalf("on its own disk: %t; has signed: %t\n%s", ownDisk, signed, u)
		}
	}
}
