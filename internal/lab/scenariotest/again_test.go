package scenariotest

import (
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/recovery/backup"
	"quayside.example/ledgerwatch/internal/session"
)

func TestABackupFromBeforeARecoverIsStillABase(t *testing.T) {
	play(t, sim.Setting{Retention: second}, func(s *scene) {
		nightly := s.backUp(b)
		s.put(alice, "later", "lost")
		s.Wait(5 * second)
		s.wipe(a, b)
		s.recoverAsAdvised()
		s.awaitHome()
		s.Wait(10 * second)

		s.wipe(a, b, c)
		s.StartOn(b, nightly)
		s.Wait(30 * second) // it has long since given up proving that its records were kept
		s.recoverAsAdvised()
		s.expect(bob, "k", "old")
	})
}

// Two servers crash again and again, until their operators put them on last night's snapshots.
func TestAnOldDiskIsKnownAfterManyRestarts(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		imageA, imageB := s.Image(a), s.Image(b)
		s.put(alice, "k", "new")
		s.Wait(2 * second)
		s.Kill(a, b, c)
		for range frame.MaxSeals {
			for _, id := range (ids{a, b}) {
				s.Start(id)
				s.Wait(10 * moment)
				s.Kill(id)
			}
		}
		s.StartOn(a, imageA)
		s.StartOn(b, imageB)
		s.expectNoAnswer(bob, "k")
		s.Start(c)
		s.recoverAsAdvised()
		s.expect(bob, "k", "new")
	})
}

// abandonTail has the leader append entries while it is cut off, and crash. The next epoch leaves them out.
func (s *scene) abandonTail() {
	s.Isolate(a, bob)
	for range 20 {
		s.Call(bob, put("another", "abandoned"), second, func(*session.Result, error) {})
		s.Wait(moment)
	}
	s.Kill(a, bob)
	s.Heal()
}

// The abandoned entries reach as far as the writes that only a stand-in has.
func TestAnAbandonedTailHidesNoStandInsWrites(t *testing.T) {
	play(t, sim.Setting{Retention: second}, func(s *scene) {
		s.Wait(5 * second)
		s.abandonTail()
		s.put(alice, "k", "new")
		s.strandNextStandIn()
		s.wipe(b, c)
		s.Tamper(nil)
		s.Cut(ids{a, b, c}, ids{x})
		s.Start(a, x, bob)
		if early := s.adviceWithin(15 * second); early != nil {
			s.amend(early...)
			s.awaitEra()
		} else {
			s.Heal()
			s.recoverAsAdvised()
		}
		s.expect(bob, "k", "new")
	})
}

func TestNoShardIsEmptiedWhileItOnlyPauses(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.Kill(a, b, c)
		advised := s.advice(a, b, c)
		if err := s.checkRecovery(advised); err != nil {
			s.Fatal(err)
		}
		if s.checkRecovery(advised[:1]) == nil {
			s.Error("a shard may be emptied whose members nobody has called gone")
		}
		s.Cut(ids{a}, ids{b})
		s.Start(a, b) // while the firms sign
		s.Wait(3 * second)
		if s.checkRecovery(advised) == nil {
			s.Error("two members are back with their disks, and may be given up")
		}
		if err := s.checkRecovery(advised, a, b); err != nil {
			s.Fatal(err)
		}
	})
}

// expectInSuccessor demands that the disks of all but a and b give a successor a base with some write.
func (s *scene) expectInSuccessor(written *session.Result) {
	s.Helper()
	index := written.Signed().Vouches[0].Point.Index
	if base := s.successorsBase(s.Image(c), s.Image(x), s.Image(y)); base.Index < index {
		s.Fatalf("a successor would begin at entry %d, and the write is in entry %d", base.Index, index)
	}
}

func TestASuccessorGetsTheEndOfAStandInsFirstTurn(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.Kill(c)
		s.Kill(servers[5:]...)
		s.put(alice, "k", "older")
		s.Wait(2 * second)
		s.put(alice, "k", "old")
		s.Kill(x)
		s.put(alice, "k", "newer")
		s.Start(x)
		s.Wait(5 * second)
		s.Kill(y)
		s.expectInSuccessor(s.must(alice, put("k", "new")))
	})
}

func TestASuccessorGetsTheTailOfTheLastEpochThatServed(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.Kill(c)
		s.put(alice, "k", "newer")
		written := s.must(alice, put("k", "new"))
		s.strandNextStandIn()
		s.Start(x)
		s.Wait(10 * moment)
		s.expectInSuccessor(written)
	})
}

func TestAnEarlierBuildsBackupOutranksAnAbandonedTail(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.abandonTail()
		written := s.must(alice, put("k", "new")).Signed().Vouches[0].Point
		s.Wait(2 * second)
		earlier := s.manifest(s.backUp(b))
		remains := earlier.Shards[0]
		remains.Served = nil
		earlier.Shards[0], earlier.Kept = remains, false
		s.strandNextStandIn()
		s.Wait(5 * moment)
		_, bases, err := backup.Bases(s.Charter(), []*backup.Manifest{earlier, s.manifest(s.Image(a)), s.manifest(s.Image(y))})
		if err != nil {
			s.Fatal(err)
		}
		if base := bases[0]; base.Index < written.Index || !s.openStore(s.Image(c)).Copy(0).Has(base.Point) {
			s.Fatalf("a successor would begin at entry %d of a ledger that lacks the write in entry %d", base.Index, written.Index)
		}
	})
}

