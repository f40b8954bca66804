package scenariotest

import (
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/knownbug"
	"quayside.example/ledgerwatch/internal/lab/sim"
)

// The members have signed a successor that seats x. Before the council has it, x restarts with no room.
func TestASuccessorThatWasSignedSeatsNoServerWithoutRoom(t *testing.T) {
	knownbug.Open(t, "C1061", "x has a seat for which it has no room")
	play(t, sim.Setting{}, func(s *scene) {
		isSigned := false
		s.Tamper(func(_, _ charter.ID, f frame.Frame) frame.Frame {
			if _, ok := f.(*frame.Propose); ok {
				isSigned = true
				return nil
			}
			return f
		})
		s.Kill(servers[4:]...)
		s.Kill(c)
		s.await("a successor is signed", 5*second, func() bool { return isSigned })
		s.FillDisk(x, 60*second)
		s.Kill(x)
		s.Start(x)
		s.Tamper(nil)
		if s.Await(10*second, func() bool { return s.isSeated(x) }) {
			s.Error("x has a seat for which it has no room")
		}
	})
}
