package scenariotest

import (
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/recovery/backup"
	"quayside.example/ledgerwatch/internal/server"
	"quayside.example/ledgerwatch/internal/server/member"
	"quayside.example/ledgerwatch/internal/storage/disk"
	"quayside.example/ledgerwatch/reference"
)

// successorAt returns the charter of a union that succeeds another, with a base.
func (s *scene) successorAt(old *charter.Charter, base backup.Base) *charter.Charter {
	successor, err := old.Succeed(chartertest.Succession(old, s.Wall(), []string{base.Base()}, base.Origin.String()))
	if err != nil {
		s.Fatal(err)
	}
	return successor
}

func (s *scene) adopt(successor *charter.Charter, d *disk.Memory) (fates server.Fates) {
	err := server.WithOfflineDisk(d, func(o *server.Offline) (err error) {
		fates, err = o.Adopt(successor)
		return err
	})
	if err != nil {
		s.Fatal(err)
	}
	return fates
}

// writeWithNoStoredReceipt returns the entry of an acknowledged write that is only in the members' tails.
func (s *scene) writeWithNoStoredReceipt() reference.Point {
	s.put(alice, "k", "older")
	return s.must(alice, put("k", "new")).Signed().Vouches[0].Point
}

// L2020: the first successor never serves. Its base is beyond c's tail. A disk with neither that base nor its vouches can only be refused.
func TestASecondSuccessorKeepsWhatTheFirstWasGiven(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		written := s.writeWithNoStoredReceipt()
		s.Kill(c)
		s.begin(bob, put("another", "unanswered"))
		s.Wait(2 * moment)
		disks := []*disk.Memory{s.Image(a), s.Image(b), s.Image(c)}
		first := s.successorAt(s.Charter(), s.successorsBase(disks...))
		for i, d := range disks {
			s.adopt(first, d)
			described, bare := s.manifest(d), d.Crash()
			if base := s.baseFrom(first, described); base.Index < written.Index {
				s.Errorf("the disk of seat %d gives the base %d, and the write is in entry %d", i, base.Index, written.Index)
			} else if fates := s.adopt(s.successorAt(first, base), d); fates.Lacking() != nil {
				s.Errorf("the disk of seat %d is refused at its own base", i)
			}
			bare.DeleteRange([]byte("T"), []byte("U")) // as if 13fd760d had adopted it, which kept no vouches
			hasFirstBase := s.openStore(d.Crash()).Copy(0).Find(epoch.First(first, 0).Base) != nil
			base := s.baseFrom(first, s.manifest(bare))
			if base.Index < written.Index && (hasFirstBase || s.adopt(s.successorAt(first, base), bare).Lacking() == nil) {
				s.Errorf("with no vouches, the disk of seat %d goes on from entry %d, and the write is in entry %d", i, base.Index, written.Index)
			}
		}
	})
}

// L2021: the base is from a moment before the write, so no disk has a receipt beyond it.
func TestNoDiskIsAdoptedWithoutTheWritesOfItsTail(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		short := s.successorAt(s.Charter(), s.successorsBase(s.Image(b)))
		s.writeWithNoStoredReceipt()
		whole := s.successorAt(s.Charter(), s.successorsBase(s.Image(b)))
		for _, id := range union.Home(0) {
			if s.adopt(short, s.Image(id)).Lacking() == nil {
				s.Errorf("the disk of %d gives up an acknowledged write with no word", id)
			}
			d := s.Image(id)
			if s.adopt(whole, d).Lacking() != nil {
				s.Errorf("the disk of %d is refused by a successor that has all its writes", id)
			}
			if s.adopt(short, d).Lacking() == nil {
				s.Errorf("the disk of %d gives up an acknowledged write for a rival", id)
			}
		}
	})
}

// L2021: a leader's last entry has reached no follower. Beside a follower's surviving disk that bars nothing, and is still reported.
func TestALeaderThatWasAheadIsAdoptedAndSaysSo(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.Kill(b, c)
		s.begin(bob, put("another", "unanswered"))
		s.Wait(2 * moment)
		leaders := s.Image(a)
		successor := s.successorAt(s.Charter(), s.successorsBase(leaders, s.Image(b)))
		if fates := s.adopt(successor, leaders); fates.Lacking() != nil || fates.SetAside() == nil {
			s.Errorf("the fates of its copies are %v", fates)
		}
	})
}

