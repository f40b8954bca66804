package server

import (
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/knownbug"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/replica"
)

// No rogue. Only the leaver has the versions, and two seats are restored from copies that are older than those.
func TestOldCopiesUnderAWaiverFreeNoLeaversVersions(t *testing.T) {
	t.Parallel()
	u := paidUnion(t, 5, shortGrace)
	copies := [...]*storage.Memory{u.markedCopy(0), u.markedCopy(1)}
	leaver := u.leaveWithTheOnlyVersions()
	newest := u.backup(2)
	u.switchOff(2)
	for seat, disk := range copies {
		u.start(u.seats[seat], disk, 7)
	}
	u.amend(u.newest().Waiver(0, u.seats))
	u.run(patience)
	u.start(u.seats[2], newest, 7)
	u.await(promised, "all have caught up", func() bool { return u.view(0).CaughtUp && u.view(1).CaughtUp && u.view(2).CaughtUp })
	u.intercept = nil
	u.await(2*promised, "the leaver has freed its versions", func() bool { return !u.hasSpares(leaver) })
	u.run(promised)
	u.expectVersions(3, 0, 1, 2)
}

// leaveWithTheOnlyVersions loses all versions on their way, moves seat 2, and has the other two lose their disks.
func (u *union) leaveWithTheOnlyVersions() (leaver charter.ID) {
	for _, value := range []string{"first", "second", "third"} {
		u.put("disputed", value)
	}
	u.writeMuch()
	loseAll[*frame.Versions](u)
	leaver = u.drainSeat()
	u.seats = u.shard(0).roster.Seats
	u.await(promised, "the successor has caught up", func() bool { return u.view(2).CaughtUp })
	u.loseDisks(0, 1)
	u.await(2*promised, "the leaver has given up its records", func() bool { return !u.hasCopy(leaver) })
	return leaver
}

// showEarlierLog ends in a restore. Both honest disks have gone back unseen, and the shard has gone on from there. The rogue keeps the branch from before that, with its attestations.
func showEarlierLog(t *testing.T, lengthen, meanwhile func(*union)) {
	before, u := rogueUnion(t), rogueUnion(t)
	for range 3 {
		before.reelect(before.shard(0))
		before.run(patience)
	}
	lengthen(before)
	before.await(promised, "the last root is attested", func() bool { return before.shard(0).stride(before.view(0).RootIndex) == nil })
	before.switchOff(1)
	before.switchOff(2)
	for range 3000 {
		before.shard(0).logEvent(replica.Install, 0)
	}
	before.signSideBranch()

	u.restartProcess(1, 21) // on the disks that they had before all that
	u.restartProcess(2, 22)
	u.switchOffOutsider()
	u.put(theKey, "confirmed")
	u.confirm()
	meanwhile(u)
	u.restoreSeats(before.backup(0), u.backup(1), storage.NewMemory())
	u.offerOnlySkips()
	u.ignoreReminders(0)
	u.await(promised, "the copy has seen the attestations", func() bool { return len(u.shard(1).descent.attestations) == 2 })
	u.expectNoRead()
	u.switchOff(0)
	u.reseatWithoutRogue()
	u.expectValue("confirmed")
}

func TestAttestationsFromBeforeDisksWentBackUndoNoLaterWrite(t *testing.T) {
	t.Parallel()
	showEarlierLog(t, (*union).writeMuch, func(*union) {})
}

// The honest copy is taken in a later incarnation, while the write is only in its fallback.
func TestAttestationsFromBeforeDisksWentBackUndoNoWriteInAFallback(t *testing.T) {
	t.Parallel()
	showEarlierLog(t, func(u *union) {
		for range 3 {
			u.writeMuch()
		}
	}, func(u *union) {
		u.writeMuch()
		loseAll[*frame.SnapshotPart](u)
		u.start(u.seats[1], u.markedCopy(1), 23)
		u.await(promised, "it has opened blank", u.shard(1).empty)
		u.intercept = nil
	})
}

func shortGrace(d *charter.Draft) {
	d.Limits.Retention, d.Limits.Grace = charter.Duration(shortRetention), charter.Duration(promised)
}

