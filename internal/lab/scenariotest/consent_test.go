package scenariotest

import (
	"testing"

	"quayside.example/ledgerwatch/internal/lab/sim"
)

// With no council, x consents to a seat and does not get it. Its next process knows nothing of that, and has no room.
func TestAConsentEndsWithTheProcessThatGaveIt(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.Kill(union.Councillors()...)
		s.Kill(servers[4:]...)
		s.Wait(10 * second)
		s.Kill(c)
		s.Wait(3 * second)
		s.FillDisk(x, 60*second)
		s.Kill(x)
		s.Start(x)
		s.Wait(3 * second)
		s.Start(union.Councillors()...)
		if s.Await(10*second, func() bool { return s.isSeated(x) }) {
			s.Error("x has a seat for which it has no room")
		}
		s.Start(y)
		s.put(alice, "k", "new")
	})
}
