package server

import (
	"cmp"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/replica"
)

// A replica installs a snapshot only once it has followed the log's hash back to its own commit. So some peer must have the strides for that.

func (u *union) expectServiceAgain() {
	u.t.Helper()
	if u.run(5 * promised); !u.servesWithin(promised, readTheKey) {
		u.t.Fatalf("two honest replicas have reached each other for six minutes, and do not serve\n%s", u)
	}
	u.expectTruth()
}

// No rogue. Seat 2 was refilled after seat 1's copy was taken, so its steps do not reach back to that copy.
func TestRestoreFromCopiesOfTwoAgesServes(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.switchOffOutsider()
	older := u.backup(1)
	u.writeMuch()
	u.run(patience)
	u.loseDisk(2, storage.NewMemory(), 3)
	u.writeMuch()
	u.run(patience)
	u.restoreSeats(storage.NewMemory(), older, u.backup(2))
	u.run(patience)
	if !u.servesWithin(promised, readTheKey) {
		u.amend(u.newest().Waiver(0, u.seats))
	}
	u.expectServiceAgain()
}

// restoreSeats restores the union from a disk for each seat.
func (u *union) restoreSeats(first, second, third *storage.Memory) {
	restore := charter.Change{Kind: charter.Restore, Term: time.Unix(1e9, 0).UTC().Format(time.RFC3339)}
	disks := map[charter.ID]*storage.Memory{u.seats[0]: first, u.seats[1]: second, u.seats[2]: third}
	u.charter = chartertest.Amended(u.newest(), restore)
	for _, id := range u.charter.Servers() {
		u.start(id, cmp.Or(disks[id], storage.NewMemory()), 9)
	}
	u.startClient(9)
}

// No rogue, and no lost disk. A successor has a planned restart before it has installed anything, while seat 1 is cut off.
// It then has no replay of seat 1, and so fetches no steps for it. The leader goes down.
func TestSuccessorThatRestartsHasTheStepsForItsPeer(t *testing.T) {
	u, spare := movingUnion(t)
	u.switchOff(2)
	u.lose(func(_, to charter.ID, f frame.Frame) bool { return to == spare && carries(f, replica.Offer) })
	u.await(absence+promised, "the successor has joined", func() bool {
		s := u.nodes[spare].byShard[0]
		return s != nil && s.seated && !s.replica.View().Waiting
	})
	u.seats[2] = spare
	root := u.view(0).RootIndex
	for range replica.RootEvery {
		u.shard(0).logEvent(replica.Checkpoint, 0) // each adds an empty entry
	}
	u.await(patience, "the leader has the next root", func() bool { return u.view(0).RootIndex > root })
	u.cutOff(1) // before it has heard so
	u.run(3 * time.Second)
	disk := u.stop(2)
	u.intercept = nil
	u.cutOff(1)
	u.start(spare, disk, 5)
	u.await(promised, "it is refilled", func() bool { return u.view(2).CaughtUp })
	u.writeMuch()
	u.shard(2).logEvent(replica.Checkpoint, 0)
	u.switchOff(0)
	u.intercept = nil
	u.expectServiceAgain()
}

// No rogue. Seat 2 is still fetching a root when seat 1 is refilled from a later one. The leader goes down.
func TestOverlappingRefillsLeaveNoGapInTheSteps(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.switchOffOutsider()
	u.writeMuch()
	slow := true
	u.lose(func(_, to charter.ID, f frame.Frame) bool {
		return to == u.seats[2] && slow && is[*frame.SnapshotPart](f)
	})
	u.shard(2).openBlank(false) // as a successor does: if it had lost data, seat 1 would wait until it is refilled
	u.await(promised, "seat 2 has an offer", func() bool { return u.view(2).Offer != nil })
	u.lose(func(_, to charter.ID, f frame.Frame) bool { return to == u.seats[2] && carries(f, replica.Offer) })
	for range 2 * replica.RootEvery {
		u.shard(0).logEvent(replica.Checkpoint, 0) // each adds an empty entry
	}
	u.run(time.Second)
	u.start(u.seats[1], storage.NewMemory(), 4)
	u.await(promised, "seat 1 is refilled", func() bool { return u.view(1).CaughtUp })
	slow = false
	u.await(promised, "seat 2 has installed its root", func() bool { return u.view(2).Commit > 0 })
	u.switchOff(0)
	u.intercept = nil
	u.expectServiceAgain()
}

func TestStridesAreKeptUntilBothPeersHavePassedThem(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	kept := func(seat replica.Seat) bool { return u.shard(seat).stride(replica.RootEvery) != nil }
	u.cutOff(2)
	u.writeMuch()
	u.writeMuch()
	u.keep(promised, "both keep the first stride", func() bool { return kept(0) && kept(1) })
	u.intercept = nil
	u.await(promised, "seat 2 has installed a snapshot", func() bool { return u.shard(2).replica.Installed() != 0 })
	u.await(promised, "all have dropped it", func() bool { return !kept(0) && !kept(1) && !kept(2) })
}

// The leader answers with the strides of another log, and the other follower's are lost.
func TestFalseStridesLetNoSnapshotIn(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.cutOff(2)
	u.writeMuch()
	u.writeMuch()
	u.intercept = nil
	u.lose(func(from, _ charter.ID, f frame.Frame) bool {
		answer, ok := f.(*frame.Strides)
		if ok {
			answer.Strides[len(answer.Strides)-1][replica.StrideSize-1]++
		}
		return ok && from == u.seats[1]
	})
	u.await(promised, "seat 2 has fetched the records", func() bool { f := u.shard(2).snapshot.fetch; return f != nil && f.Want() == nil })
	u.keep(2*patience, "it installs nothing", func() bool { return u.shard(2).replica.Installed() == 0 })
	u.intercept = nil
	u.expectHealth()
}

// The rogue starts empty, and says that it may need every stride, though those were dropped long ago.
// A replica that is empty too must be refilled all the same.
func TestEmptyRogueCannotHaveAnEmptyReplicaWaitForStrides(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.switchOffOutsider()
	u.writeMuch()
	u.await(promised, "seat 1 has dropped the first stride", func() bool { return u.shard(1).stride(replica.RootEvery) == nil })
	u.lose(func(from, to charter.ID, f frame.Frame) bool {
		return to == u.seats[0] && carries(f, replica.Offer) || from == u.seats[0] && carries(f, replica.JoinGrant) && u.shard(0).replica.OwnAnchor().Needs != 1
	})
	u.shard(2).openBlank(false) // as a successor does
	u.shard(0).openBlank(false)
	u.await(promised, "the rogue has joined", func() bool { return !u.view(0).Waiting })
	u.shard(0).logEvent(replica.Condemn, 1) // so it forgets what seat 1 has said of strides
	u.await(promised, "seat 2 has joined", func() bool { return !u.view(2).Waiting })
	u.switchOff(0)
	u.expectServiceAgain()
}
