package scenariotest

import (
	"testing"
	"time"

	"quayside.example/ledgerwatch/internal/knownbug"
	"quayside.example/ledgerwatch/internal/lab/sim"
)

// H3401.
func TestASlandererKeepsNoDrainingServerSeated(t *testing.T) {
	knownbug.Open(t, "H3401", "kept its seat")
	play(t, sim.Setting{Rogue: a}, func(s *scene) {
		s.Order("slander")
		s.Wait(2 * second)
		s.drain(b, c)
		isDrained := func() bool { return !s.isSeated(b) && !s.isSeated(c) }
		endedUnaided := s.Await(time.Minute, isDrained)
		s.amend(evict(a))
		s.await("the drain has ended without the rogue", time.Minute, isDrained)
		if s.expect(bob, "k", "old"); !endedUnaided {
			s.Error("a draining server kept its seat")
		}
	})
}
