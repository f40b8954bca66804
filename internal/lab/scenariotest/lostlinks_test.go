package scenariotest

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/reference"
)

func TestAReaderThatReachesOneMemberListsAndWatches(t *testing.T) {
	for _, reached := range (ids{a, b, c}) {
		t.Run(fmt.Sprint("server", reached), func(t *testing.T) {
			play(t, sim.Setting{}, func(s *scene) {
				s.Cut(ids{bob}, without(ids{a, b, c}, ids{reached}))
				w := s.watch(s.expectListing(0, "k=old"))
				s.put(alice, "k", "new")
				w.expectWithin(5*second, "k=new")
			})
		})
	}
}

func TestTheMemberBetweenCannotDeclineForAnother(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.Cut(ids{bob}, ids{b, c})
		forged := 0
		s.Tamper(func(_, to charter.ID, f frame.Frame) frame.Frame {
			claims, ok := f.(*frame.Claims)
			if !ok || to != bob {
				return f
			}
			if claims.Detour.IsTaken() {
				forged++
			}
			return &frame.Claims{ID: claims.ID, Query: claims.Query, Detour: claims.Detour, Declines: []frame.Decline{{Why: frame.Denied}}}
		})
		if _, err := outcomeOf(s, s.Session(bob).Range, session.Range{Span: everything}); forged == 0 || !errors.Is(err, session.ErrRefused) {
			s.Fatalf("after %d forgeries, a listing gives %v", forged, err)
		}
	})
}

func TestNoDetourGivesASnapshotBelowAShardThatWasAhead(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		written := s.startTimeBehindAWrite(5 * second)
		s.Cut(ids{bob}, ids{b, c})
		s.Tamper(func(_, _ charter.ID, f frame.Frame) frame.Frame {
			if ask, ok := f.(*frame.ClaimsAsk); ok { // as if a ignored the flag, and did not pass it on
				old := *ask
				old.Fresh = false
				return &old
			}
			return f
		})
		for _, id := range servers {
			s.Pause(id, 6*second)
		}
		if listed := s.expectListing(0, "k=new"); listed < written {
			s.Error("the listing is before an answered write")
		}
	})
}

func TestOnlyAMemberGetsClaimsInAClientsName(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		var answered ids
		ask := &frame.ClaimsAsk{
			Query: reference.Query{Spans: reference.Spans{everything}, Through: s.expectListing(0, "k=old")}, Stop: reference.EndOfKeys,
			Parts: []frame.Part{{Epoch: s.Epoch().Number, Lines: 1, Advances: true}}, Detour: frame.Detour{Server: b, Reader: transport.Peer{Member: bob, Conn: 1}},
		}
		s.Tamper(func(_, to charter.ID, f frame.Frame) frame.Frame {
			if claims, ok := f.(*frame.Claims); ok && len(claims.Claims) > 0 && claims.ID == ask.ID {
				answered = append(answered, to)
			}
			return f
		})
		s.Send(x, b, ask)
		s.Send(c, b, ask)
		if s.Wait(2 * second); !slices.Equal(answered, ids{c}) { // which has not asked for Bob, and so passes nothing on
			s.Fatal("claims went to", answered)
		}
	})
}

func TestAServerCutOffFromTheCouncillorsLeavesRoomForACrash(t *testing.T) {
	labtest.Thorough(t)
	for cut := range 4 {
		for crashed := range 4 {
			if cut == crashed {
				continue
			}
			t.Run(fmt.Sprint("cut", cut, "crashed", crashed), func(t *testing.T) {
				playAmong(t, 5, 5, func(s *scene, all ids) {
					s.Cut(ids{all[cut]}, s.Charter().Councillors())
					s.Wait(6 * second)
					s.Kill(all[crashed])
					s.expectTrueTime()
				})
			})
		}
	}
}

func TestFourFirmsBearACutFromTheCouncillorsAndACrash(t *testing.T) {
	for _, apart := range []time.Duration{0, 6 * second} {
		for cut := range 4 {
			t.Run(fmt.Sprint("cut", cut, "then", apart), func(t *testing.T) {
				playAmong(t, 4, 4, func(s *scene, all ids) {
					s.Cut(ids{all[cut]}, s.Charter().Councillors())
					s.Wait(apart)
					s.Kill(s.withCouncillors(ids{all[(cut+1)%4]})...)
					s.expectWrites(5*second, s.everyShard())
					s.Wait(5 * second)
					s.expectWrites(second, s.everyShard())
					s.expectTrueTime()
				})
			})
		}
	}
}

func TestNoPeerCanMakeUpOrReuseTheTimeThatItPassesOn(t *testing.T) {
	playAmong(t, 4, 4, func(s *scene, all ids) {
		firsts := map[charter.ID]*frame.SignedTime{}
		s.Tamper(func(from, to charter.ID, f frame.Frame) frame.Frame {
			reply, ok := f.(*frame.SignedTime)
			if !ok || to != all[0] {
				return f
			}
			first := cmp.Or(firsts[reply.Councillor], reply)
			firsts[reply.Councillor] = first
			forged := *reply
			forged.Time = first.Time
			encoded, _ := frame.Encode(&forged)
			if _, err := frame.Decode(charter.NewChecker(s.Charter()), from, encoded); err == nil && forged != *reply {
				s.Error("an old time under a new nonce is taken")
			}
			return first
		})
		s.Cut(all[:1], s.Charter().Councillors())
		s.Kill(all[3])
		s.Wait(8 * second)
		if len(firsts) == 0 || s.tryPutsAbove(0, 2*second) != 0 {
			s.Error("no time was passed on, or the server goes by an old one")
		}
	})
}

func TestFourFirmsWriteOnceTheCutOrTheCrashHasEnded(t *testing.T) {
	for name, end := range map[string]func(*scene, charter.ID){
		"the cut":   func(s *scene, _ charter.ID) { s.Heal() },
		"the crash": func(s *scene, crashed charter.ID) { s.Start(crashed) },
	} {
		t.Run(name, func(t *testing.T) {
			playAmong(t, 4, 4, func(s *scene, all ids) {
				s.Cut(all[:1], s.Charter().Councillors())
				s.Wait(6 * second)
				s.Kill(all[1])
				s.Wait(10 * second)
				end(s, all[1])
				s.expectTrueTime()
			})
		})
	}
}

// The stage fails the test at any frame of an honest server that another cannot decode.
func TestADetourForAClientThatAServerHasYetToLearnCostsNoConnection(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		const newcomer = 1000
		s.Send(c, b, &frame.ClaimsAsk{
			Query: reference.Query{Spans: reference.Spans{everything}, Through: s.expectListing(0, "k=old")}, Stop: reference.EndOfKeys,
			Parts: []frame.Part{{Epoch: s.Epoch().Number, Lines: 1, Advances: true}}, Detour: frame.Detour{Server: b, Reader: transport.Peer{Member: newcomer, Conn: 1}},
		})
		s.Wait(second)
	})
}
