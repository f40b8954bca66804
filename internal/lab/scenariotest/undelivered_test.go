package scenariotest

import (
	"slices"
	"strings"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab/sim"
)

// L61.
func TestAFalseAccountOfADiskStallsNoRestore(t *testing.T) {
	play(t, sim.Setting{Rogue: y}, func(s *scene) {
		seen := s.loseAllButAnOlderBackup()
		s.boast(y, func() frame.SeatStatus { return seen })
		s.amend(s.advice()...)
		if _, err := s.try(bob, get("k"), 15*second); err != nil {
			s.Fatal("the restore stalls")
		}
	})
}

// L61: all others see what they would of that rogue. But this server has the newest backup, and only its supplies do not arrive.
func TestNoTimeOutPassesOverADiskThatSuppliesNothing(t *testing.T) {
	play(t, sim.Setting{Lease: shortLease}, func(s *scene) {
		older := s.backUp(b)
		s.put(alice, "k", "new")
		s.Wait(2 * second)
		newest := s.backUp(c)
		s.wipe(a, b, c)
		s.StartOn(b, older)
		changes := s.advice()
		changes[0].Seats = []string{union.Called(b), union.Called(x), union.Called(y)}
		s.Tamper(drop[*frame.Supply](c, servers...))
		s.StartOn(c, newest)
		s.amend(changes...)
		s.expectEraToStay()
		s.Tamper(nil)
		s.recoverAsAdvised()
		s.expect(bob, "k", "new")
	})
}

func TestARogueThatLiesToServersTooCostsARestoreNothing(t *testing.T) {
	play(t, sim.Setting{Rogue: y}, func(s *scene) {
		seen := s.loseAllButAnOlderBackup()
		s.boast(y, func() frame.SeatStatus { return seen }, servers...)
		changes := s.advice()
		if err := s.checkRecovery(changes); err != nil || len(changes) != 1 {
			s.Fatalf("the advice is %v, and gives %v", changes, err)
		}
		s.amend(changes...)
		s.expect(bob, "k", "old")
	})
}

// restoreBesideANewerBackup starts b on an older backup, and then c on one that has a further write, with its frames tampered with.
func (s *scene) restoreBesideANewerBackup(tamper sim.Tamper) {
	older := s.backUp(b)
	s.put(alice, "late", "1")
	s.Wait(2 * second)
	newest := s.backUp(c)
	s.wipe(a, b, c)
	s.Tamper(tamper)
	s.StartOn(b, older)
	s.StartOn(c, newest)
	s.Wait(20 * second)
}

// onlyReceiptsFrom drops all else that a server supplies.
func onlyReceiptsFrom(source charter.ID) sim.Tamper {
	receipts := map[[2]uint64]bool{}
	return func(from, to charter.ID, f frame.Frame) frame.Frame {
		if w, ok := f.(*frame.Want); ok && w.Need == frame.NeedNewest {
			receipts[[2]uint64{uint64(from), w.ID}] = true
		}
		if supply, ok := f.(*frame.Supply); ok && from == source && !receipts[[2]uint64{uint64(to), supply.ID}] {
			return &frame.Supply{Shard: supply.Shard, ID: supply.ID}
		}
		return f
	}
}

func TestTheWritesOfADiskThatIsPassedOverAreSalvaged(t *testing.T) {
	t.Parallel()
	for name, tamper := range map[string]func() sim.Tamper{
		"it supplies nothing":       func() sim.Tamper { return drop[*frame.Supply](c, servers...) },
		"it supplies only receipts": func() sim.Tamper { return onlyReceiptsFrom(c) },
	} {
		t.Run(name, func(t *testing.T) {
			play(t, sim.Setting{Lease: shortLease}, func(s *scene) {
				s.restoreBesideANewerBackup(tamper())
				if advice := s.advise(); !slices.Equal(advice.PassedOver, ids{c}) {
					s.Fatalf("the advice is %+v", advice)
				}
				s.recoverAsAdvised()
				s.Tamper(nil)
				s.Wait(30 * second)
				s.expectWhole()
				s.expect(bob, "late", "")
				s.applySalvage()
				s.expect(bob, "late", "1")
			})
		})
	}
}

// The firms have signed. The commands then refuse to publish, and if a rogue does, the servers that have fetched the write hold the era up.
func TestADiskThatSuppliesAfterAllIsNotPassedOver(t *testing.T) {
	play(t, sim.Setting{Lease: shortLease}, func(s *scene) {
		s.restoreBesideANewerBackup(drop[*frame.Supply](c, servers...))
		changes := s.advice()
		s.Tamper(nil)
		if s.Wait(5 * second); len(changes[0].Without) != 1 || s.checkRecovery(changes) == nil {
			s.Fatalf("the commands would publish %v", changes)
		}
		s.amend(changes...)
		s.expectEraToStay()
		s.recoverAsAdvised()
		s.expect(bob, "late", "1")
	})
}

// The rogue says that the best disk supplies nothing. That is true for nobody else, though b has yet to ask.
func TestOneFirmsSlanderPassesOverNoDisk(t *testing.T) {
	play(t, sim.Setting{Rogue: a, Lease: shortLease}, func(s *scene) {
		s.restoreBesideANewerBackup(func(from, to charter.ID, f frame.Frame) frame.Frame {
			if _, isSupply := f.(*frame.Supply); isSupply && from == c {
				return nil
			}
			if status, ok := f.(*frame.Status); ok && from == b && len(status.Seats) > 0 {
				honest := *status
				honest.Seats = slices.Clone(status.Seats)
				honest.Seats[0].AskedInVain = nil
				return &honest
			}
			return f
		})
		said := s.Node(a).Status().Seats[0].AskedInVain
		if advice := s.advise(); !slices.Contains(said, c) || advice.PassedOver != nil || !strings.Contains(advice.Amendment, "/"+union.Called(c)+",") {
			s.Fatalf("the rogue complains of %v, and the advice is %+v", said, advice)
		}
	})
}

// The first server had fetched the base when the firms signed. Its older disk takes the same receipt, but cannot show that its records were kept, and so never fills.
func TestARestoreIsAdvisedAgainIfItsFirstServerHasGoneBack(t *testing.T) {
	play(t, sim.Setting{Retention: second, Lease: shortLease}, func(s *scene) {
		older := s.backUp(a)
		for range 15 {
			s.put(alice, "k", "new")
			s.Wait(second)
		}
		s.wipe(a, c)
		s.recoverAsAdvised()
		s.expectWhole()
		s.Kill(a)
		s.put(alice, "k", "new")
		s.Wait(3 * second)
		newer, _ := s.snapshot(b)
		s.wipe(servers...)
		s.StartOn(b, newer)
		s.Wait(5 * second)
		changes := s.advice()
		changes[0].Seats = []string{union.Called(a), union.Called(b), union.Called(c)}
		s.Tamper(func(_, _ charter.ID, f frame.Frame) frame.Frame {
			if w, ok := f.(*frame.Want); ok && w.Need == frame.NeedTestimonies {
				return nil
			}
			return f
		})
		s.StartOn(a, older)
		s.amend(changes...)
		s.Wait(30 * second)
		s.recoverAsAdvised()
		s.expect(bob, "k", "new")
	})
}
