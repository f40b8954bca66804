package scenariotest

import (
	"strings"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
)

// H3102.
func TestUnderAQuotaFutilePutsDoNotFillTheLedger(t *testing.T) {
	play(t, sim.Setting{Rules: charter.FourthRules}, func(s *scene) {
		s.amend(charter.Change{Kind: charter.SetTerm, Name: "quota-mib", Term: "1"})
		s.Wait(2 * second)
		number, large := s.Epoch().Number, strings.Repeat("v", reference.MaxValue)
		for range 80 {
			_, _ = s.try(bob, swap("k", 1, large), 3*second)
		}
		if kept := s.Node(a).Status().LogBytes >> 20; kept > 3*20 { // each member takes 18 MiB, and a little more as time passes
			s.Errorf("the ledger has %d MiB", kept)
		}
		s.put(alice, "other", "v")
		s.expect(bob, "k", "old")
		s.must(bob, session.Op{Kind: reference.Delete, Key: []byte("k")})
		s.Wait(60 * second)
		if s.put(bob, "k", "new"); s.Epoch().Number != number {
			s.Error("the epoch has changed")
		}
	})
}
