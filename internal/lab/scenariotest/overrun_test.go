package scenariotest

import (
	"slices"
	"strings"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/storage/disk"
)

// restoreALongerBranch publishes a second restore, from a backup of the first era that has more entries than the second.
// The members a and b are down, and have their disks.
func (s *scene) restoreALongerBranch() {
	s.isBeyondPromise = true // the oracle knows of no write that returns
	var longer *disk.Memory
	s.loseAllSince(func() { longer = s.backUpLongAfter(200) })
	s.expectWhole()
	s.put(alice, "k", "newest")
	s.Wait(2 * second)
	s.put(alice, "last", "with no stored receipt")
	s.Kill(a, b)
	s.wipe(servers[2:]...)
	s.StartOn(c, longer)
	s.Wait(10 * second)
	s.amend(s.advice(a, b)[0])
}

func (s *scene) expectEraToStay() {
	s.Helper()
	restore := s.Charter().NewestRecovery(0).Era
	if s.Epoch().Era == restore {
		s.Fatal("the disk came too late")
	}
	if s.Wait(4 * shortLease); s.Epoch().Era == restore {
		s.Fatal("the era has begun beside a better disk")
	}
}

// L3020.
func TestNoEraBeginsBesideAMemberOfAShorterBranch(t *testing.T) {
	play(t, sim.Setting{Lease: shortLease}, func(s *scene) {
		s.restoreALongerBranch()
		s.Start(a)
		s.expectEraToStay()
		s.recoverAsAdvised(b)
		s.expect(bob, "k", "newest")
	})
}

// L3020.
func TestNoEraBeginsBesideABackupOfAShorterBranch(t *testing.T) {
	play(t, sim.Setting{Lease: shortLease}, func(s *scene) {
		s.restoreALongerBranch()
		s.StartOn(a, s.backUp(a))
		s.expectEraToStay()
	})
}

// L3020: no server hears it, and its records have run beyond its last receipt.
func TestAnOverrunMemberOfAShorterBranchIsFrozen(t *testing.T) {
	labtest.Thorough(t)
	play(t, sim.Setting{Lease: shortLease}, func(s *scene) {
		s.restoreALongerBranch()
		s.Tamper(func(from, to charter.ID, f frame.Frame) frame.Frame {
			if from == a && slices.Contains(servers, to) {
				return nil
			}
			return f
		})
		s.Start(a)
		s.Wait(4 * shortLease)
		s.awaitEra()
		s.Tamper(nil)
		s.await("its copy is frozen", 120*second, func() bool { s.Wait(second); return slices.Contains(s.status().Shards[0].Frozen, a) })
	})
}

func (s *scene) emptyBesideABackupOfAnEarlierEra() {
	s.isBeyondPromise = true
	s.put(alice, "k", "new")
	s.Wait(2 * second)
	backup := s.backUp(a)
	s.wipe(b, c)
	s.recoverAsAdvised()
	s.expectWhole()
	s.Kill(a, b, c)
	s.wipe(servers[3:]...)
	s.amend(s.emptying())
	s.StartOn(a, backup)
}

// L3021.
func TestNoEraBeginsEmptyBesideABackupOfAnEarlierEra(t *testing.T) {
	play(t, sim.Setting{Lease: shortLease}, func(s *scene) {
		s.emptyBesideABackupOfAnEarlierEra()
		s.expectEraToStay()
	})
}

// L3022.
func TestNoEraBeginsEmptyBesideADrainedServersBackup(t *testing.T) {
	play(t, sim.Setting{Lease: shortLease}, func(s *scene) {
		s.isBeyondPromise = true
		s.put(alice, "k", "new")
		s.Wait(2 * second)
		backup := s.backUp(a)
		s.amend(charter.Change{Kind: charter.DrainServer, Name: union.Called(a)})
		s.await("it has left", 30*second, func() bool { return !new(s.Epoch().Seats).Has(a) })
		s.Wait(10 * second)
		members := new(s.Epoch().Seats).Servers()
		gone := append(members[:], a)
		s.Kill(gone...)
		s.amend(s.advice(gone...)[0])
		s.StartOn(a, backup)
		s.expectEraToStay()
	})
}

// The rogue has no disk of the shard. It tells the named servers whatever would keep them waiting.
func TestNoRogueHoldsARestoreUpOnceItIsEvicted(t *testing.T) {
	holdRestoreUp(t, func(s *scene) { s.amend(evict(y)) })
}

// L61.
func TestNoRogueHoldsARestoreUpOnceItIsNamedAsGone(t *testing.T) {
	holdRestoreUp(t, func(s *scene) {
		changes := s.advice(y)
		if err := s.checkRecovery(changes, y); err != nil || len(changes) != 1 {
			s.Fatalf("the advice is %v, and gives %v", changes, err)
		}
		s.amend(changes...)
	})
}

func holdRestoreUp(t *testing.T, remedy func(*scene)) {
	t.Parallel()
	lie := func(change func(frame.Status) frame.Frame) func(*scene, frame.SeatStatus) {
		return func(s *scene, _ frame.SeatStatus) {
			s.Tamper(func(from, to charter.ID, f frame.Frame) frame.Frame {
				if status, ok := f.(*frame.Status); ok && from == y && to != alice {
					return change(*status)
				}
				return f
			})
		}
	}
	for name, holdUp := range map[string]func(*scene, frame.SeatStatus){
		"it shows a newer receipt": func(s *scene, seen frame.SeatStatus) { s.boast(y, func() frame.SeatStatus { return seen }, servers...) },
		"it is always starting":    lie(func(f frame.Status) frame.Frame { f.Starting = true; return &f }),
		"it pings, and is mute":    lie(func(frame.Status) frame.Frame { return nil }),
	} {
		t.Run(name, func(t *testing.T) {
			play(t, sim.Setting{Rogue: y}, func(s *scene) {
				seen := s.loseAllButAnOlderBackup()
				changes := s.advice()
				holdUp(s, seen)
				s.amend(changes...)
				s.Wait(10 * second)
				if reason := s.status().Shards[0].Reason; !strings.Contains(reason, "waits, since "+union.Called(y)) {
					s.Fatalf("status says only %q", reason)
				}
				remedy(s)
				s.await("the era has begun", 5*second, func() bool { return s.Epoch().Era > 0 })
				s.expect(bob, "k", "old")
			})
		})
	}
}
