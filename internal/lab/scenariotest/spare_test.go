package scenariotest

import (
	"testing"

	"quayside.example/ledgerwatch/internal/lab/sim"
)

func TestAStandInFreesItsLedgerOnceTheShardIsHome(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.Kill(c)
		if s.put(alice, "k", "new"); s.Node(x).Status().LogBytes == 0 {
			s.Fatal("the stand-in has no ledger")
		}
		s.Start(c)
		if !s.Await(15*second, func() bool { return s.Node(x).Status().LogBytes == 0 }) {
			s.Fatalf("it keeps %d bytes", s.Node(x).Status().LogBytes)
		}
	})
}
