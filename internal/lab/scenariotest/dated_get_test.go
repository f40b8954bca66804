package scenariotest

import (
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/clock"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
)

// expectHeaderFrom makes the get of etcd's API, whose header is its Index.
func (s *scene) expectHeaderFrom(answered uint64, client charter.ID, key string) {
	s.Helper()
	if header := s.must(client, session.AtPresent(get(key))).Index; header < answered {
		s.Fatalf("a header is %v below an answered put", reference.Time(answered).Sub(reference.Time(header)))
	}
}

func TestAGetsHeaderHasEveryAnsweredPut(t *testing.T) {
	for name, protocol := range map[string]int{"upgraded": 9, "with leaders of protocol 8": 8} {
		t.Run(name, func(t *testing.T) {
			play(t, sim.Setting{Shards: 2}, func(s *scene) {
				hasAskedForClaims := false
				s.Tamper(func(from, _ charter.ID, f frame.Frame) frame.Frame {
					_, isAsk := f.(*frame.ClaimsAsk)
					hasAskedForClaims = hasAskedForClaims || isAsk && from == bob
					return frame.ForProtocol(f, func() int { return protocol })
				})
				read, written := s.keyOn(0), s.keyOn(1)
				s.put(alice, read, "old")
				for _, pause := range []time.Duration{0, moment, moment, 3 * moment, second, 20 * second} {
					s.Wait(pause)
					s.expectHeaderFrom(s.put(alice, written, "new"), bob, read)
				}
				if hasAskedForClaims != (protocol == 8) {
					s.Error("whether the client had to settle the shard itself:", hasAskedForClaims)
				}
			})
		})
	}
}

func TestAGatewayThatAloneHasLostTheCouncillorsGivesNoOldHeader(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.expect(bob, "k", "old")
		s.dropTimeFor(ids{bob})
		s.Wait(5 * second)
		answered := s.put(alice, "other", "new")
		if got, err := s.try(bob, session.AtPresent(get("k")), 3*second); err == nil {
			s.Errorf("its header is %v below an answered put", reference.Time(answered).Sub(reference.Time(got.Index)))
		}
		s.expect(bob, "k", "old") // a get with no header goes on
		s.Tamper(nil)
		s.expectHeaderFrom(answered, bob, "k")
	})
}

func TestAGetsHeaderKeepsUpWithoutTheCouncillors(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.expect(bob, "k", "old")
		s.dropTimeFor(ids{bob})
		var answered uint64
		for range 30 {
			answered = s.put(alice, "other", "new")
			s.Wait(second)
		}
		if got, err := s.try(bob, session.AtPresent(get("k")), 10*second); err == nil && got.Index < answered { // a refusal is right too
			s.Errorf("its header is %v below an answered put", reference.Time(answered).Sub(reference.Time(got.Index)))
		}
		s.Tamper(nil)
	})
}

// A member that stalls sends the get through the ledger, whose clock this gateway can no longer show.
func TestAGatewayThatAloneHasLostTheCouncillorsReadsAnOldValueBesideAStall(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.expect(bob, "k", "old")
		s.dropTimeFor(ids{bob})
		s.Wait(5 * second)
		s.put(alice, "other", "new")
		s.Pause(c, 4*moment)
		if got, err := s.try(bob, session.Dated(get("k")), 3*second); err != nil {
			s.Error(err)
		} else if got.Direct || string(got.Value) != "old" {
			s.Errorf("%+v", got)
		}
		s.Tamper(nil)
	})
}

// All machines are without the time for a moment, while the councillors jump.
func TestAGetsHeaderHasEveryAnsweredPutThroughAJumpOfTheTime(t *testing.T) {
	play(t, sim.Setting{Shards: 2}, func(s *scene) {
		answered := s.put(alice, s.keyOn(1), "new")
		s.Tamper(func(_, _ charter.ID, f frame.Frame) frame.Frame {
			if told, isTime := f.(*frame.Time); isTime { // so it is while a councillor waits at its reserve
				waiting := *told
				waiting.Reserve = waiting.Number
				return &waiting
			}
			return f
		})
		s.Wait(clock.Span + moment)
		if got, err := s.try(bob, session.AtPresent(get(s.keyOn(0))), second/2); err == nil {
			s.Errorf("it did not wait, and its header is %v above an answered put", reference.Time(got.Index).Sub(reference.Time(answered)))
		}
		s.Tamper(nil)
		s.expectHeaderFrom(answered, bob, s.keyOn(0))
	})
}

// Some are under way as the time lapses, at the gateway first and then at each member.
func TestDatedGetsGoOnAsTheCouncillorsDie(t *testing.T) {
	for _, delay := range []time.Duration{0, clock.GatewayBears} {
		t.Run(delay.String(), func(t *testing.T) {
			play(t, sim.Setting{}, func(s *scene) {
				s.dropTimeFor(ids{b, c}) // beyond the margin by which followers should outlast their leader
				s.Wait(delay)
				s.Kill(s.Charter().Councillors()...)
				for range 60 {
					s.Call(bob, session.AtPresent(get("k")), 3*second, func(r *session.Result, err error) {
						if err != nil || string(r.Value) != "old" {
							s.Error(r, err)
						}
					})
					s.Wait(moment / 2)
				}
				s.Wait(3 * second)
				s.Tamper(nil)
				s.Start(s.Charter().Councillors()...)
			})
		})
	}
}

func TestAShardWithoutTheTimeServesGetsButGivesNoOldHeader(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.Tamper(func(_, to charter.ID, f frame.Frame) frame.Frame {
			switch f.(type) {
			case *frame.Time, *frame.SignedTime: // or a peer whose time has yet to lapse would pass it on
				if to != bob {
					return nil
				}
			}
			return f
		})
		s.Wait(3 * second)
		if _, err := s.try(bob, session.Dated(get("k")), second); err != nil {
			s.Error(err)
		}
		began := s.Wall()
		if got, err := s.try(bob, session.AtPresent(get("k")), 3*second); err == nil {
			s.Errorf("a header is %v old", began.Sub(reference.Time(got.Index).Wall()))
		}
		s.Tamper(nil)
	})
}

func TestNoLeaderLandsAPutBelowARevisionAfterADatedGetHasMissedIt(t *testing.T) {
	play(t, sim.Setting{Shards: 2}, func(s *scene) { s.holdAPutBackPast(session.Dated(get(s.keyOn(1)))) })
}

// holdAPutBackPast has the leader of shard 1 date its entries early, and keep a put back until a get has missed it.
func (s *scene) holdAPutBackPast(read session.Op) {
	late, other := string(read.Key), s.keyOn(0)
	s.Mislead(s.Charter().Home(1)[0], 15*moment)
	s.Wait(3 * second)
	s.put(alice, late, "old")
	s.Tamper(func(from, _ charter.ID, f frame.Frame) frame.Frame {
		if _, isCall := f.(*frame.Requests); isCall && from == alice {
			return nil
		}
		return f
	})
	s.begin(alice, put(late, "new"))
	answered := s.put(bob, other, "answered")
	if got := s.must(bob, read); !slices.Equal(got.Value, []byte("old")) {
		s.Fatalf("the get has not missed the put: %q", got.Value)
	}
	s.Tamper(nil)
	s.Wait(5 * second)
	if landed := s.expect(bob, late, "new"); landed < answered {
		s.Error("the put has landed below a revision that was answered before a get missed it")
	}
}
