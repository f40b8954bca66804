package scenariotest

import (
	"maps"
	"slices"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/recovery/backup"
	"quayside.example/ledgerwatch/internal/storage/disk"
)

// succeedWith founds the successor that is proposed for some disks, and adopts them all. It reports whether writes were said to return.
func (s *scene) succeedWith(left map[charter.ID]*disk.Memory) (warns bool) {
	s.isBeyondPromise = true // the oracle excuses no loss of a predecessor's entries
	var manifests []*backup.Manifest
	for _, id := range slices.Sorted(maps.Keys(left)) {
		manifests = append(manifests, s.manifest(left[id]))
	}
	q := &sequence{scene: s}
	s.Found(q.propose(s.Charter(), manifests))
	q.startAdopted(left)
	return q.wasRevivalNamed
}

// L1521. The copy has come back too late, and so knows that the restore took effect. With seeds 22 and 23, the backup that it began from is left too.
func TestASuccessorRevivesNothingOnceADiskShowsTheRestore(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.overwrite("kept", 3)
		s.Wait(2 * second)
		left := map[charter.ID]*disk.Memory{}
		s.loseAllSince(func() {
			if s.seed%4 >= 2 {
				left[b] = s.backUp(b)
			}
			left[c] = s.backUpAfter(5)
		})
		s.StartOn(c, left[c])
		s.expectFrozen(c)
		left[c] = s.backUp(c)
		if s.succeedWith(left) || len(s.must(bob, get("another")).Value) > 0 {
			s.Fatal("a write that was given up is back")
		}
		s.expect(bob, "k", "old")
		s.Wait(10 * second)
		s.expectVersions("kept", 3, a, b)
		s.expectFrozen(c)
	}, 22, 23)
}

// L1521: nothing is given up by a restore that the council has not certified, or with seeds 22 and 23, that its members have held back.
func TestASuccessorKeepsWhatAnUnusedRestoreWouldHaveGivenUp(t *testing.T) {
	play(t, sim.Setting{Lease: shortLease}, func(s *scene) {
		older, newer := s.backUp(b), s.backUpAfter(5)
		s.wipe(a, b, c)
		s.StartOn(b, older)
		changes := s.advice()
		changes[0].Seats = []string{union.Called(b), union.Called(x), union.Called(y)}
		if s.seed%4 >= 2 {
			s.certifyLate(changes, func(ids) { s.StartOn(c, newer) })
			s.expectEraToAwait(c)
		} else {
			s.Kill(y)
			s.amend(changes...)
		}
		s.succeedWith(map[charter.ID]*disk.Memory{b: s.Image(b), c: newer, x: s.Image(x)})
		s.expect(bob, "another", "given up")
	}, 22, 23)
}

// L1521. Two home servers have such copies, so the third can close no epoch until they are salvaged.
func TestASuccessorWithTwoFrozenMembersRevivesNothing(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.overwrite("kept", 3)
		s.Wait(2 * second)
		left := map[charter.ID]*disk.Memory{}
		s.loseAllSince(func() { left[c], left[b] = s.backUpAfter(5), s.backUp(b) })
		s.StartOn(c, left[c])
		s.expectFrozen(c)
		left[c] = s.backUp(c)
		s.succeedWith(left)
		if s.Wait(20 * second); !s.hasSalvaged(b) || !s.hasSalvaged(c) {
			s.Fatalf("they are not both salvaged: %+v", s.status().Shards[0])
		}
		if len(s.must(bob, get("another")).Value) > 0 {
			s.Fatal("a write that was given up is back")
		}
		s.Wait(10 * second)
		s.expectVersions("kept", 3, a, b)
	})
}

// L3520: a member's own disk has frozen beside an era that is held back. With seeds 22 and 23 it is the leader's.
func TestASuccessorKeepsTheTailOfADiskThatAnUnservedEraHasFrozen(t *testing.T) {
	play(t, sim.Setting{Lease: shortLease}, func(s *scene) {
		written, survivor := s.writeWithNoStoredReceipt(), ids{c, a}[s.seed/2%2]
		own := s.Image(survivor)
		s.wipe(a, b, c)
		s.Wait(2 * second)
		s.certifyLate([]charter.Change{s.emptying()}, func(ids) { s.Kill(servers[:6]...) })
		s.StartOn(survivor, own)
		s.Start(x, y, servers[5])
		s.expectEraToAwait(survivor)

		left := map[charter.ID]*disk.Memory{survivor: s.Image(survivor), x: s.Image(x)}
		short := s.successorsBase(left[survivor], left[x])
		if s.seed%2 == 1 { // L3521: no member of that era has its disk
			delete(left, x)
		}
		if short.Point = s.storedCopy(survivor).Final().Point; short.Index >= written.Index {
			s.Fatal("the write has a stored receipt")
		}
		if s.adopt(s.successorAt(s.Charter(), short), s.Image(survivor)).Lacking() == nil {
			s.Error("the disk is adopted into a successor that lacks its tail")
		}
		s.succeedWith(left)
		s.expect(bob, "k", "new")
	}, 22, 23)
}

// L3521: only backups show the era, which was held back. With seeds 22 and 23 it had served, and a second restore has brought the writes back.
func TestASuccessorRewindsOnlyToAnEraThatHasServedAndStands(t *testing.T) {
	play(t, sim.Setting{Lease: shortLease}, func(s *scene) {
		older, newer := s.backUp(b), s.backUpAfter(5)
		s.wipe(a, b, c)
		s.StartOn(b, older)
		changes := s.advice()
		changes[0].Seats = []string{union.Called(b), union.Called(x), union.Called(y)}
		left := map[charter.ID]*disk.Memory{}
		if s.seed%4 < 2 {
			s.certifyLate(changes, func(ids) { s.Kill(a, b, x, y) })
			s.StartOn(c, newer)
			s.Start(b, x, y)
			s.expectEraToAwait(c)
			left[b], left[c] = s.backUp(b), s.backUp(c)
		} else {
			s.amend(changes...)
			s.awaitEra()
			s.expectWhole()
			again := s.recovery("")
			again.Seats, again.Base = []string{union.Called(c), union.Called(x), union.Called(y)}, s.successorsBase(newer).Base()
			s.keepCopiesFrozen()
			s.StartOn(c, newer)
			s.Wait(30 * second)
			left[c] = s.backUp(c)
			s.Kill(servers...)
			again.Epoch = s.Epoch().Number
			s.amend(again)
		}
		s.succeedWith(left)
		s.expect(bob, "another", "given up")
	}, 22, 23)
}

// L3521, with no frame lost. The newer copy is salvaged before a second restore can name it, so its file brings the writes back.
func TestASuccessorTakesWhatItsPredecessorHasSalvaged(t *testing.T) {
	play(t, sim.Setting{Lease: shortLease}, func(s *scene) {
		older, newer := s.backUp(b), s.backUpAfter(5)
		s.wipe(a, b, c)
		s.StartOn(b, older)
		s.recoverAsAdvised()
		s.expectWhole()
		s.StartOn(c, newer)
		s.Wait(30 * second)
		s.succeedWith(map[charter.ID]*disk.Memory{c: s.backUp(c)})
		s.applySalvage()
		s.expect(bob, "another", "given up")
	})
}
