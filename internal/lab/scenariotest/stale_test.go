package scenariotest

import (
	"fmt"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/closing"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/storage/disk"
	"quayside.example/ledgerwatch/reference"
)

// The copy comes back when the ledger since is truncated, and two of the members that began the era have lost their disks in turn.
func TestAStaleCopyFillsAfterARecoverThatLostNothing(t *testing.T) {
	play(t, sim.Setting{Retention: second}, func(s *scene) {
		stale := s.backUp(c)
		s.put(alice, "k", "new")
		s.Wait(2 * second)
		s.Kill(c)
		s.wipe(a)
		s.amend(s.recovery(union.Called(b)))
		s.awaitEra()
		for _, id := range (ids{c, a, b}) {
			s.wipe(id)
			s.expectWhole()
		}
		s.StartOn(c, stale)
		s.expectWhole()
		s.Kill(a)
		s.expect(bob, "k", "new")
	})
}

// loseAWriteOf kills a server, and returns a disk of its that has a write which a restore has lost.
func (s *scene) loseAWriteOf(id charter.ID) (image *disk.Memory) {
	s.loseAllSince(func() {
		s.put(alice, "k", "lost")
		s.Wait(2 * second)
		image = s.Image(id)
	})
	s.Kill(id)
	s.Wait(10 * second)
	s.Kill(b)
	s.Start(b) // so that the next base is beyond the copy's end
	s.put(alice, "later", "kept")
	return image
}

func TestARoguesWordHasNoCopyOfALostWriteReplaced(t *testing.T) {
	play(t, sim.Setting{Retention: second, Rogue: a}, func(s *scene) {
		image := s.loseAWriteOf(c)
		s.Dictate(func(_ charter.ID, said epoch.Statement) epoch.Statement {
			if report, ok := said.(*closing.Report); ok {
				lie := *report
				lie.Kept.Index = 1 << 40
				return &lie
			}
			return said
		})
		s.StartOn(c, image)
		s.Wait(30 * second)
		if !s.listsValue(c, "lost") {
			s.Fatal("the lost write is in no salvage file")
		}
	})
}

func TestLongAFillFromADrainedServerDoesNotCrawl(t *testing.T) {
	labtest.Long(t)
	s := newScene(t, 0, sim.Setting{Retention: second})
	for i := range 100 {
		s.put(alice, fmt.Sprint(i), string(make([]byte, reference.MaxValue)))
	}
	s.Wait(5 * second)
	s.amend(setTerm("retention", "1h")) // so that no checkpoint follows c's last, which it could reach only by the ledger that is withheld below
	s.Wait(3 * second)
	s.Kill(c)
	s.put(alice, "later", "kept")
	s.wipe(a, b)
	s.amend(charter.Change{Kind: charter.DrainServer, Name: union.Called(c)})
	s.amend(s.recovery(union.Called(x)))
	supplied := 0
	s.Tamper(func(from, to charter.ID, f frame.Frame) frame.Frame {
		if _, ok := f.(*frame.Supply); ok && from == c && to == x {
			supplied += frame.Size(f)
		} else if ok && to != x {
			return nil
		}
		return f
	})
	s.Start(c)
	s.await("the fill has begun", 60*second, func() bool { return supplied > reference.MaxValue })
	began := s.Wall()
	s.await("the fill has ended", 300*second, func() bool { return supplied > 100*reference.MaxValue })
	if took := s.Wall().Sub(began); took > 5*second/2 {
		t.Errorf("the fill took %v", took)
	}
}

func TestACopyThatCanNeverFillGivesItsSeatUp(t *testing.T) {
	play(t, sim.Setting{Retention: second}, func(s *scene) {
		image := s.loseAWriteOf(c)
		s.Wait(10 * second)
		s.Kill(servers[3:]...)
		s.StartOn(c, image)
		s.awaitHome()
		s.Start(servers...)
		s.await("another server has its seat", 30*second, func() bool { return !s.isSeated(c) })
		s.put(alice, "k", "new")
		s.Kill(a)
		s.expect(alice, "k", "new")
	})
}
