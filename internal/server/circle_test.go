package server

import (
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/knownbug"
	"quayside.example/ledgerwatch/internal/storage"
)

// Nobody cheats, and no disk is lost. A move is marked, and its arbiter is drained. Then the power fails before anyone has approved the move.
func TestMarkedMoveOutlastsAPowerCutBesideAFormerArbiter(t *testing.T) {
	knownbug.Open(t, "H92", "the seat has not moved")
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
