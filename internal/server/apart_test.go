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

// Restores with no rogue, from one new disk and a much older copy of seat 1's. The third seat starts empty.

// namedAfter is how long a shard has no leader before `status` names it.
const namedAfter = 30 * time.Second

// restoreApart takes the copy, has a newer write confirmed, and restores the union once more has happened.
func restoreApart(t *testing.T, history time.Duration, meanwhile func(u *union, replaced uint64)) *union {
	u := bootUnionOf(t, 5, longRetention, firstSeeds, noMoves, func(d *charter.Draft) { d.Limits.History = charter.Duration(history) })
	u.put(theKey, truth)
	u.confirm()
	old := u.markedCopy(1)
	u.put(theKey, "replaced")
	replaced := u.shard(0).replica.NewestVersion().Revision
	u.put(theKey, newer)
	u.writeMuch()
	u.writeMuch()
	u.confirm()
	meanwhile(u, replaced)
	u.await(promised, "the first stride is dropped", func() bool { return u.shard(0).stride(replica.RootEvery) == nil })
	u.restoreSeats(u.backup(0), old, storage.NewMemory())
	return u
}

func restoreBeyondHistory(t *testing.T) *union {
	return restoreApart(t, 20*time.Second, func(u *union, replaced uint64) {
		u.await(promised, "a version from after the copy has expired", func() bool {
			version, err := storage.Version(u.node(0).Disk, 0, replaced)
			u.must(err)
			return version == nil
		})
	})
}

// twoSayDiffer reports whether `status` would show the shard as `differ`.
func (u *union) twoSayDiffer() bool {
	says := func(seat replica.Seat) bool {
		return slices.ContainsFunc(u.node(seat).Status(0).Stalls, func(s frame.Stall) bool { return s.Cause == frame.LogsDiffer && s.For >= namedAfter })
	}
	return says(1) && says(2)
}

func TestRestoreFromDisksFurtherApartThanHistoryServes(t *testing.T) {
	knownbug.Open(t, "H67", "the restore has stopped the shard")
	t.Parallel()
	u := restoreBeyondHistory(t)
	if u.run(promised); u.twoSayDiffer() {
		t.Fatalf("the restore has stopped the shard\n%s", u)
	}
	u.expectValue(newer)
}

// What TestOldCopyWaitsForNoVersionsThatNobodyHas demanded before L34.
func TestOldCopyGivesWayAlthoughNobodyHasTheVersionsBetween(t *testing.T) {
	knownbug.Open(t, "H67", "in vain until seat 1 has given way")
	t.Parallel()
	u, _ := restoreBesideAGap(t)
	u.await(promised, "seat 1 has given way, and is refilled", func() bool { return u.view(1).CaughtUp })
	u.expectHealth()
}

// The steps are those that `status` names for `differ` after a restore, in internal/gateway/stalls.go.
func TestRemedyForLogsThatDifferKeepsTheSoundDisksWrites(t *testing.T) {
	t.Parallel()
	u := restoreBeyondHistory(t)
	if u.run(promised); !u.twoSayDiffer() {
		t.Fatalf("the statuses do not say that the logs differ, so the test shows nothing\n%s", u)
	}
	u.seats[1] = u.outside()
	u.amend(u.newest().Waiver(0, u.seats))
	u.expectValue(newer)
}

// No version is missing. A few slow pages of them stand in for the millions that a day's writes leave.
func TestRestoreThatIsUnderWayIsNotSaidToDiffer(t *testing.T) {
	knownbug.Open(t, "L43", "the statuses said that the logs differ")
	t.Parallel()
	u := restoreApart(t, time.Hour, func(u *union, _ uint64) {
		for u.shard(0).replica.NewestVersion().Revision < 6*frame.MaxVersions {
			u.writeMuch()
		}
	})
	nextPage, said := u.now, false
	u.lose(func(_, to charter.ID, f frame.Frame) bool {
		page := to == u.seats[1] && is[*frame.Versions](f)
		if page && u.now >= nextPage {
			nextPage = u.now + namedAfter/3
			return false
		}
		return page
	})
	u.every(time.Second, func() { said = said || u.twoSayDiffer() })
	u.await(2*promised, "the old copy is refilled", func() bool { return u.view(1).CaughtUp })
	if u.expectValue(newer); said {
		t.Fatal("the shard went on by itself, but the statuses said that the logs differ")
	}
}
