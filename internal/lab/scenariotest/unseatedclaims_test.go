package scenariotest

import (
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/knownbug"
	"quayside.example/ledgerwatch/internal/lab/rogue"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/session"
)

// Under rules 5 no proof binds what such a process says beyond its ledger's clock, so a reader must not rest on it, even where it is true.
func TestAClaimOfAProcessWithNoSeatCountsForNothing(t *testing.T) {
	play(t, sim.Setting{Rogue: c}, func(s *scene) {
		s.Order(rogue.ClaimAsAnother)
		s.Tamper(func(from, _ charter.ID, f frame.Frame) frame.Frame {
			if _, isClaims := f.(*frame.Claims); isClaims && from == b {
				return nil
			}
			return f
		})
		if l, err := outcomeOf(s, s.Session(bob).Range, session.Range{Span: everything}); err == nil {
			s.Errorf("a listing of %d keys rests on the claim of a process that has no seat", len(l.Records))
		}
		s.Tamper(nil)
		s.put(alice, "later", "new")
		for range 12 {
			s.expectListing(0, "k=old later=new")
		}
		s.expectTrusted(a, b, x)
	})
}

func TestAProvableLieOfAProcessWithNoSeatIsStillProven(t *testing.T) {
	play(t, sim.Setting{Rogue: c}, func(s *scene) {
		s.Order(rogue.OmitKeyAsAnother)
		for range 12 {
			s.expectListing(0, "k=old")
		}
		s.await("the lie is proven", 10*second, func() bool { return s.Node(b).Docket().IsExposed(c) })
		s.expectTrusted(a, b, x)
	})
}

func TestAWriteThatAnotherIncarnationHidesIsProven(t *testing.T) {
	play(t, sim.Setting{Rogue: c}, hideAsAnother)
}

func TestUnderRules5AWriteThatAnotherIncarnationHidesIsProven(t *testing.T) {
	knownbug.Open(t, "stale-listing-goes-unproven", "the lie is proven")
	play(t, sim.Setting{Rogue: c, Rules: charter.FifthRules}, hideAsAnother)
}

func hideAsAnother(s *scene) {
	s.listAroundAWrite(rogue.ClaimAsAnother)
	s.await("the lie is proven", 60*second, func() bool { return s.Node(b).Docket().IsExposed(c) })
	s.expectTrusted(a, b, x)
}
