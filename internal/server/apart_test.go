package server

import (
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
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

// showOnlyVersions has the newest disk show neither prints nor attestations, as if it had just been refilled.
func (u *union) showOnlyVersions() {
	loseAll[*frame.Prints](u)
	u.hideAttestations()
}

// hideAttestations has the newest disk show none, as if a peer had withheld its own.
func (u *union) hideAttestations() {
	u.observe(func(_, _ charter.ID, f frame.Frame) {
		if strides, ok := f.(*frame.Strides); ok {
			strides.Attestations = nil
		}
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
	t.Parallel()
	u := restoreBeyondHistory(t)
	if u.run(promised); u.twoSayDiffer() {
		t.Fatalf("the restore has stopped the shard\n%s", u)
	}
	u.expectValue(newer)
}

// What TestOldCopyWaitsForNoVersionsThatNobodyHas demanded before L34.
func TestOldCopyGivesWayAlthoughNobodyHasTheVersionsBetween(t *testing.T) {
	t.Parallel()
	u, _ := restoreBesideAGap(t)
	u.await(promised, "seat 1 has given way, and is refilled", func() bool { return u.view(1).CaughtUp })
	u.expectHealth()
}

// The steps are those that `status` names for `differ` after a restore, in internal/gateway/stalls.go.
func TestRemedyForLogsThatDifferKeepsTheSoundDisksWrites(t *testing.T) {
	t.Parallel()
	u := restoreBeyondHistory(t)
	u.showOnlyVersions()
	if u.run(promised); !u.twoSayDiffer() {
		t.Fatalf("the statuses do not say that the logs differ, so the test shows nothing\n%s", u)
	}
	u.seats[1] = u.outside()
	u.amend(u.newest().Waiver(0, u.seats))
	u.expectValue(newer)
}

// No version is missing. A few slow pages of them stand in for the millions that a day's writes leave.
func TestRestoreThatIsUnderWayIsNotSaidToDiffer(t *testing.T) {
	t.Parallel()
	u := restoreApart(t, time.Hour, func(u *union, _ uint64) {
		for u.shard(0).replica.NewestVersion().Revision < 6*frame.MaxVersions {
			u.writeMuch()
		}
	})
	u.showOnlyVersions()
	nextPage, said := u.now, false
	u.lose(func(_, to charter.ID, f frame.Frame) bool {
		page := to == u.seats[1] && is[*frame.Versions](f)
		if page && u.now >= nextPage {
			nextPage = u.now + namedAfter/3
			return false
		}
		return page
	})
	var comparedFor time.Duration
	u.every(time.Second, func() {
		if said = said || u.twoSayDiffer(); u.shard(1).stallCause() == frame.Comparing {
			comparedFor += time.Second
		}
	})
	u.await(2*promised, "the old copy is refilled", func() bool { return u.view(1).CaughtUp })
	if u.expectValue(newer); said {
		t.Fatal("the shard went on by itself, but the statuses said that the logs differ")
	}
	if comparedFor < namedAfter {
		t.Fatalf("the old copy said for only %v that it was comparing", comparedFor)
	}
}

// A rogue that drips versions must not seem to be getting on.
func TestWalkThatOnlyDripsIsSaidToDiffer(t *testing.T) {
	t.Parallel()
	u := restoreApart(t, time.Hour, func(*union, uint64) {})
	u.showOnlyVersions()
	u.delay(time.Second, func(_, to charter.ID, f frame.Frame) bool {
		page, ok := f.(*frame.Versions)
		if ok {
			page.Versions = page.Versions[:min(1, len(page.Versions))]
		}
		return ok
	})
	if u.run(promised); !u.twoSayDiffer() || u.shard(1).descent.versions.at == u.shard(1).descent.versions.top {
		t.Fatalf("the walk has not begun, or the statuses do not say that the logs differ\n%s", u)
	}
}

// The rogue is restored from a fork, beside one honest copy. It shows all sorts of attestations that it could have, and more.
func TestAttestationsLetNoForkUndoAConfirmedWrite(t *testing.T) {
	t.Parallel()
	type attestation struct {
		signer replica.Seat
		roster uint64
	}
	both := []attestation{{1, 0}, {2, 0}}
	onFork := func(top replica.Point) replica.Point { return top }
	for name, c := range map[string]struct {
		shown    []attestation
		point    func(top replica.Point) replica.Point
		givesWay bool
	}{
		"by the rogue and the third":       {[]attestation{{0, 0}, {2, 0}, {2, 0}}, onFork, false},
		"by the rogue and the copy's own":  {[]attestation{{0, 0}, {1, 0}}, onFork, false},
		"under another roster":             {[]attestation{{1, 1}, {2, 1}}, onFork, false},
		"of another log":                   {both, func(top replica.Point) replica.Point { return replica.Point{Index: top.Index - replica.RootEvery} }, false},
		"from before the fork":             {both, func(replica.Point) replica.Point { return replica.Point{} }, false},
		"which only three rogues can show": {both, onFork, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u, fork := sideBranch(t, true)
			u.restoreSeats(fork.(*storage.Memory), u.backup(1), storage.NewMemory())
			u.observe(func(from, to charter.ID, f frame.Frame) {
				strides, ok := f.(*frame.Strides)
				if d := &u.shard(1).descent; ok && from == u.seats[0] && to == u.seats[1] && d.attestations == nil {
					strides.Strides, strides.Attestations = nil, nil
					for _, a := range c.shown {
						strides.Attestations = append(strides.Attestations, *frame.Attest(u.node(a.signer).signer, 0, a.roster, c.point(d.top), u.shard(1).attesting.past...))
					}
				}
			})
			u.offerOnlySkips()
			u.ignoreReminders(0)
			if c.givesWay {
				u.await(promised, "the copy gives way, so the other cases differ only in what they show", u.shard(1).empty)
				return
			}
			u.await(promised, "the copy has seen the attestations and all strides", func() bool {
				d := &u.shard(1).descent
				return d.attestations != nil && d.at.Index == 0
			})
			u.expectNoRead()
			u.switchOff(0)
			u.reseatWithoutRogue()
			u.expectValue("confirmed")
		})
	}
}

// The leader commits with seat 2 alone, as it would on a fork's branch.
func TestNoRootIsAttestedThatOneReplicaLacks(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	attested := func() uint64 { return u.shard(0).attestedBy(u.shard(0).peerAt(2)) }
	u.cutOff(1)
	u.writeMuch()
	u.keep(promised, "seat 2 attests nothing", func() bool { return attested() == 0 })
	u.intercept = nil
	u.await(promised, "it attests the last root", func() bool { return attested() == u.view(0).RootIndex })
}

// No version or print gets through, so only attestations can tell the old copies that the newest disk continues them.
func TestRestoreGoesOnByAttestationsUnderAnyRoster(t *testing.T) {
	t.Parallel()
	move := func(u *union) {
		u.drainSeat()
		u.seats = u.shard(0).roster.Seats
	}
	waive := func(u *union) { u.amend(u.newest().Waiver(0, u.seats)) }
	for name, before := range map[string][]func(*union){"the first": nil, "a move's": {move}, "a waiver's": {waive}, "both": {waive, move}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := paidUnion(t, 5)
			for _, change := range before {
				change(u)
				u.run(patience)
			}
			oldest := u.markedCopy(0)
			u.writeMuch()
			old := u.markedCopy(2)
			u.put(theKey, newer)
			u.writeMuch()
			u.confirm()
			u.await(promised, "seat 1 has dropped its strides", func() bool { return u.shard(1).stride(u.view(1).RootIndex) == nil })
			loseAll[*frame.Versions](u)
			loseAll[*frame.Prints](u)
			u.restoreSeats(oldest, u.markedCopy(1), old)
			u.await(promised, "all have caught up", func() bool { return u.view(0).CaughtUp && u.view(1).CaughtUp && u.view(2).CaughtUp })
			u.expectValue(newer)
		})
	}
}
