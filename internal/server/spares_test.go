package server

import (
	"slices"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/replica"
)

// A server keeps the versions of the records that it gives up, until it or the shard's holders have them again.

// versionsOf returns how many of the disputed key's versions any server supplies.
func (u *union) versionsOf(server charter.ID) int {
	u.t.Helper()
	newest := u.do(session.Op{Kind: replica.Get, Key: []byte("disputed"), Heads: true}).Heads.OfKey
	list, _ := u.ask(server, func(id uint64) frame.Frame { return &frame.VersionsAsk{ID: id, From: newest, Limit: 10} }).Follow(newest, replica.AlongKey, 0, 10)
	return len(list)
}

func (u *union) hasSpares(id charter.ID) bool { return u.nodes[id].byShard[0].state.HasSpares() }

// The only honest replica that has the versions is drained, while the rogue withholds those that came after them.
// No search behind that stretch gets through.
func TestLeaverKeepsTheVersionsThatNoHolderCanTake(t *testing.T) {
	t.Parallel()
	u := refilledWithoutHistory(t, 2*replica.RootEvery)
	leaver := u.seats[1]
	u.lose(func(_, _ charter.ID, f frame.Frame) bool {
		ask, ok := f.(*frame.VersionsAsk)
		return ok && ask.OrEarlier
	})
	u.retire(charter.DrainServer, 1)
	u.await(2*promised, "the leaver has given up its records", func() bool { return !u.nodes[leaver].byShard[0].seated && !u.hasCopy(leaver) })
	u.run(promised)
	u.start(leaver, u.nodes[leaver].Disk.(*storage.Memory).Clone(), 9)
	u.run(patience)
	u.seats = u.shard(0).roster.Seats
	if u.expectVersions(1, 1, 2); u.versionsOf(leaver) != 3 || !slices.Contains(u.session.FormerHolders(0), leaver) {
		t.Fatalf("the leaver has %d versions of 3, or the client would not ask it", u.versionsOf(leaver))
	}
	u.intercept = nil
	u.await(promised, "it frees them once the holders have them", func() bool { return !u.hasSpares(leaver) })
	u.run(promised)
	u.expectVersions(3, 1, 2)
}

// No rogue. No versions get through for longer than grace, and meanwhile both replicas that stay lose their disks.
func TestLeaverHandsOverItsVersionsEvenAfterGrace(t *testing.T) {
	t.Parallel()
	u := paidUnion(t, 5, shortGrace)
	leaver := u.leaveWithTheOnlyVersions()
	u.run(patience)
	u.intercept = nil
	u.await(promised, "it has freed its versions", func() bool { return !u.hasSpares(leaver) })
	u.run(promised)
	u.expectVersions(3, 0, 1, 2)
}

// blankWithout has seat 1 open blank on a backup, while all frames of one kind are lost.
func blankWithout[T frame.Frame](t *testing.T) *union {
	u := disputedUnion(t)
	u.run(patience)
	loseAll[T](u)
	u.start(u.seats[1], u.markedCopy(1), 9)
	u.await(promised, "it has opened blank", u.shard(1).empty)
	return u
}

// Nobody else supplies anything.
func TestRefilledReplicaTakesVersionsFromItsOwnSpare(t *testing.T) {
	u := blankWithout[*frame.Versions](t)
	u.await(promised, "it has freed the spare", func() bool { return u.shard(1).replica.Installed() != 0 && !u.hasSpares(u.seats[1]) })
	u.intercept = nil
	u.expectVersions(3, 1)
}

// A client leaves out of the discarded writes those that a holder's history has.
func TestLostBranchInASpareIsNoPartOfTheHistory(t *testing.T) {
	t.Parallel()
	u := forkedTrades(t, func(*union) {})
	undone := u.shard(1).replica.NewestVersion()
	u.lose(func(_, to charter.ID, f frame.Frame) bool { return to != u.client && is[*frame.Versions](f) })
	u.await(promised, "seat 1 has given way", u.shard(1).empty)
	u.await(promised, "it is refilled", func() bool { return !u.shard(1).state.HasFallback() })
	supplies := func(ownBranch bool) bool {
		ask := func(id uint64) frame.Frame {
			return &frame.VersionsAsk{ID: id, From: undone, Limit: 1, OwnBranch: ownBranch}
		}
		return len(u.ask(u.seats[1], ask).Versions) > 0
	}
	if kept, own := supplies(false), supplies(true); !kept || own {
		t.Fatalf("the undone write is kept: %t; it is said to be of the replica's branch: %t", kept, own)
	}
}
