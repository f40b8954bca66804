package scenariotest

import (
	"testing"
	"time"

	"quayside.example/ledgerwatch/internal/knownbug"
	"quayside.example/ledgerwatch/internal/lab/sim"
)

// Only two servers sync quickly, so no move can help.
func TestASeatDoesNotPassBetweenSlowServersForEver(t *testing.T) {
	knownbug.Open(t, "slow-servers-take-turns", "the seat never rests")
	play(t, sim.Setting{Retention: 4 * second, Absence: 5 * second}, func(s *scene) {
		for _, id := range servers {
			if id != a && id != b {
				s.SetSyncTime(id, 60*time.Millisecond)
			}
		}
		s.Kill(servers[4:]...)
		s.Wait(100 * second)
		before := s.Epoch().Number
		if s.Wait(60 * second); s.Epoch().Number > before+10 {
			s.Errorf("the seat never rests: %d epochs in a minute", s.Epoch().Number-before)
		}
	})
}
