package scenariotest

import (
	"slices"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/storage/disk"
)

// staleBackups returns a's and b's, from before a `recover` that has lost nothing. The ledger since is truncated, and no testimony is to be had.
func (s *scene) staleBackups() (ofA, ofB *disk.Memory) {
	ofA, ofB = s.backUp(a), s.backUp(b)
	s.wipe(a, b)
	s.recoverAsAdvised()
	s.put(alice, "k", "new")
	s.expectWhole()
	s.Tamper(func(_, _ charter.ID, f frame.Frame) frame.Frame {
		if w, ok := f.(*frame.Want); ok && w.Need == frame.NeedTestimonies {
			return nil
		}
		return f
	})
	return ofA, ofB
}

// obey signs and discards as the commands say, until the shard serves. That must take one amendment.
func (s *scene) obey(gone ...charter.ID) {
	s.Helper()
	before := s.Charter().Version()
	for range 6 {
		s.Wait(40 * second)
		advice, h := s.advise(gone...).Amendment, s.status().Shards[0]
		switch {
		case h.Serving:
			return
		case advice != "" && s.Charter().Version() > before:
			s.Fatalf("the firms have signed in vain, and are now to sign %q", advice)
		case advice != "":
			s.amend(s.changesOf(advice)...)
		case h.Discardable() != nil:
			if err := s.discard(h.Discardable()[0]); err != nil {
				s.Fatal(err)
			}
		}
	}
	s.Fatalf("no advice makes the shard serve: %+v", s.status().Shards)
}

// H2640: the survivor has seated two copies that can never fill, and would do so again.
func TestNoRecoverIsAdvisedThatWouldSeatTheSameFrozenCopies(t *testing.T) {
	play(t, sim.Setting{Retention: second}, func(s *scene) {
		ofA, ofB := s.staleBackups()
		s.StartOn(a, ofA)
		s.StartOn(b, ofB)
		s.Kill(servers[3:]...)
		s.Wait(2 * second)
		s.amend(s.recovery(union.Called(c)))
		s.obey()
		s.expect(bob, "k", "new")
	})
}

// H2820
func TestTwoStaleBackupsBesideASurvivorCostOneAmendment(t *testing.T) {
	play(t, sim.Setting{Retention: second}, func(s *scene) {
		ofA, ofB := s.staleBackups()
		s.StartOn(a, ofA)
		s.StartOn(b, ofB)
		if changes := s.advice(); changes != nil {
			s.Fatalf("%v is advised before the copies are known to be of use", changes)
		}
		s.obey()
		s.expect(bob, "k", "new")
	})
}

// H2820
func TestTwoStaleBackupsBesideANewOneCostOneAmendment(t *testing.T) {
	play(t, sim.Setting{Retention: second}, func(s *scene) {
		ofA, ofB := s.staleBackups()
		s.StartOn(c, s.backUp(c))
		s.StartOn(a, ofA)
		s.StartOn(b, ofB)
		s.obey()
		s.expect(bob, "k", "new")
	})
}

// H2640: the frozen copy gives no consent, and no other firm's server runs.
func TestAFrozenCopyMakesWayIfASurvivorNeedsItsServer(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		var late *disk.Memory
		s.loseAllSince(func() { late = s.backUpAfter(30) })
		s.expectWhole()
		s.put(alice, "k", "new")
		s.Kill(servers[3:]...)
		s.wipe(b)
		s.StartOn(c, late)
		s.obey()
		s.expect(bob, "k", "new")
	})
}

// H2821: the copy gets the ledger into the new era, but not up to the present base. The rest is truncated meanwhile.
func TestACopyThatHasRunIntoTheNewEraIsNotFrozen(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		stale := s.backUp(a)
		s.wipe(a, b)
		s.recoverAsAdvised()
		s.overwrite("k", 80)
		s.awaitHome()
		s.Wait(3 * second)
		reached := s.storedCopy(c).Final().Index
		s.overwrite("k", 80)
		s.Kill(a)
		s.put(alice, "k", "new")
		s.Tamper(func(_, to charter.ID, f frame.Frame) frame.Frame {
			if supply, ok := f.(*frame.Supply); ok && to == a && len(supply.Entries) > 0 && supply.Entries[0].Index > reached {
				return nil
			}
			return f
		})
		s.StartOn(a, stale)
		s.Wait(5 * second)
		s.amend(setTerm("retention", "1s"))
		s.await("the ledger is truncated", 30*second, func() bool { s.Wait(second); return s.storedCopy(c).Floor().Index > reached+80 })
		s.Wait(5 * second)
		s.Tamper(nil)
		if s.Wait(30 * second); slices.Contains(s.status().Shards[0].Frozen, a) {
			s.Fatal("a copy that is merely stale is frozen")
		}
		s.expectWhole()
	})
}
