package scenariotest

import (
	"testing"

	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/knownbug"
	"quayside.example/ledgerwatch/internal/lab/sim"
)

func TestAFalseAccountOfADiskStallsNoRestore(t *testing.T) {
	knownbug.Open(t, "L61", "the restore stalls")
	play(t, sim.Setting{Rogue: y}, func(s *scene) {
		seen := s.loseAllButAnOlderBackup()
		s.boast(y, func() frame.SeatStatus { return seen })
		s.amend(s.advice()...)
		if _, err := s.try(bob, get("k"), 15*second); err != nil {
			s.Fatal("the restore stalls")
		}
	})
}
