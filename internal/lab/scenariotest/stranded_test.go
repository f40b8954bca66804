package scenariotest

import (
	"slices"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/recovery/ranking"
	"quayside.example/ledgerwatch/internal/server"
)

// strand has a and b seat c in some epochs whose base ends in an entry that only they have. Then they come back on old disks.
func (s *scene) strand(epochs int) {
	oldA, oldB := s.backUp(a), s.backUp(b)
	s.put(alice, "k", "older")
	revision := s.put(alice, "k", "new")
	s.Tamper(both(holdEntries(c, new([]frame.Frame)), both(drop[*frame.Supply](a, c), drop[*frame.Supply](b, c))))
	s.Kill(servers[3:]...)
	s.begin(bob, put("another", "unanswered"))
	s.Wait(3 * moment)
	s.forget(bob)
	for range epochs {
		s.closeByRestart()
	}
	s.Kill(a, b)
	s.StartOn(a, oldA)
	s.StartOn(b, oldB)
	s.Start(servers[3:]...)
	if s.Tamper(nil); s.seed%2 == 1 {
		s.forget(c)
	}
	s.recoverAsAdvised()
	s.expectWhole()
	if again := s.expect(bob, "k", "new"); again != revision {
		s.Fatalf("the revision was %d, and is %d", revision, again)
	}
}

func (s *scene) closeByRestart() {
	before := s.Epoch().Number
	s.forget(b)
	s.await("c is seated again", 30*second, func() bool { return s.Epoch().Number > before && s.isSeated(c) })
}

func TestASurvivorThatLacksTheBaseKeepsEveryWrite(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) { s.strand(1) })
}

func TestASurvivorThatLacksTheBaseKeepsTheWritesOfABriefEpoch(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.Kill(servers[3:]...)
		s.closeByRestart()
		s.Start(servers[3:]...)
		s.strand(1)
	})
}

func TestASurvivorThatLacksTheBaseForTwoEpochsKeepsEveryWrite(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) { s.strand(2) })
}

// The last writes are only in the ledger of x, which has stood in for c, and the records before them only with c.
func TestAStrandedMemberGathersTheWritesThatOnlyAStandInHas(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.Kill(c)
		s.Kill(servers[4:]...)
		s.put(alice, "k", "older")
		starve := both(drop[*frame.Supply](x, c), both(drop[*frame.Supply](a, c), drop[*frame.Supply](b, c)))
		s.Tamper(starve)
		s.Start(c)
		s.Wait(3 * second)
		s.put(alice, "k", "old")
		s.put(alice, "k", "new")
		s.Kill(x)
		s.begin(bob, put("another", "unanswered"))
		s.await("c is seated again", 30*second, func() bool { return s.isSeated(c) })
		s.forget(bob)
		s.wipe(a, b)
		s.Tamper(nil)
		s.Start(servers[3:]...)
		s.recoverAsAdvised()
		s.expectWhole()
		s.expect(bob, "k", "new")
	})
}

// The rogue shows a true tail of the epoch before, and says that it lacks the base. A backup shows that the present epoch has served.
func TestAnEarlierTailIsNoBaseOnceTheEpochHasAReceipt(t *testing.T) {
	play(t, sim.Setting{Rogue: c}, func(s *scene) {
		s.put(alice, "k", "older")
		s.put(alice, "k", "old")
		s.Kill(a, b)
		s.Wait(3 * second)
		seat := s.Node(c).Status().Seats[0]
		tail, err := ranking.OpenTail(charter.NewChecker(s.Charter()), seat.Tail, 0, seat.Epoch, union.Home(0))
		if err != nil {
			s.Fatal(err)
		}
		seat.Epoch, seat.LacksBase, seat.Tail = seat.Epoch+1, true, tail[1:].Append(nil)
		s.Kill(servers[3:]...)
		s.Start(a, b)
		s.put(alice, "k", "new")
		s.Start(servers[3:]...)
		s.Wait(2 * second)
		if seat.Epoch != s.Epoch().Number {
			s.Fatalf("the rogue has no tail of the epoch before %d", s.Epoch().Number)
		}
		backup := s.backUp(b)
		s.wipe(a, b)
		s.StartOn(b, backup)
		s.Tamper(func(from, _ charter.ID, f frame.Frame) frame.Frame {
			if status, ok := f.(*frame.Status); ok && from == c {
				return &frame.Status{Charter: status.Charter, Seats: []frame.SeatStatus{seat}}
			}
			return f
		})
		s.Wait(10 * second)
		for _, d := range s.status().Shards[0].Disks {
			if d.Server == c && d.Base != d.Receipt {
				s.Fatalf("the tail at %d counts as a base", d.Base.Index)
			}
		}
		s.recoverAsAdvised()
		s.expect(bob, "k", "new")
	})
}

