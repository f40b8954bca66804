package scenariotest

import (
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab/sim"
)

func TestAStandInWhoseFirstAnswerIsLostFetchesOnlyTheEndOfTheLedger(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.Wait(30 * second)
		isLost, fetched := true, 0
		s.Tamper(func(_, to charter.ID, f frame.Frame) frame.Frame {
			if supply, ok := f.(*frame.Supply); ok && to == x {
				if fetched += len(supply.Entries); isLost {
					isLost = false
					return nil
				}
			}
			return f
		})
		s.Kill(c)
		s.put(alice, "k", "new")
		if isLost || fetched > 10 {
			s.Fatalf("the stand-in has fetched %d entries", fetched)
		}
	})
}

// In this run the shard's first epochs end before any entry has a receipt.
func TestAShardThatHasNeverServedSeatsAStandIn(t *testing.T) {
	t.Parallel()
	if broken := sim.Run(1004455, sim.Options{}).Broken; broken != nil {
		t.Fatal(broken)
	}
}

func TestMembersThatStartASecondApartSeatNoStandIn(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		before := s.Epoch().Number
		s.Kill(a, b, c)
		s.Start(a, b)
		s.Wait(second)
		s.Start(c)
		s.expect(bob, "k", "old")
		if e := s.Epoch(); e.Number != before+1 || e.Seats.Servers() != union.Home(0) {
			s.Fatalf("epoch %d has followed %d, with %v", e.Number, before, e.Seats.Servers())
		}
	})
}