// L2025: the other two have closed the epoch in which its disk ends.
func TestAReplacedMembersDiskMakesNoShardWhole(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.Kill(b)
		s.put(alice, "k", "lost")
		if s.successorsBase(s.Image(b), s.Image(b)).IsWhole {
			s.Error("nobody is warned, though the shard has gone on without that disk")
		}
	})
}

// L2025: the third has closed it alone.
func TestTwoDisksThatARecoverLeftBehindMakeNoShardWhole(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.Kill(a, b)
		s.recoverAsAdvised(a, b)
		s.put(alice, "k", "lost")
		if s.successorsBase(s.Image(a), s.Image(b)).IsWhole {
			s.Error("nobody is warned, though the charter shows a later era")
		}
	})
}

// L2241: the base is beyond the disk's end, but of an earlier era.
func TestNoDiskIsAdoptedOntoAnAbandonedBranch(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		var abandoned *disk.Memory
		s.loseAllSince(func() { abandoned = s.backUpAfter(100) })
		s.put(alice, "k", "new")
		s.Wait(2 * second)
		if s.adopt(s.successorAt(s.Charter(), s.successorsBase(abandoned)), s.Image(b)).Lacking() == nil {
			s.Fatal("a later era is given up with no word")
		}
	})
}

// L2243: the `recover` has lapsed, so the base is still of the copy's era.
func TestNoAdoptedCopyThatIsSoundIsDiscarded(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.amend(s.datedBy(-2*time.Hour, s.recovery(union.Called(a))))
		d := s.Image(b)
		s.adopt(s.successorAt(s.Charter(), s.successorsBase(d)), d)
		if server.WithOfflineDisk(d, func(o *server.Offline) error { return o.Discard(0) }) == nil {
			s.Fatal("a sound copy is deleted")
		}
	})
}

// found adopts some disks, each of which must fit, and starts a successor on them. The other servers start empty.
func (s *scene) found(successor *charter.Charter, disks map[charter.ID]*disk.Memory) {
	s.Helper()
	s.Found(successor)
	for _, id := range successor.Servers() {
		d := disks[id]
		if d == nil {
			d = disk.NewMemory()
		} else if s.adopt(successor, d).Lacking() != nil {
			s.Fatalf("the disk of %d is refused", id)
		}
		s.StartOn(id, d)
	}
}

// H2246: the new key has yet to fetch anything.
func TestADrainingServerKeepsItsAdoptedDisk(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		d := s.Image(b)
		s.amend(chartertest.RotateKey(s.Charter(), union.Called(b)))
		successor := s.successorAt(s.Charter(), s.successorsBase(d))
		s.adopt(successor, d) // it is safe to do that twice
		s.found(successor, map[charter.ID]*disk.Memory{b: d})
		s.expect(bob, "k", "old")
	})
}

// L2410: the three keys are lost, and then the council is, before the shard has served again.
func TestADiskShowsItsTailUnderANewKey(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.writeWithNoStoredReceipt()
		s.Kill(servers...)
		d := s.Image(b)
		s.amend(chartertest.RotateKey(s.Charter(), union.Called(b)))
		s.adopt(s.Charter(), d)
		heir := s.Charter().Named(union.Called(b)).ID
		s.Wait(second)
		s.StartOn(heir, d)
		s.Wait(3 * second)
		d = s.Image(heir)
		s.found(s.successorAt(s.Charter(), s.successorsBase(d)), map[charter.ID]*disk.Memory{heir: d})
		s.expect(bob, "k", "new")
	})
}

// L2411: the description never reaches the firm that proposes.
func TestALeadersDiskThatWasDescribedAndLeftOutIsRefused(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.put(alice, "k", "older")
		copied, _ := s.snapshot(b)
		s.put(alice, "k", "new")
		leaders := s.Image(a)
		whole := s.successorAt(s.Charter(), s.successorsBase(copied, leaders))
		if s.adopt(s.successorAt(s.Charter(), s.successorsBase(copied)), leaders.Crash()).Lacking() == nil {
			s.Error("an acknowledged write is given up with no word")
		}
		s.found(whole, map[charter.ID]*disk.Memory{a: leaders, b: copied})
		s.expect(bob, "k", "new")
	})
}