// c has fetched the records at a checkpoint, and not the entries from there to the receipt that vouched for them.
func TestRecordsThatABaseLacksAreFrozenThoughTheirReceiptIsNotReached(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.Kill(c)
		s.put(alice, "k", "lost")
		s.Tamper(func(_, to charter.ID, f frame.Frame) frame.Frame {
			if supply, ok := f.(*frame.Supply); ok && to == c && len(supply.Entries) > 0 {
				return nil
			}
			return f
		})
		s.wipe(c)
		s.Wait(5 * second)
		s.wipe(a, b, x)
		s.Wait(2 * second)
		empty := s.recovery("")
		empty.Seats, empty.Base = []string{union.Called(a), union.Called(b), union.Called(c)}, "empty"
		s.Session(alice).Publish(chartertest.Propose(s.Charter(), empty))
		s.await("c has frozen its copy", 5*second, func() bool { return s.Node(c).Status().Seats[0].State == "frozen" })
		s.Wait(moment)
		if err := server.WithOfflineDisk(s.Image(c), func(o *server.Offline) error { return o.Discard(0) }); err != nil {
			s.Fatal("were it killed now:", err)
		}
		s.awaitEra()
		if frozen := s.status().Shards[0].Frozen; !slices.Equal(frozen, ids{c}) {
			s.Fatalf("the frozen copies are those of %v", frozen)
		}
	})
}

// The era's first epoch is signed, and slow to reach the council. With seeds 22 and 23 it gets there after the first server has taken the better disk's writes.
func TestABetterDiskOvertakesARestoreThatIsSigned(t *testing.T) {
	play(t, sim.Setting{Lease: shortLease}, func(s *scene) {
		older := s.backUp(a)
		s.put(alice, "k", "new")
		s.Wait(2 * second)
		newer := s.backUp(c)
		s.wipe(a, b, c)
		s.StartOn(a, older)
		changes := s.advice()
		held := s.holdProposals()
		s.amend(changes...)
		s.await("the epoch is signed", 5*second, func() bool { return *held != nil })
		s.StartOn(c, newer)
		s.Wait(5 * second)
		if s.Tamper(nil); s.seed%4 < 2 {
			s.expectEraToStay()
		} else {
			s.isBeyondPromise = true // the oracle knows of no write that returns
			s.Send(a, union.Councillors()[0], *held)
			s.await("a new era has begun", 30*second, func() bool { return s.Epoch().Era > 0 })
			s.expectFrozen(c)
			s.Wait(20 * second)
		}
		s.recoverAsAdvised()
		s.expect(bob, "k", "new")
	}, 22, 23)
}

// holdProposals keeps them all from the council, and returns where the last is put.
func (s *scene) holdProposals() *frame.Frame {
	held := new(frame.Frame)
	s.Tamper(func(_, _ charter.ID, f frame.Frame) frame.Frame {
		if _, ok := f.(*frame.Propose); ok {
			*held = f
			return nil
		}
		return f
	})
	return held
}
