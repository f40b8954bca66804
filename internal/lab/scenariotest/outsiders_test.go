package scenariotest

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/proving"
)

// L563.
func TestAMemberThatIsCutOffShowsNoOutsiderTheLedger(t *testing.T) {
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

// A605. After three turns and as many restarts, the stand-in is challenged on a vouch of each.
func TestAStandInAdmitsNoLossOfAnyOfItsTurns(t *testing.T) {
	play(t, sim.Setting{Rogue: a}, func(s *scene) {
		s.Kill(servers[4:]...)
		var vouches []epoch.SignedVouch
		for turn := range 3 {
			if turn > 0 {
				s.Start(c)
				s.awaitHome()
				s.await("the stand-in has deleted its ledger", 60*second, func() bool { return len(s.Node(x).Status().Seats) == 0 })
				s.Kill(x)
				s.Start(x)
			}
			s.Kill(c)
			s.put(alice, "k", "first")
			signed := s.must(alice, put("k", "second")).Signed()
			vouches = append(vouches, signed.Vouches[signed.Epoch.Seats.Of(x)])
		}
		defences := keep[*frame.Defence](s)
		for turn, vouch := range vouches {
			challenge := proving.NewChallenge(charter.NewSigner(s.Charter(), chartertest.KeyOf(s.Charter(), a)), &vouch)
			s.Send(a, x, &frame.Demand{File: evidence.File(s.Charter(), challenge)})
			s.await(fmt.Sprint("it has answered for turn ", turn, " with no loss"), 5*second, func() bool {
				return slices.ContainsFunc(*defences, func(f frame.Frame) bool {
					answer, err := evidence.Decode(s.Charter().Union(), f.(*frame.Defence).File)
					if err == nil {
						_, err = challenge.SettledBy(charter.NewChecker(s.Charter()), answer)
					}
					admission, ok := answer.(*evidence.Answer)
					return err == nil && (!ok || admission.Loss == nil)
				})
			})
		}
	})
}

// C2390
func TestAServerWithNoSeatStopsFollowingBeforeItsDiskIsFull(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.put(alice, "k", "v")
		s.Kill(c)
		s.await("it is replaced", 5*second, func() bool { return !s.isSeated(c) })
		s.SpendDisk(c, 15*time.Second)
		s.Start(c)
		before := s.storedBytes(c, 'a', 'z')
		for i := range 50 {
			s.put(alice, fmt.Sprint(i), strings.Repeat("v", 10<<10))
			s.Wait(second / 10)
		}
		if grown := s.storedBytes(c, 'a', 'z') - before; grown > 50<<10 {
			s.Errorf("it has stored %d more bytes", grown)
		}
		s.await("it has its seat back, once there is room", 60*second, func() bool { return s.isSeated(c) })
		s.expectVersions("49", 1, c)
	})
}
