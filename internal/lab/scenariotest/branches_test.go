package scenariotest

import (
	"bytes"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/storage/disk"
	"quayside.example/ledgerwatch/reference"
)

// expectLeftBehind founds a successor on the disk of a. The late disk of c must be refused, and keep an entry if it is adopted all the same.
func (s *scene) expectLeftBehind(late *disk.Memory, written reference.Point) {
	s.Helper()
	d := s.Image(a)
	successor := s.successorAt(s.Charter(), s.successorsBase(d))
	if s.adopt(successor, late).Lacking() == nil {
		s.Error("the last trace of an acknowledged write is adopted with no word")
	}
	s.found(successor, map[charter.ID]*disk.Memory{a: d})
	s.StartOn(c, late)
	s.overwrite("later", 3)
	s.Wait(30 * second)
	if !s.keepsWrite(c, written) {
		s.Error("the last trace of an acknowledged write is erased")
	}
	s.expectFrozen(c)
}

// L2830: the second restore goes back to the branch that the first gave up, which is longer than the late disk's.
func TestNoDiskIsAdoptedFromAShorterBranch(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.isBeyondPromise = true // the oracle knows of no write that returns
		var longer *disk.Memory
		s.loseAllSince(func() { longer = s.backUpLongAfter(60) })
		s.expectWhole()
		written := s.writeWithNoStoredReceipt()
		late := s.backUpAfter(0)
		s.wipe(servers...)
		s.StartOn(c, longer)
		s.Wait(10 * second)
		s.recoverAsAdvised()
		s.expectWhole()
		s.expectLeftBehind(late, written)
	})
}

// L2830: an earlier successor began on a leader's abandoned tail, which is longer than the late disk's later epoch.
func TestNoDiskIsAdoptedWhoseEpochAnEarlierSuccessorMissed(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.isBeyondPromise = true // the oracle excuses no loss of a predecessor's write
		s.abandonTail()
		written := s.writeWithNoStoredReceipt()
		late, leaders := s.Image(c), s.Image(a)
		s.found(s.successorAt(s.Charter(), s.successorsBase(leaders)), map[charter.ID]*disk.Memory{a: leaders})
		s.overwrite("later", 3)
		s.expectLeftBehind(late, written)
	})
}

// A succession says where its base is from, so a backup that has missed some is known to be merely old.
func TestABackupThatHasMissedASuccessorIsAdopted(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		var old *disk.Memory
		for range 2 {
			old = s.backUp(c)
			s.overwrite("later", 3)
			d := s.Image(a)
			s.found(s.successorAt(s.Charter(), s.successorsBase(d)), map[charter.ID]*disk.Memory{a: d})
			s.overwrite("later", 3)
		}
		if s.adopt(s.successorAt(s.Charter(), s.successorsBase(s.Image(a))), old).Lacking() != nil {
			s.Error("a backup that is merely old is refused")
		}
	})
}

// Nobody asks an evicted server, so `status` cannot show its copy. It must keep that all the same.
func TestAnEvictedServerKeepsTheWritesThatARestoreGaveUp(t *testing.T) {
	play(t, sim.Setting{Retention: 2 * second}, func(s *scene) {
		old := s.backUp(b)
		written := s.writeWithNoStoredReceipt()
		s.Kill(c)
		s.wipe(a, b)
		s.StartOn(b, old)
		s.recoverAsAdvised(c)
		s.Wait(10 * second)
		if s.Charter().Member(c).Standing != charter.Evicted {
			s.amend(evict(c))
		}
		s.overwrite("later", 30)
		s.Start(c)
		if s.Wait(60 * second); s.storedCopy(c).Find(written) == nil {
			s.Error("the last trace of an acknowledged write is erased")
		}
	})
}

// L2831: the stand-in has become a home server while it was away, so it wants the records.
func TestALateStandInDoesNotFillOverAShorterBranch(t *testing.T) {
	play(t, sim.Setting{Retention: 2 * second}, func(s *scene) {
		s.isBeyondPromise = true // the oracle knows of no write that returns
		var longer *disk.Memory
		s.loseAllSince(func() { longer = s.backUpLongAfter(60) })
		s.expectWhole()
		s.Kill(c)
		written := s.writeWithNoStoredReceipt()
		s.Kill(x)
		s.wipe(a, b)
		s.StartOn(c, longer)
		s.Wait(10 * second)
		s.amend(s.advice(x)[0]) // with no eviction
		s.awaitEra()
		s.amend(charter.Change{Kind: charter.DrainServer, Name: union.Called(b)})
		s.overwrite("later", 3)
		s.Start(x)
		for range 4 {
			s.overwrite("later", 3)
		}
		if !s.keepsWrite(x, written) {
			s.Error("the last trace of an acknowledged write is erased")
		}
		s.expectFrozen(x)
	})
}

// W2743: the restored shard is the same whether or not the key was created after the backup. If it was not, it must begin at version 1.
func TestANewKeyOnARestoredShardBeginsAtVersionOne(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.loseAllSince(func() {})
		s.put(alice, "new", "first")
		if version := s.must(alice, get("new")).Version; version != 1 {
			s.Errorf("a key that has been put once is at version %d", version)
		}
	})
}

