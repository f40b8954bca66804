package scenariotest

import (
	"testing"

	"quayside.example/ledgerwatch/internal/docket"
	"quayside.example/ledgerwatch/internal/knownbug"
	"quayside.example/ledgerwatch/internal/lab/sim"
)

func TestALeaderThatIgnoresAClientLeavesEvidence(t *testing.T) {
	knownbug.Open(t, "K13", "not so that it is held to account")
	play(t, sim.Setting{Rogue: a}, func(s *scene) {
		s.Order("censor")
		s.put(alice, "k", "new")
		s.await("it is held to account", 60*second, func() bool { return s.Node(b).Docket().State(a) != docket.Trusted })
	})
}
