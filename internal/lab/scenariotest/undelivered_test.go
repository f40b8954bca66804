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

// L61: all others see what they would of that rogue. But this server has the newest backup, and only its supplies do not arrive.
func TestNoTimeOutPassesOverADiskThatSuppliesNothing(t *testing.T) {
	play(t, sim.Setting{Lease: shortLease}, func(s *scene) {
		older := s.backUp(b)
		s.put(alice, "k", "new")
		s.Wait(2 * second)
		newest := s.backUp(c)
		s.wipe(a, b, c)
		s.StartOn(b, older)
		changes := s.advice()
		changes[0].Seats = []string{union.Called(b), union.Called(x), union.Called(y)}
		s.Tamper(drop[*frame.Supply](c, servers...))
		s.StartOn(c, newest)
		s.amend(changes...)
		s.expectEraToStay()
		s.Tamper(nil)
		s.recoverAsAdvised()
		s.expect(bob, "k", "new")
	})
}
