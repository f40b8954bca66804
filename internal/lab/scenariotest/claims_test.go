package scenariotest

import (
	"fmt"
	"strings"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab/rogue"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/reference"
)

func TestTheEndOfAClaimNamesNoHiddenKey(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.amend(charter.Change{Kind: charter.SetAccess, Rules: []charter.Rule{{Prefix: "secret/", Read: []string{"c1"}, Write: []string{"c1"}}}})
		s.put(alice, "secret/takeover", "agreed")
		q := reference.Query{Spans: reference.Spans{reference.Only([]byte("k"))}, Through: s.put(alice, "k", "new"), Changes: true}
		s.Wait(12 * second) // for a checkpoint, which puts the versions in the index by revision
		var claim *frame.Claim
		s.Tamper(func(_, to charter.ID, f frame.Frame) frame.Frame {
			if claims, ok := f.(*frame.Claims); ok && to == bob && len(claims.Claims) > 0 {
				claim = &claims.Claims[0]
			}
			return f
		})
		lines := 0
		for start := ""; start != reference.EndOfKeys; start, claim = claim.End, nil { // Bob asks for as little as he can, again and again
			s.Send(bob, a, &frame.ClaimsAsk{Query: q, Stop: reference.EndOfKeys, Parts: []frame.Part{{Epoch: s.Epoch().Number, Start: start, Advances: true}}})
			s.await("the leader has made a claim", 5*second, func() bool { return claim != nil })
			if lines += len(claim.Lines); strings.Contains(claim.End, "secret") || claim.End <= start {
				s.Fatalf("a claim from %q ends at %q", start, claim.End)
			}
		}
		if lines != 2 {
			s.Fatalf("the claims have %d of the key's two versions", lines)
		}
	})
}

func TestAMemberWhoseClaimsAreTrueButEmptyStopsNoReader(t *testing.T) {
	for _, miser := range (ids{a, c}) {
		t.Run(fmt.Sprint(miser), func(t *testing.T) {
			play(t, sim.Setting{Rogue: miser}, func(s *scene) {
				s.Order("short-claims")
				for round := range 3 {
					value := fmt.Sprint("new", round)
					s.put(alice, "k", value)
					s.expectListing(0, "k="+value)
					// From now on it is also quicker than one of the others, and is asked each time, as it has been silent.
					s.lagClaims(b, miser)
				}
				w := s.watch(0)
				s.put(alice, "k", "last")
				w.expectWithin(2*second, "k=last")
			})
		})
	}
}

// lagClaims delays one server's claims a little, and loses another's for a second.
func (s *scene) lagClaims(slow, silent charter.ID) {
	until := s.Wall().Add(second)
	s.Tamper(func(from, to charter.ID, f frame.Frame) frame.Frame {
		switch f.(type) {
		case *frame.Claims:
			if from == silent && s.Wall().Before(until) {
				return nil
			}
		case *frame.ClaimsAsk:
			if to == slow {
				s.Pause(slow, moment)
			}
		}
		return f
	})
}

// K11. Both honest members have filled since, so they have the old version only from others.
func TestALieAboutAVersionFromBeforeTheEpochIsProven(t *testing.T) {
	play(t, sim.Setting{Rogue: a}, func(s *scene) {
		then := s.put(alice, "k", "then")
		for i := range 80 {
			s.put(alice, "k", fmt.Sprint(i))
			s.Wait(second)
		}
		for _, id := range (ids{b, c}) {
			s.wipe(id)
			s.Wait(15 * second)
			s.awaitHome()
		}
		s.Order(rogue.RewritePast)
		for range 12 {
			s.expectListing(then, "k=then")
		}
		s.await("the lie is proven", 10*second, func() bool { return s.Node(b).Docket().IsExposed(a) })
		s.expectTrusted(b, c, x)
	})
}

// convictUnbeknownToTheLeader has c prove a false claim of b's, while the leader can neither make nor read that proof.
func (s *scene) convictUnbeknownToTheLeader() {
	s.Tamper(func(_, to charter.ID, f frame.Frame) frame.Frame {
		switch f.(type) {
		case *frame.Evidence, *frame.Dispute:
			if to == a {
				return nil
			}
		}
		return f
	})
	s.Order(rogue.ClaimFarLedger)
	for range 12 {
		s.expectListing(0, "k=old")
	}
	s.await("the lie is proven", 10*second, func() bool { return s.Node(c).Docket().IsExposed(b) })
}

// A2763.
func TestAProvenClaimerLosesItsSeatOnceItIsEvictedOrItsLeaderUpgrades(t *testing.T) {
	for name, end := range map[string]func(*scene){
		"evicted":  func(s *scene) { s.amend(evict(b)) },
		"upgraded": func(s *scene) { s.Tamper(nil) },
	} {
		t.Run(name, func(t *testing.T) {
			play(t, sim.Setting{Rogue: b}, func(s *scene) {
				s.convictUnbeknownToTheLeader()
				end(s)
				s.await("it is replaced", 30*second, func() bool { return !s.isSeated(b) })
				s.expect(bob, "k", "old")
			})
		})
	}
}
