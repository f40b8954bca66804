package scenariotest

import (
	"errors"
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/recovery/backup"
	"quayside.example/ledgerwatch/internal/server"
	"quayside.example/ledgerwatch/internal/server/member"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/storage/disk"
	"quayside.example/ledgerwatch/internal/storage/fetch"
	"quayside.example/ledgerwatch/internal/storage/store"
)

func (s *scene) openStore(d *disk.Memory) *store.Store {
	opened, err := store.Open(d, charter.NewChecker(s.Charter()), 1<<20)
	if err != nil {
		s.Fatal(err)
	}
	return opened
}

// expectWhole demands that the shard comes to serve at home, with three full members and no frozen copy.
func (s *scene) expectWhole() {
	s.Helper()
	s.Wait(15 * second)
	if h := s.status().Shards[0]; !h.Serving || h.Members != union.Home(0) || len(h.Frozen)+len(h.StandIns) > 0 {
		s.Fatalf("the shard is not whole: %+v", h)
	}
}

// The rogue has kept the branch that a restore gave up. It supplies that, with its true receipts, to a server that is behind.
func TestAReceiptOfALostBranchLeadsNoCopyAstray(t *testing.T) {
	play(t, sim.Setting{Rogue: a}, func(s *scene) {
		behind := s.backUp(c)
		var abandoned *store.Copy
		s.loseAllSince(func() {
			s.put(alice, "k", "lost")
			s.Wait(2 * second)
			abandoned = s.openStore(s.Image(a)).Copy(0)
		})
		s.Wait(10 * second)
		s.Kill(c)
		for range 80 {
			s.put(alice, "later", "kept")
		}
		s.Wait(2 * second)
		wants, lies := map[uint64]*frame.Want{}, 0
		s.Tamper(func(from, to charter.ID, f frame.Frame) frame.Frame {
			if w, ok := f.(*frame.Want); ok && from == c && to == a && w.Need != frame.NeedNewest {
				wants[w.ID] = w
			}
			if honest, ok := f.(*frame.Supply); ok && from == a && wants[honest.ID] != nil {
				if lie := fetch.Supply(abandoned, wants[honest.ID]); len(lie.Bytes)+len(lie.Entries) > 0 {
					lies++
					return lie
				}
			}
			return f
		})
		s.StartOn(c, behind)
		if s.expectWhole(); lies == 0 {
			s.Fatal("the rogue was never asked")
		}
		s.Kill(a)
		s.expect(bob, "k", "old")
	})
}

func TestABackupKeepsTheWritesThatHaveNoStoredReceipt(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.put(alice, "k", "older")
		revision := s.put(alice, "k", "new")
		s.loseAllSince(func() {})
		if again := s.expect(bob, "k", "new"); again != revision {
			s.Fatalf("the revision was %d, and is %d", revision, again)
		}
		s.expectWhole()
	})
}

// It was away for longer than the ledger is kept, and has a seat again but no new records when the other two disks are lost.
func TestOldRecordsBelowAGapAreABase(t *testing.T) {
	play(t, sim.Setting{Retention: 2 * second}, func(s *scene) {
		s.Wait(6 * second) // so that the others cannot replay its ledger from the start
		s.Kill(c)
		s.put(alice, "k", "lost")
		s.Wait(10 * second)
		s.Tamper(func(_, _ charter.ID, f frame.Frame) frame.Frame {
			if w, ok := f.(*frame.Want); ok && !w.Urgent {
				return nil
			}
			return f
		})
		s.Kill(servers[3:]...)
		s.Start(c)
		s.await("c stands in", 60*second, func() bool { return s.isSeated(c) })
		s.put(alice, "later", "lost")
		s.Wait(2 * second)
		s.wipe(append(ids{a, b}, servers[3:]...)...)
		s.Tamper(nil)
		s.Wait(10 * second)
		s.recoverAsAdvised()
		s.expect(bob, "k", "old")
		s.expectWhole()
	})
}

// manifest describes a disk as `backup --keep-disk` does.
func (s *scene) manifest(d *disk.Memory) *backup.Manifest {
	m := &backup.Manifest{Kept: true}
	err := server.WithOfflineDisk(d, func(o *server.Offline) (err error) {
		m.Union, m.Owner = o.Union.String(), o.Server
		m.Shards, err = o.Remains()
		return err
	})
	if err != nil {
		s.Fatal(err)
	}
	return m
}

func (s *scene) successorsBase(disks ...*disk.Memory) backup.Base {
	var manifests []*backup.Manifest
	for _, d := range disks {
		manifests = append(manifests, s.manifest(d))
	}
	return s.baseFrom(s.Charter(), manifests...)
}

func (s *scene) baseFrom(old *charter.Charter, manifests ...*backup.Manifest) backup.Base {
	_, bases, err := backup.Bases(old, manifests)
	if err != nil {
		s.Fatal(err)
	}
	return bases[0]
}

func TestAnyOneDiskGivesASuccessorEveryWriteAfterAPowerCut(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		for range 30 {
			s.Call(bob, put("busy", "x"), second, func(*session.Result, error) {})
			written := s.must(alice, put("k", "new")).Signed().Vouches[0].Point
			for seat, id := range union.Home(0) {
				if base := s.successorsBase(s.Image(id)); base.Index < written.Index {
					s.Fatalf("the disk of %d gives the base %d, and the write is in entry %d", id, base.Index, written.Index)
				}
				other := union.Home(0)[(seat+1)%charter.Seats]
				if base := s.successorsBase(s.Image(id), s.Image(other)); base.Index < written.Index || !base.IsWhole {
					s.Fatalf("the disks of %d and %d give the base %+v, and the write is in entry %d", id, other, base, written.Index)
				}
			}
			if s.successorsBase(s.backUp(b)).IsWhole {
				s.Fatal("a backup passes for a surviving disk")
			}
			s.Wait(3 * moment)
		}
	})
}

