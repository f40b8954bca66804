package scenariotest

import (
	"strings"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/session"
)

// H3403. The network is sound, so mending it cannot help.
func TestStatusNamesAWayPastAMemberThatFeignsDeafness(t *testing.T) {
	play(t, sim.Setting{Rogue: a}, func(s *scene) {
		s.Tamper(func(from, to charter.ID, f frame.Frame) frame.Frame {
			if from == c && to == a {
				return nil
			}
			return f
		})
		s.Order("renege")
		s.wipe(b)
		s.Wait(20 * second)
		if h := s.status().Shards[0]; h.Cause != session.CutOff || !strings.Contains(h.Reason, "--gone") {
			s.Fatalf("status says %s: %s", h.Cause, h.Reason)
		}
		s.recoverAsAdvised(a)
		s.expect(bob, "k", "old")
	})
}
