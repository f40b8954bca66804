package scenariotest

import (
	"testing"

	"quayside.example/ledgerwatch/internal/knownbug"
	"quayside.example/ledgerwatch/internal/lab/sim"
)

func TestAMistakenRecoverGivesNoStaleReadUnderEarlierRules(t *testing.T) {
	knownbug.Open(t, "W33", "harm is done")
	recoverByMistake().isAvertedWithout(t, "nothing")
}

func TestAResumedMachineGivesNoStaleRead(t *testing.T) {
	knownbug.Open(t, "L48", "harm is done")
	resumeBesideARogue().isAvertedWithout(t, "nothing")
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