func TestASuccessorThatMayLackAnEpochIsNotCalledWhole(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.abandonTail()
		s.put(alice, "k", "lost")
		s.strandNextStandIn()
		s.Wait(5 * moment)
		if s.successorsBase(s.Image(a), s.Image(y)).IsWhole {
			s.Fatal("nobody is warned, though no member of the last epoch that served has shown its disk")
		}
		if s.successorsBase(s.Image(a), s.Image(x), s.Image(y)).IsWhole {
			s.Fatal("nobody is warned, though b and c may have closed the newest epoch without y")
		}
		if !s.successorsBase(s.Image(a), s.Image(b), s.Image(c), s.Image(y)).IsWhole {
			s.Fatal("the warning stays, though they have not")
		}
	})
}

// strandNextStandIn has y take the seat of x, with a base that neither of them has.
func (s *scene) strandNextStandIn() {
	s.Tamper(func(_, to charter.ID, f frame.Frame) frame.Frame {
		if _, isSupply := f.(*frame.Supply); isSupply && to == y {
			return nil
		}
		return f
	})
	s.Kill(x)
	s.Call(alice, put("another", "open"), second, func(*session.Result, error) {})
	s.await("the next stand-in has a seat", 20*second, func() bool { return s.isSeated(y) })
}

// The survivor's newest vouch is for the entry that opens an epoch of which it never sees a receipt.
func TestTheEntryThatOpensAnEpochHidesNoEarlierTail(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.Kill(servers[charter.Seats:]...)
		noReceipts := both(drop[*frame.Finals](a, c), both(drop[*frame.Supply](a, c), drop[*frame.Supply](b, c)))
		s.Tamper(noReceipts)
		s.put(alice, "k", "new")
		s.closeByRestart()
		s.Wait(5 * moment)
		s.Tamper(both(noReceipts, holdEntries(c, new([]frame.Frame))))
		s.begin(alice, put("another", "unanswered"))
		s.Wait(5 * moment)
		s.closeByRestart()
		s.wipe(a, b)
		s.Tamper(nil)
		s.Start(servers[charter.Seats:]...)
		s.recoverAsAdvised()
		s.expect(bob, "k", "new")
	})
}

func TestLongATailOutlastsTheRetention(t *testing.T) {
	labtest.Long(t)
	play(t, sim.Setting{Retention: second}, func(s *scene) {
		s.Kill(c)
		s.put(alice, "k", "newer")
		s.put(alice, "k", "new")
		s.strandNextStandIn()
		s.wipe(a, b)
		s.Tamper(nil)
		s.Kill(servers...)
		s.Start(x)
		s.Wait(610 * second) // so that its log is truncated
		s.Kill(x)
		s.Start(servers...)
		s.recoverAsAdvised()
		s.expect(bob, "k", "new")
	})
}

// The survivor of a `recover` seats two stand-ins, and is lost before any server has fetched its records. It returns empty, or never.
func TestABackupIsAdvisedWhenOnlyTwoStandInsAreLeft(t *testing.T) {
	play(t, sim.Setting{Retention: second, Lease: shortLease}, func(s *scene) {
		nightly := s.backUp(b)
		s.Wait(10 * second)
		s.loseSurvivor()
		s.StartOn(b, nightly)
		if early := s.adviceWithin(15 * second); early != nil {
			s.Fatalf("status advises %v while the survivor may yet return", early)
		}
		if s.seed%2 == 0 {
			s.wipe(a)
			s.recoverAsAdvised()
		} else if err := s.checkRecovery(s.advice(a)); err != nil {
			s.Fatal(err)
		} else { // the survivor had the records when it was last heard, so it has one lease in which to return
			s.amend(s.advice(a)...)
			if s.Await(shortLease, func() bool { return s.Epoch().Era == s.Charter().Version() }) {
				s.Fatal("the era has begun within that lease")
			}
			s.awaitEra()
		}
		s.expect(bob, "k", "old")
	})
}

func TestNothingIsAdvisedWhileTwoStandInsCanFill(t *testing.T) {
	play(t, sim.Setting{Retention: second}, func(s *scene) {
		s.Wait(10 * second)
		s.put(alice, "k", "new")
		s.fillSlowlyAfterLosingTheSurvivor()
		s.expect(bob, "k", "new")
	})
}

func (s *scene) fillSlowlyAfterLosingTheSurvivor() {
	s.loseSurvivor()
	s.Tamper(noBulk)
	s.Start(b)
	s.StartOn(a, s.backUp(a))
	if early := s.adviceWithin(15 * second); early != nil {
		s.Fatalf("status advises %v, though the records are only slow to come", early)
	}
	s.Tamper(nil)
	s.awaitEra()
}

func noBulk(_, _ charter.ID, f frame.Frame) frame.Frame {
	if w, ok := f.(*frame.Want); ok && !w.Urgent {
		return nil
	}
	return f
}

// loseSurvivor leaves a and b stopped, and only a with the records.
func (s *scene) loseSurvivor() {
	s.Tamper(noBulk)
	s.wipe(b, c)
	s.amend(s.recovery(union.Called(a)))
	s.await("a new era has begun", 30*second, func() bool { return s.Epoch().Era > 0 })
	s.Wait(2 * second)
	s.Kill(a, b)
	s.Tamper(nil)
}