// L2241: within one era too, a base can be beyond a disk's end and still lack its writes.
func TestNoDiskIsAdoptedOntoAnAbandonedTail(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.abandonTail()
		s.put(alice, "k", "new")
		if s.adopt(s.successorAt(s.Charter(), s.successorsBase(s.Image(a))), s.Image(b)).Lacking() == nil {
			s.Error("a later epoch is given up with no word")
		}
		disks := map[charter.ID]*disk.Memory{a: s.Image(a), b: s.Image(b)}
		s.found(s.successorAt(s.Charter(), s.successorsBase(disks[a], disks[b])), disks)
		s.expect(bob, "k", "new")
	})
}

// H2245: nobody would listen to the only server that has the base.
func TestNoSuccessorNeedsTheDiskOfAServerThatItEvicts(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		changes := append(chartertest.Succession(s.Charter(), s.Wall(), nil).Changes, evict(b))
		for id, isRefused := range map[charter.ID]bool{a: false, b: true} {
			if _, err := backup.Propose(s.Charter(), changes, []*backup.Manifest{s.manifest(s.Image(id))}, s.Wall().Format(time.RFC3339)); (err != nil) != isRefused {
				s.Errorf("a successor on the disk of %d gives %v", id, err)
			}
		}
	})
}

// A2027: the clients start afresh, so they must have the proof from the servers.
func TestASuccessorPardonsNoRogue(t *testing.T) {
	play(t, sim.Setting{Rogue: a}, func(s *scene) {
		s.Order("wrong-value")
		s.put(alice, "k", "new")
		s.expect(bob, "k", "new")
		s.await("the rogue is exposed", 20*second, func() bool { return s.Node(b).Docket().IsExposed(a) })
		s.Order("honest")
		s.Wait(3 * second)
		disks := map[charter.ID]*disk.Memory{a: s.Image(a), b: s.Image(b), c: s.Image(c)}
		s.found(s.successorAt(s.Charter(), s.successorsBase(disks[b], disks[c])), disks)
		s.expect(bob, "k", "new")
		s.status()
		s.await("it is still exposed, and has no seat", 30*second, func() bool {
			return s.Session(alice).Docket().IsExposed(a) && s.Node(y).Docket().IsExposed(a) && !s.isSeated(a)
		})
	})
}

// L1243: an earlier build's manifest does not show a stand-in's receipts, so the base is short. The copy itself still does.
func TestAStandInsBackupIsRefusedIfItsManifestLeftItsWritesOut(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.Kill(c)
		s.put(alice, "k", "older")
		records, _ := s.snapshot(a)
		s.put(alice, "k", "new")
		standIns, _ := s.snapshot(x)
		earlier := s.manifest(standIns)
		earlier.Shards[0] = member.Remains{Vouched: member.Vouched{Epoch: earlier.Shards[0].Epoch}}
		if s.adopt(s.successorAt(s.Charter(), s.baseFrom(s.Charter(), s.manifest(records), earlier)), standIns.Crash()).Lacking() == nil {
			s.Error("an acknowledged write is given up with no word")
		}
		s.found(s.successorAt(s.Charter(), s.successorsBase(records, standIns)), map[charter.ID]*disk.Memory{a: records, x: standIns})
		s.expect(bob, "k", "new")
	})
}

// The backup has writes that a restore gave up, and the successor's base is far beyond them.
func TestNoDiskIsAdoptedWithWritesThatAnEarlierRecoverGaveUp(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		var late *disk.Memory
		stale := s.backUp(a)
		s.Wait(2 * second)
		s.loseAllSince(func() { late = s.backUpAfter(3) })
		s.overwrite("later", 30)
		successor := s.successorAt(s.Charter(), s.successorsBase(s.Image(b)))
		if s.adopt(successor, late).Lacking() == nil {
			s.Error("the last trace of acknowledged writes is adopted with no word")
		}
		if s.adopt(successor, stale).Lacking() != nil {
			s.Error("a backup that is merely old is refused")
		}
	})
}

// L2825: the same, if the disk has no receipt of that write.
func TestNoDiskIsAdoptedWithATailThatAnEarlierRecoverGaveUp(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		var late *disk.Memory
		s.put(alice, "k", "older")
		s.loseAllSince(func() {
			s.put(alice, "k", "lost")
			late = s.Image(c)
		})
		s.overwrite("later", 30)
		if s.adopt(s.successorAt(s.Charter(), s.successorsBase(s.Image(b))), late).Lacking() == nil {
			s.Error("the last trace of an acknowledged write is adopted with no word")
		}
	})
}