// The check before an eviction goes by these, and so does an export.
func TestStatusesSayWhoKeepsVersionsAndWhoLacksThem(t *testing.T) {
	t.Parallel()
	u := paidUnion(t, 5, shortGrace)
	leaver := u.leaveWithTheOnlyVersions()
	u.await(promised, "a holder that lacks them says that it is whole", func() bool { return len(u.node(0).Status(0).Whole) == 1 })
	if gaps, spares := u.node(0).Status(0).Gaps, u.nodes[leaver].Status(0).Spares; len(gaps) != 1 || len(spares) != 1 {
		t.Fatalf("the holder has gaps in %v, and the leaver keeps versions of %v", gaps, spares)
	}
	u.session.Watch = true
	u.await(patience, "an export would ask the leaver", func() bool { return slices.Contains(u.session.Keepers(0), leaver) })
	u.intercept = nil
	u.await(2*promised, "neither says so", func() bool { return len(u.node(0).Status(0).Gaps)+len(u.nodes[leaver].Status(0).Spares) == 0 })
}

// Nobody else supplies any.
func TestRefilledReplicaTakesPrintsFromItsOwnSpare(t *testing.T) {
	u := blankWithout[*frame.Prints](t)
	u.await(promised, "it has freed the spare", func() bool { return u.shard(1).replica.Installed() != 0 && !u.hasSpares(u.seats[1]) })
	if u.shard(1).lacksPrints() {
		t.Fatal("its prints went with its records")
	}
}

// Nobody else supplies any version. The process ends after every so many batches, from the blank opening until the spare is freed.
func TestCrashesDuringARefillCostNoVersions(t *testing.T) {
	for _, batches := range []int{1, 2, 3, 5, 8, 13, 21, 34} {
		t.Run("", func(t *testing.T) {
			u := blankWithout[*frame.Versions](t)
			for seed, stage := range []func(*shard) bool{
				(*shard).empty,
				func(s *shard) bool { return !s.empty() },
				func(s *shard) bool { return !s.state.HasFallback() },
				func(s *shard) bool { return !s.state.HasSpares() },
			} {
				u.await(promised, "the refill gets on", func() bool { return stage(u.shard(1)) })
				u.run(time.Duration(batches-1) * moment)
				u.restartProcess(1, uint64(10+seed))
			}
			u.intercept = nil
			u.await(promised, "it has caught up", func() bool { return u.view(1).CaughtUp })
			u.expectVersions(3, 1)
		})
	}
}

// journal/bug-l55-versions-behind-a-withheld-stretch.md
func TestHoldersTakeTheVersionsBehindAWithheldStretch(t *testing.T) {
	t.Parallel()
	u := refilledWithoutHistory(t, 2*replica.RootEvery)
	leaver := u.seats[1]
	u.retire(charter.DrainServer, 1)
	u.await(2*promised, "the leaver has given up its records", func() bool { return !u.nodes[leaver].byShard[0].seated && !u.hasCopy(leaver) })
	u.run(promised)
	u.seats = u.shard(0).roster.Seats
	u.expectVersions(3, 1, 2)
	delete(u.nodes, leaver)
	for seat := replica.Seat(1); seat <= 2; seat++ { // each then has them from the other
		u.start(u.seats[seat], storage.NewMemory(), 20)
		u.run(promised)
	}
	u.expectVersions(3, 1, 2)
}

// journal/bug-h79-restore-with-no-attestation.md
func TestRestoreServesAlthoughAnAttestationWasWithheld(t *testing.T) {
	t.Parallel()
	u := restoreBeyondHistory(t)
	u.observe(func(_, _ charter.ID, f frame.Frame) {
		if strides, ok := f.(*frame.Strides); ok {
			strides.Attestations = slices.DeleteFunc(strides.Attestations, func(a frame.Attestation) bool { return a.Signer == u.seats[2] })
		}
	})
	if u.run(promised); u.twoSayDiffer() {
		t.Fatalf("the restore has stopped the shard\n%s", u)
	}
	u.expectValue(newer)
}

// journal/bug-h80-prints-go-with-a-refill.md
func TestClientIsServedAlthoughARogueWithholdsAStretchOfPrints(t *testing.T) {
	knownbug.Open(t, "H80", "the client is not served")
	u := waryUnion(t)
	u.put(theKey, truth)
	u.asAnotherClient(func() {
		u.writeMuch()
		old := u.backup(1)
		u.writeMuch()
		loseAll[*frame.Prints](u)
		u.loseDisks(2)
		u.start(u.seats[1], old, 9)
		u.await(promised, "it is refilled", func() bool { return u.view(1).CaughtUp })
	})
	u.intercept = nil
	u.lose(func(from, _ charter.ID, f frame.Frame) bool { return from == u.seats[0] && is[*frame.Prints](f) })
	u.restartAllSeats()
	u.sayOfPoints(frame.Misses, u.seats[0])
	if _, err := u.try(readOfTheKey); err != nil {
		t.Fatalf("the client is not served: %v", err)
	}
}
