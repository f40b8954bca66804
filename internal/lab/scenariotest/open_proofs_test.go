package scenariotest

import (
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/docket"
	"quayside.example/ledgerwatch/internal/frame"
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

func TestAMemberThatIsCutOffShowsNoOutsiderTheLedger(t *testing.T) {
	knownbug.Open(t, "L563", "is given the ledger")
	play(t, sim.Setting{}, func(s *scene) {
		end, outsider := s.must(alice, put("k", "new")).Signed().Vouches[0].Point, servers[len(servers)-1]
		s.Cut(ids{a}, ids{b, c})
		s.Cut(ids{b}, ids{c})
		s.Wait(3 * second)
		s.Tamper(func(_, to charter.ID, f frame.Frame) frame.Frame {
			if supply, ok := f.(*frame.Supply); ok && to == outsider && len(supply.Entries) > 0 {
				s.Error("a server that never had a seat is given the ledger")
			}
			return f
		})
		s.Send(outsider, a, &frame.Want{Need: frame.NeedEntries, To: end})
		s.Wait(second)
	})
}
