package scenariotest

import (
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab/sim"
)

func TestSpareServersArePingedSeldomAndNeverTakenForSilent(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.Wait(2 * second)
		pings := map[[2]charter.ID]int{}
		s.Tamper(func(from, to charter.ID, f frame.Frame) frame.Frame {
			if _, isPing := f.(*frame.Ping); isPing {
				pings[[2]charter.ID{from, to}]++
			}
			return f
		})
		if s.Await(10*second, func() bool { return len(s.Node(a).Status().Silent)+len(s.Node(x).Status().Silent) > 0 }) {
			s.Fatal("a server that runs is taken for silent")
		}
		if fellow, spare := pings[[2]charter.ID{a, b}], pings[[2]charter.ID{a, x}]; fellow < 80 || spare > 25 {
			s.Errorf("in 10 s a fellow member had %d pings, and a spare server %d", fellow, spare)
		}
	})
}
