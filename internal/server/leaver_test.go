package server

import (
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/knownbug"
	"quayside.example/ledgerwatch/internal/storage"
)

// stallMove has seat 2 crash, and its move to the arbiter committed. The arbiter then falls silent, seat 1 loses power,
// and seat 2 comes back. So the move is marked, and seat 1 does not certify it.
func stallMove(t *testing.T) (u *union, arbiter *Node) {
	u = bootUnion(t, longRetention, firstSeeds, movesSoon)
	u.put(theKey, truth)
	u.confirm()
	arbiter, disk := u.nodes[u.outside()], u.node(2).Disk.(*storage.Memory).Crash()
	u.switchOff(2)
	u.await(promised, "the move is committed", func() bool { return u.shard(0).replica.Vacating() != nil })
	u.switchOffOutsider()
	u.losePower(1, 2)
	u.start(u.seats[2], disk, 2)
	u.await(promised, "the move is marked", func() bool { return u.shard(0).replica.Marked() && u.shard(1).replica.Marked() })
	return u, arbiter
}

func (u *union) awaitLevelLeaver() {
	u.t.Helper()
	u.await(promised, "the leaver has all that is committed", func() bool { return u.view(2).Commit == max(u.view(0).Commit, u.view(1).Commit) })
}

func TestMoveOutlastsAPowerCutBesideASilentArbiter(t *testing.T) {
	knownbug.Open(t, "H66", "in vain until the leaver has all that is committed")
	t.Parallel()
	u, _ := stallMove(t)
	u.put(theKey, newer)
	u.amend(charter.Change{Kind: charter.RevokeClient, Name: "c2"})
	u.awaitLevelLeaver()
}