// The rogue leader and b have vouched for a write, and the rogue and c then close the epoch without it.
func TestAnAbandonedTailIsNoBase(t *testing.T) {
	play(t, sim.Setting{Rogue: a}, func(s *scene) {
		before := s.Image(a)
		s.Cut(ids{c}, ids{a, b, bob})
		s.Call(bob, put("k", "abandoned"), second, func(*session.Result, error) {})
		s.Wait(3 * moment)
		abandoned := s.successorsBase(s.Image(b))
		s.Kill(bob, a, b)
		s.Heal()
		s.feignIgnorance(a)
		s.StartOn(a, before)
		s.put(alice, "another", "lost")
		s.expect(alice, "k", "old")
		if base := s.successorsBase(s.Image(b), s.Image(x)); !s.openStore(s.Image(c)).Copy(0).Has(base.Point) || base.Point == abandoned.Point {
			s.Fatalf("a successor would begin at %v, which is not on the ledger", base.Point)
		}
		s.wipe(a, c, x)
		s.Start(b, bob)
		s.recoverAsAdvised()
		s.expect(bob, "k", "old")
	})
}

// discard has an operator stop a server, delete its copy, and start it.
func (s *scene) discard(id charter.ID) error {
	s.Kill(id)
	d := s.Image(id)
	defer s.StartOn(id, d)
	return server.WithOfflineDisk(d, func(o *server.Offline) error { return o.Discard(0) })
}

// diverge restarts a server on a copy that has found its records to differ from a receipt's.
func (s *scene) diverge(id charter.ID) {
	s.Kill(id)
	d := s.Image(id)
	opened := s.openStore(d)
	wrong := opened.Copy(0).Final()
	wrong.Checkpoint.Root[0]++
	opened.Copy(0).Settle(wrong)
	opened.EndBatch()
	if err := disk.CommitAndSync(d); err != nil || !opened.Copy(0).Diverged() {
		s.Fatalf("the copy has not diverged: %v", err)
	}
	s.StartOn(id, d)
}

func TestADivergedCopyIsShownAndCanBeDiscarded(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		if err := s.discard(b); !errors.Is(err, member.ErrSound) {
			s.Fatalf("discarding a sound copy gives %v", err)
		}
		s.expectWhole()
		s.diverge(a)
		s.put(alice, "k", "new")
		s.Wait(5 * second)
		if frozen := s.status().Shards[0].Frozen; !slices.Equal(frozen, ids{a}) {
			s.Fatalf("the frozen copies are those of %v", frozen)
		}
		if err := s.discard(a); err != nil {
			s.Fatal(err)
		}
		s.expectWhole()
		s.expect(bob, "k", "new")
	})
}

// The member's disk still has its incarnation, but no longer the entries that it has vouched for. Its only peer is a rogue that has gone back.
func TestAMemberThatHasDiscardedItsCopyClosesNothing(t *testing.T) {
	play(t, sim.Setting{Rogue: a}, func(s *scene) {
		before := s.Image(a)
		s.put(alice, "k", "new")
		s.Kill(a, c)
		s.diverge(b)
		if err := s.discard(b); err != nil {
			s.Fatal(err)
		}
		s.feignIgnorance(a)
		s.StartOn(a, before)
		s.forget(bob)
		s.expectNoAnswer(bob, "k")
		s.forget(b)
		s.expectNoAnswer(bob, "k")
		s.Start(c)
		s.expect(bob, "k", "new")
	})
}

func (s *scene) checkRecovery(changes []charter.Change, gone ...charter.ID) error {
	status := s.status()
	return status.CheckRecoveries(chartertest.Amended(s.Charter(), changes...), gone...)
}

func TestARecoverThatLosesMoreThanItMustIsHeldBack(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		mistyped := s.recovery("")
		mistyped.Seats, mistyped.Base = []string{union.Called(x), union.Called(y), union.Called(a)}, "empty"
		if s.checkRecovery([]charter.Change{mistyped}) == nil {
			s.Fatal("a shard that serves may be emptied")
		}
		old := s.backUp(b)
		s.put(alice, "k", "new")
		s.Kill(c)
		s.wipe(a, b)
		s.StartOn(b, old)
		advised := s.advice(c)
		if err := s.checkRecovery(advised); err != nil {
			s.Fatal(err)
		}
		s.Start(c) // while the firms sign
		s.Wait(3 * second)
		if s.checkRecovery(advised) == nil {
			s.Fatal("the last copy is back, and may be given up")
		}
		if err := s.checkRecovery(advised, a, b, c); err != nil {
			s.Fatal(err)
		}
		s.recoverAsAdvised()
		s.expect(bob, "k", "new")
	})
}

func TestAProposersWrongClockRepeatsNoRevision(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		old := s.backUp(b)
		lost := s.put(bob, "k", "lost")
		s.wipe(a, b, c)
		s.StartOn(b, old)
		changes := s.advice()
		changes[0].Term = s.Wall().Add([]time.Duration{-50 * time.Minute, 50 * time.Minute}[s.seed%2]).Format(time.RFC3339)
		s.amend(changes...)
		s.awaitEra()
		if again := s.put(alice, "k", "new"); again <= lost {
			s.Fatalf("the revision %d follows the lost one, %d", again, lost)
		}
	})
}
