package scenariotest

import (
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/disk"
	"quayside.example/ledgerwatch/internal/knownbug"
	"quayside.example/ledgerwatch/internal/lab/sim"
)

// backUpAfter returns a backup of c's that has receipts for so many more writes.
func (s *scene) backUpAfter(writes int) *disk.Memory {
	for range writes {
		s.put(alice, "another", "given up")
	}
	s.Wait(3 * second)
	return s.backUp(c)
}

func TestAnAbandonedRecoverLosesNoWriteUnderEarlierRules(t *testing.T) {
	knownbug.Open(t, "L197", "the write is lost")
	play(t, sim.Setting{Rules: charter.FirstRules}, func(s *scene) {
		s.put(alice, "k", "new")
		s.amend(s.emptying(), evict(a), evict(b), evict(c))
		if s.Wait(5 * second); s.readsOld(bob) {
			s.Fatal("the write is lost")
		}
	})
}

func TestAMistakenRecoverGivesNoStaleReadUnderEarlierRules(t *testing.T) {
	knownbug.Open(t, "W33", "harm is done")
	recoverByMistake().isAvertedWithout(t, "nothing")
}

func TestAResumedMachineGivesNoStaleRead(t *testing.T) {
	knownbug.Open(t, "L48", "harm is done")
	resumeBesideARogue().isAvertedWithout(t, "nothing")
}

func TestASecondRestoreKeepsWhatTheFirstKept(t *testing.T) {
	knownbug.Open(t, "L2037", "a write that the newest backup holds is lost")
	play(t, sim.Setting{}, func(s *scene) {
		monday := s.backUp(a)
		s.put(alice, "k", "new")
		s.Wait(2 * second)
		var wednesday *disk.Memory
		s.loseAllSince(func() { wednesday = s.backUpAfter(5) })
		s.wipe(servers...)
		s.StartOn(a, monday)
		s.StartOn(c, wednesday)
		if s.Wait(5 * second); len(s.status().Shards[0].Frozen) > 0 {
			s.Log("discarding as advised gives", s.discard(c))
		}
		s.recoverAsAdvised()
		if s.readsOld(alice) {
			s.Fatal("a write that the newest backup holds is lost")
		}
	})
}

func TestACopyThatHasMissedTwoRecoversCatchesUp(t *testing.T) {
	knownbug.Open(t, "H462", "a copy that is merely stale is frozen")
	play(t, sim.Setting{Retention: 2 * second}, func(s *scene) {
		stale := s.backUp(a)
		for range 2 {
			s.wipe(a, b)
			s.recoverAsAdvised()
			s.expectWhole()
		}
		s.StartOn(a, stale)
		if s.Wait(60 * second); len(s.status().Shards[0].Frozen) > 0 {
			s.Fatal("a copy that is merely stale is frozen")
		}
	})
}
