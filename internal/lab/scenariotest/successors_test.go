package scenariotest

import (
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/backup"
	"quayside.example/ledgerwatch/internal/disk"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/server"
	"quayside.example/ledgerwatch/reference"
)

// successorAt returns the charter of a union that succeeds another, with a base.
func (s *scene) successorAt(old *charter.Charter, base backup.Base) *charter.Charter {
	successor, err := old.Succeed(chartertest.Succession(old, s.Wall(), []string{base.Base()}))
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

// L2021: a leader's last entry has reached no follower. Once its disk is described, that bars nothing, and is still reported.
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
