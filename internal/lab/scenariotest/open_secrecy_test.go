package scenariotest

import (
	"slices"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/knownbug"
	"quayside.example/ledgerwatch/internal/lab/sim"
)

// L564.
func TestAStandInThatIsCutOffShowsNoOutsiderTheLedger(t *testing.T) {
	showsNoOutsiderTheLedger(t, charter.FourthRules)
}

func TestAStandInShowsNoOutsiderTheLedgerUnderEarlierRules(t *testing.T) {
	knownbug.Open(t, "L564", "is given the ledger")
	showsNoOutsiderTheLedger(t, charter.FirstRules)
}

func showsNoOutsiderTheLedger(t *testing.T, rules uint16) {
	play(t, sim.Setting{Rules: rules}, func(s *scene) {
		s.put(alice, "k", "old")
		s.Kill(c)
		s.await("it is replaced", 5*second, func() bool { return !s.isSeated(c) })
		end := s.must(alice, put("k", "new")).Signed().Vouches[0].Point
		others := slices.DeleteFunc(slices.Clone(servers), func(id charter.ID) bool { return id == a || id == b || id == c })
		standIn := others[slices.IndexFunc(others, s.isSeated)]
		s.Cut(ids{a}, ids{b, standIn})
		s.Cut(ids{b}, ids{standIn})
		s.Tamper(func(from, to charter.ID, f frame.Frame) frame.Frame {
			if supply, ok := f.(*frame.Supply); ok && from == standIn && slices.Contains(others, to) && len(supply.Entries) > 0 {
				s.Error("a server that never had a seat is given the ledger")
			}
			return f
		})
		s.Wait(3 * second)
		for _, outsider := range others {
			if outsider != standIn {
				s.Send(outsider, standIn, &frame.Want{Need: frame.NeedEntries, To: end})
			}
		}
		s.Wait(second)
	})
}