// L2831: the survivor hides that its disk has gone back, if it is a rogue. Otherwise nothing is lost, and the stand-in must fill.
func TestALateStandInFillsOnlyOverWhatWasKept(t *testing.T) {
	play(t, sim.Setting{Rogue: b, Retention: 2 * second}, func(s *scene) {
		isLost := s.seed%4 < 2
		s.isBeyondPromise = isLost
		s.Kill(c)
		s.overwrite("k", 1)
		before := s.Image(b)
		written := s.writeWithNoStoredReceipt()
		s.Wait(3 * second)
		s.surviveWithoutTheStandIn(before, isLost)
		s.amend(charter.Change{Kind: charter.DrainServer, Name: union.Called(c)})
		s.forget(a) // so that the next base is beyond the stand-in's end
		s.overwrite("later", 3)
		s.Start(x)
		for range 4 {
			s.overwrite("later", 3)
		}
		isKept, isShown := s.keepsWrite(x, written), s.isReported(x)
		if isKept != isLost || isShown != isLost || !s.isSeated(x) {
			s.Errorf("a write is lost: %t; its entry is kept: %t; the copy is reported: %t, and has a seat: %t", isLost, isKept, isShown, s.isSeated(x))
		}
	}, 22, 23)
}

// L1521: a write that is later given up has replaced one that is kept. Once that has expired, no restore from the newer backup can serve it.
func TestANewerBackupMayLackWhatARestoreHasKept(t *testing.T) {
	play(t, sim.Setting{Retention: second}, func(s *scene) {
		const kept = "Tuesday's value"
		hasKept := func(d *disk.Memory) (found bool) {
			if err := d.Scan([]byte{0}, []byte{255}, func(_, row []byte) bool {
				found = bytes.Contains(row, []byte(kept))
				return !found
			}); err != nil {
				s.Fatal(err)
			}
			return found
		}
		s.amend(setTerm("history-window", "3s"))
		s.put(alice, "k", kept)
		tuesday := s.backUpAfter(0)
		for range 12 {
			s.overwrite("k", 1)
		}
		if wednesday := s.backUp(c); !hasKept(tuesday) || hasKept(wednesday) {
			s.Errorf("the value is in Tuesday's backup: %t, and in Wednesday's: %t", hasKept(tuesday), hasKept(wednesday))
		}
	})
}

// H2962: the survivor has returned, and a second `recover` of the same epoch has replaced the empty one.
func TestARecoverThatWasReplacedBarsNoAdoption(t *testing.T) {
	play(t, sim.Setting{Lease: shortLease}, func(s *scene) {
		s.Wait(2 * second)
		disks := map[charter.ID]*disk.Memory{b: s.backUp(b), c: s.backUp(c)}
		s.restoreBesideAMemberThatSuppliesNothing()
		s.Tamper(nil)
		s.wipe(b, c)
		s.recoverAsAdvised()
		s.overwrite("later", 3)
		disks[a] = s.Image(a)
		s.found(s.successorAt(s.Charter(), s.successorsBase(disks[a], disks[b], disks[c])), disks)
		s.expect(bob, "k", "new")
		s.expectWhole()
	})
}

// H2962: the second `recover` of that epoch comes too late, so it is the first that has been used.
func TestWritesThatReturnAreNamedDespiteALateRecover(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		var newer *disk.Memory
		late := s.recovery(union.Called(a))
		s.loseAllSince(func() { newer = s.backUpLongAfter(5) })
		s.amend(late)
		s.wipe(servers...)
		s.StartOn(c, newer)
		if s.Wait(10 * second); s.advise().Revived == nil {
			s.Errorf("nobody is told that writes return by %q", s.advise().Amendment)
		}
	})
}

// W3160: the empty `recover` has given nothing up, since its era never began.
func TestNoWritesAreSaidToReturnFromARecoverThatWaits(t *testing.T) {
	play(t, sim.Setting{Lease: shortLease}, func(s *scene) {
		s.emptyBesideABackupOfAnEarlierEra()
		if s.Wait(30 * second); s.advise(b, c).Amendment == "" || s.advise(b, c).Revived != nil {
			s.Errorf("the advice is %+v", s.advise(b, c))
		}
	})
}

// L3161: a second `recover` of the restored epoch has come too late. A third era has begun when the disk returns.
func TestALateRecoverHidesNoRestoreFromADiskThatReturns(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		var late *disk.Memory
		unused := s.recovery(union.Called(a))
		s.put(alice, "k", "older")
		s.loseAllSince(func() {
			s.put(alice, "k", "lost")
			late = s.Image(a)
		})
		s.amend(unused)
		s.expectWhole()
		s.wipe(a, b)
		s.recoverAsAdvised()
		s.StartOn(a, late)
		s.Wait(30 * second)
		s.expectFrozen(a)
	})
}
