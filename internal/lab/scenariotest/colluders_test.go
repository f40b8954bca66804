package scenariotest

import (
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/audit"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/merkle"
	"quayside.example/ledgerwatch/reference"
)

// seatStandIn kills c, late enough for its replacement to lack the records.
func (s *scene) seatStandIn() {
	s.Wait(12 * second)
	s.Kill(c)
	s.put(alice, "k", "new")
	s.Wait(3 * second)
}

// coverUp is the Tamper of two colluders, a and b, that expose neither each other nor themselves.
func coverUp(_, to charter.ID, f frame.Frame) frame.Frame {
	if _, ok := f.(*frame.Sightings); ok && (to == a || to == b) {
		return nil
	}
	return f
}

// denyWrites has a and b tell a client that each of its writes was denied, although it has applied.
func (s *scene) denyWrites() {
	s.isBeyondPromise = true
	s.Tamper(func(from, to charter.ID, f frame.Frame) frame.Frame {
		replies, ok := f.(*frame.Replies)
		if !ok {
			return coverUp(from, to, f)
		}
		vouches := *replies.Replies[0].Vouches
		result, _ := reference.ParseResult(replies.Replies[0].Answers[0].Encoded)
		result.Status, result.Revision, result.Before = reference.Denied, 0, 0
		for seat := range vouches {
			if v := &vouches[seat]; v.HasResults() {
				v.Results, v.NeedsNonce = merkle.Leaf(result.Append(nil)), false
				v.By = s.sealAs(v.By.Seal.Server, &v.Vouch).Authenticator(0)
			}
		}
		return &frame.Replies{Replies: []frame.Reply{{Vouches: &vouches, Answers: []frame.Answer{{Encoded: result.Append(nil)}}}}}
	})
}

// K9. One lie is among a thousand true results, and the third server is away for two minutes.
func TestTwoColludersFalseAnswerBesideAStandInIsProven(t *testing.T) {
	for name, lie := range map[string]func(*scene){
		"a direct read": func(s *scene) {
			s.expectDirect(bob, "k", "new") // which uses up the sample
			s.erase(a, b)
			s.expectDirect(bob, "k", "")
		},
		"a write": func(s *scene) {
			s.denyWrites()
			if _, err := s.try(bob, put("other", "v"), second); err == nil {
				s.Fatal("the lie is not believed")
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, sim.Setting{}, func(s *scene) {
				s.seatStandIn()
				for range 1000 {
					s.expect(bob, "k", "new")
				}
				lie(s)
				s.Tamper(coverUp)
				s.put(alice, "k", "later")
				s.Wait(120 * second)
				s.Start(c)
				s.await("they are exposed", 60*second, func() bool { return s.Node(c).Docket().IsExposed(a) && s.Node(c).Docket().IsExposed(b) })
				s.expectTrusted(c, x, y)
			})
		})
	}
}

// K9. Whoever takes the third seat, true results cost at most a short question to each of two servers, and no challenge.
func TestTrueResultsBesideAStandInAreAskedAboutAndForgotten(t *testing.T) {
	for name, end := range map[string]func(*scene){
		"the third returns":          func(s *scene) { s.Start(c) },
		"it returns with no records": func(s *scene) { s.wipe(c) },
	} {
		t.Run(name, func(t *testing.T) {
			play(t, sim.Setting{}, func(s *scene) {
				s.seatStandIn()
				for range 300 {
					s.put(alice, "k", "new")
					s.expect(bob, "k", "new")
					s.Wait(3 * moment)
				}
				asked, refuted := 0, 0
				s.Tamper(func(_, _ charter.ID, f frame.Frame) frame.Frame {
					if reply, ok := f.(*frame.BorneOut); ok {
						for _, finding := range reply.Findings {
							if asked++; finding == frame.Refuted {
								refuted++
							}
						}
					}
					return f
				})
				end(s)
				if s.Wait(60 * second); asked < 600 || asked > 2*600 || refuted > 0 {
					s.Errorf("of 600 results, %d were asked about, and %d refuted", asked, refuted)
				}
				asked = 0
				if s.Wait(20 * second); asked > 0 {
					s.Errorf("after a minute, %d more were", asked)
				}
				s.expectTrusted(a, b, c, x)
			})
		})
	}
}

// The lie is the first state root of a new epoch. The receipt for the root before it is of the old epoch, and so convicts nobody.
func TestAnAuditProvesThatTheFirstRootOfAnEpochIsFalse(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.Wait(12 * second)
		var lie epoch.Vouches
		var excerpt *frame.Excerpt
		s.Tamper(func(_, _ charter.ID, f frame.Frame) frame.Frame {
			if replies, ok := f.(*frame.Replies); ok && replies.Replies[0].Vouches != nil {
				lie = *replies.Replies[0].Vouches
			} else if x, ok := f.(*frame.Excerpt); ok {
				excerpt = x
			}
			return f
		})
		s.Kill(c)
		for !lie.Agreed().HasResults() || !lie.Agreed().IsCheckpoint() {
			s.put(alice, "k", "new")
		}
		s.Wait(second)
		for seat := range lie {
			if v := &lie[seat]; v.HasResults() {
				v.Checkpoint.Root[0]++
				v.NeedsNonce = false
				v.By = s.sealAs(v.By.Seal.Server, &v.Vouch).Authenticator(0)
			}
		}
		s.Send(bob, a, &frame.ExcerptAsk{Target: lie.Agreed()})
		s.await("the ledger is supplied", second, func() bool { return excerpt != nil })
		if proofs, err := audit.Replay(charter.NewChecker(s.Charter()), excerpt, lie.Agreed(), &lie, nil); len(proofs) != 2 {
			s.Errorf("%d colluders are convicted: %v", len(proofs), err)
		}
	})
}
