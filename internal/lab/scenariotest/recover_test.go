package scenariotest

import (
	"errors"
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/storage/disk"
)

// loseAllSince destroys the three disks, and recovers the shard from a backup of b's that was made before lost was called.
func (s *scene) loseAllSince(lost func()) {
	backup := s.backUp(b)
	lost()
	s.wipe(a, b, c)
	s.StartOn(b, backup)
	s.recoverAsAdvised()
}

func TestARevisionThatARestoreHasLostNeverComesAgain(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		var lost uint64
		s.loseAllSince(func() { lost = s.put(bob, "k", "lost") })
		if again := s.put(alice, "k", "unseen"); again <= lost {
			s.Fatalf("the revision %d follows the lost one, %d", again, lost)
		}
		s.forget(bob)
		s.must(bob, get("another"))
		if !s.must(bob, swap("k", lost, "blind")).Conflict {
			s.Fatal("a condition holds of a value that its caller never read")
		}
	})
}

func TestAWriteFromBeforeARestoreCannotApplyAgain(t *testing.T) {
	play(t, sim.Setting{Rogue: c}, func(s *scene) {
		kept := keep[*frame.Requests](s)
		s.loseAllSince(func() { s.put(bob, "k", "lost") })
		s.put(alice, "k", "new")
		s.awaitHome()
		s.replay(kept, c, a)
		s.expect(alice, "k", "new")
	})
}

func TestAWriteThatIsOpenAcrossARestoreIsNeverCalledRefused(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		var outcome error
		s.loseAllSince(func() {
			s.Tamper(drop[*frame.Replies](a, bob, b, c))
			s.Call(bob, put("k", "lost"), 30*second, func(_ *session.Result, err error) { outcome = err })
			s.Wait(5 * moment)
			s.expect(alice, "k", "lost")
			s.Tamper(nil)
		})
		s.await("its outcome is unknown", 30*second, func() bool { return errors.Is(outcome, session.ErrUnknown) })
		s.expect(alice, "k", "old")
	})
}

// The rogue has no seat. It tells `status` that it has the records, a longer ledger than anyone, and the survivor's own receipt.
func TestAFalseAccountOfADiskTakesNoSeatFromASurvivor(t *testing.T) {
	play(t, sim.Setting{Rogue: y}, func(s *scene) {
		s.put(alice, "k", "new")
		s.wipe(a, b)
		s.boast(y, func() frame.SeatStatus { return s.Node(c).Status().Seats[0] })
		s.recoverAsAdvised()
		s.expect(bob, "k", "new")
	})
}

// Nobody survives. The rogue shows a true receipt that is newer than any backup, and has no records. Too few home servers ask it for them to find that out.
func TestAFalseAccountOfADiskCostsARestoreOnlyASecondAmendment(t *testing.T) {
	play(t, sim.Setting{Rogue: y}, func(s *scene) {
		seen := s.loseAllButAnOlderBackup()
		s.Cut(ids{y}, ids{a, c})
		s.boast(y, func() frame.SeatStatus { return seen })
		changes := s.advice()
		s.Heal()
		s.amend(changes...)
		s.expectNoAnswer(bob, "k")
		s.recoverAsAdvised(y)
		s.expect(bob, "k", "old")
	})
}

// loseAllButAnOlderBackup leaves only that of b. It returns what c had last shown of its disk.
func (s *scene) loseAllButAnOlderBackup() frame.SeatStatus {
	backup := s.backUp(b)
	s.Wait(2 * second)
	s.Kill(a, b)
	s.Wait(3 * second)
	seen := s.Node(c).Status().Seats[0]
	s.wipe(a, b, c)
	s.StartOn(b, backup)
	return seen
}

// boast has a rogue tell the clients, and some others, that it has another's disk.
func (s *scene) boast(rogue charter.ID, copied func() frame.SeatStatus, others ...charter.ID) {
	s.Wait(3 * second)
	seat := copied()
	seat.State, seat.Full, seat.End = "stopped", true, seat.End+1000
	s.Tamper(func(from, to charter.ID, f frame.Frame) frame.Frame {
		if status, ok := f.(*frame.Status); ok && from == rogue && (union.Is(to, charter.Client) || slices.Contains(others, to)) {
			lie := *status
			lie.Seats = []frame.SeatStatus{seat}
			return &lie
		}
		return f
	})
}

func TestALostDiskBesideARogueThatGoesBackLosesNothing(t *testing.T) {
	play(t, sim.Setting{Rogue: a}, func(s *scene) {
		image := s.Image(a)
		s.put(alice, "k", "new")
		s.Kill(c)
		s.wipe(b)
		s.feignIgnorance(a)
		s.StartOn(a, image)
		s.forget(bob)
		s.expectNoAnswer(bob, "k")
		if changes := s.advice(); changes != nil {
			s.Fatalf("status advises %v while the last honest copy may yet return", changes)
		}
		s.Start(c)
		s.expect(bob, "k", "new")
	})
}

// The firms take c for dead and evict it, before they know that the other two disks are lost.
func TestAnEvictedServerWithTheLastCopyCanBeTheSurvivor(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.put(alice, "k", "new")
		s.Kill(a, b, c)
		s.amend(evict(c))
		s.wipe(a, b)
		s.Start(c)
		s.expectNoAnswer(bob, "k")
		s.amend(s.recovery(union.Called(c)))
		s.expect(bob, "k", "new")
	})
}

// The server is away while a restore gives up writes that it has. It returns when the ledger has grown past them.
func TestACopyOfALostBranchNeverServes(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		var image *disk.Memory
		s.loseAllSince(func() {
			s.put(alice, "k", "lost")
			s.Wait(2 * second)
			image = s.Image(c)
		})
		s.Wait(10 * second)
		s.Kill(c)
		s.put(alice, "later", "kept")
		s.StartOn(c, image)
		s.Wait(10 * second)
		s.Kill(a)
		s.expect(bob, "k", "old")
		s.Wait(15 * second)
		if frozen := s.status().Shards[0].Frozen; !slices.Equal(frozen, ids{c}) {
			s.Fatalf("the frozen copies are those of %v, and should be that of %d", frozen, c)
		}
		s.expect(bob, "later", "kept")
	})
}

func TestNoWriteIsGivenUpWhileAServerThatMayHaveItIsAway(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.Kill(c)
		s.put(alice, "k", "new")
		s.wipe(a, b)
		if changes := s.advice(); changes != nil {
			s.Fatalf("status advises %v while the last copy may yet return", changes)
		}
		if s.advice(c) == nil {
			s.Fatal("status advises nothing although that server is called gone")
		}
		s.Start(c)
		s.Wait(5 * second)
		s.recoverAsAdvised()
		s.expect(bob, "k", "new")
	})
}

func TestARecoverFromAWrongTimeZoneComesIntoForceLater(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.isBeyondPromise = true
		s.wipe(a, b, c)
		change := s.recovery("")
		change.Term, change.Base = s.Wall().Add(time.Hour+10*second).Format(time.RFC3339), "empty"
		change.Seats = []string{union.Called(a), union.Called(b), union.Called(x)}
		s.amend(change)
		s.amend(charter.Change{Kind: charter.DrainServer, Name: union.Called(x)}) // so it is no candidate, like most servers of a large union
		s.await("a new era has begun", 30*second, func() bool { return s.Epoch().Era > 0 })
		s.expect(bob, "k", "")
	})
}
