package scenariotest

import (
	"testing"

	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab/sim"
)

// H2331.
func TestNothingIsAdvisedIfAnErasBaseIsTheLastReceiptOfTheOneBefore(t *testing.T) {
	play(t, sim.Setting{Retention: second}, func(s *scene) {
		s.Wait(10 * second)
		passed := keep[*frame.Finals](s)
		s.await("a receipt is passed on", 2*second, func() bool { return len(*passed) > 0 })
		s.fillSlowlyAfterLosingTheSurvivor()
		s.expect(bob, "k", "old")
	})
}
