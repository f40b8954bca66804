package scenariotest

import (
	"slices"
	"strings"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/storage/disk"
	"quayside.example/ledgerwatch/reference"
)

// backUpAfter returns a backup of c's that has receipts for so many more writes.
func (s *scene) backUpAfter(writes int) *disk.Memory {
	for range writes {
		s.put(alice, "another", "given up")
	}
	s.Wait(3 * second)
	return s.backUp(c)
}

// backUpLongAfter is like backUpAfter, but the ledger from before those writes has expired.
func (s *scene) backUpLongAfter(writes int) *disk.Memory {
	before := s.storedCopy(c).Head().Index
	s.backUpAfter(writes)
	for s.storedCopy(c).Final().Checkpoint.Index <= before+1 {
		s.Wait(second)
	}
	s.Wait(2 * second)
	return s.truncated(s.backUp(c))
}

func (s *scene) truncated(d *disk.Memory) *disk.Memory {
	opened := s.openStore(d)
	opened.Copy(0).Truncate(reference.EndOfTime)
	opened.EndBatch()
	if err := disk.CommitAndSync(d); err != nil {
		s.Fatal(err)
	}
	return d
}

func (s *scene) advise(gone ...charter.ID) session.Advice {
	s.status() // the first answers show whether to ask for the disks' remains
	status := s.status()
	return status.Advise(s.Charter(), gone...)
}

// L2037: the first restore is from Tuesday's backup. Of those that are left, only Wednesday's has what that kept, and it freezes.
func TestASecondRestoreKeepsWhatTheFirstKept(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.isBeyondPromise = true // the oracle knows of no write that returns
		monday := s.backUp(a)
		s.put(alice, "k", "new")
		s.Wait(2 * second)
		var wednesday *disk.Memory
		s.loseAllSince(func() { wednesday = s.backUpLongAfter(5) })
		s.wipe(servers...)
		s.StartOn(a, monday)
		s.StartOn(c, wednesday)
		s.Wait(10 * second)
		if h := s.status().Shards[0]; !slices.Equal(h.Frozen, ids{c}) || h.Discardable() != nil {
			s.Fatalf("the frozen copies are those of %v, and %v are to be discarded", h.Frozen, h.Discardable())
		}
		if advice := s.advise(); advice.Revived == nil {
			s.Errorf("nobody is told that writes return by %q", advice.Amendment)
		}
		s.recoverAsAdvised()
		s.expect(bob, "k", "new")
		s.expectWhole()
	})
}

// L1521: Tuesday's backup is still there, so nothing that was given up need return.
func TestASecondRestoreRevivesNothingThatItNeedNot(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.writeWithNoStoredReceipt()
		tuesday := s.backUp(b)
		var wednesday *disk.Memory
		s.loseAllSince(func() { wednesday = s.backUpAfter(5) })
		s.Wait(10 * second)
		s.Kill(a)
		s.put(alice, "later", "lost") // so that the present epoch has another base
		s.wipe(servers...)
		s.StartOn(b, tuesday)
		s.StartOn(c, wednesday)
		s.Wait(10 * second)
		s.recoverAsAdvised()
		s.expect(bob, "k", "new")
		s.expect(bob, "another", "")
	})
}

// L2826: the second restore goes back to a longer ledger of another branch, and so gives up all that the first era has written.
func TestWritesThatReturnFromAShorterBranchAreNamed(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.isBeyondPromise = true
		restoreFrom := func(backup *disk.Memory) {
			s.wipe(servers...)
			s.StartOn(c, backup)
			s.Wait(10 * second)
		}
		var longer *disk.Memory
		s.loseAllSince(func() { longer = s.backUpLongAfter(60) })
		s.expectWhole()
		shorter := s.backUpAfter(1)
		restoreFrom(longer)
		s.recoverAsAdvised()
		if restoreFrom(shorter); s.advise().Revived == nil {
			s.Errorf("nobody is told that writes return by %q", s.advise().Amendment)
		}
	})
}

// L641: the leader has stored no receipt of its last write, and its new key cannot be a survivor.
func TestALeadersDiskUnderANewKeyKeepsItsLastWrites(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.writeWithNoStoredReceipt()
		s.Kill(servers...)
		d := s.Image(a)
		s.amend(chartertest.RotateKey(s.Charter(), union.Called(a)))
		s.adopt(s.Charter(), d)
		s.Wait(second)
		s.StartOn(s.Charter().Named(union.Called(a)).ID, d)
		s.wipe(servers[1:]...)
		s.recoverAsAdvised(a)
		s.expect(bob, "k", "new")
	})
}

// returnTooLate starts a server on a disk that has vouched for a write which a restore gave up, and has no receipt of it.
func (s *scene) returnTooLate(id charter.ID) {
	var late *disk.Memory
	s.put(alice, "k", "older")
	s.loseAllSince(func() {
		s.put(alice, "k", "lost")
		late = s.Image(id)
	})
	s.StartOn(id, late)
}

func TestADiskThatComesTooLateKeepsItsTail(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.returnTooLate(a)
		if s.Wait(20 * second); !s.hasSalvaged(a) {
			s.Fatal("the last trace of an acknowledged write is given up with no word")
		}
		s.applySalvage()
		s.expect(bob, "k", "lost")
	})
}

// L2822: its new key cannot be a survivor, and it has no records of its own.
func TestAStandInsDiskUnderANewKeyKeepsItsLastWrites(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.Wait(second)
		s.Kill(c)
		s.writeWithNoStoredReceipt()
		s.Kill(a, b, x)
		d := s.Image(x)
		s.amend(chartertest.RotateKey(s.Charter(), union.Called(x)))
		s.adopt(s.Charter(), d)
		s.Wait(second)
		s.StartOn(s.Charter().Named(union.Called(x)).ID, d)
		s.wipe(a, b)
		s.Start(c)
		s.amend(s.adviceWithin(15*second, x)[0])
		s.awaitEra()
		s.expect(bob, "k", "new")
	})
}

// L2823: the restore has begun from a backup of this very server's.
func TestTheFirstServersOwnDiskKeepsItsTailIfItComesTooLate(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.returnTooLate(b)
		s.expectFrozen(b)
	})
}

// L2824: no trail is left, so the tail is no base (L641). But it is the last trace of that write.
func TestAReplacedMemberKeepsATailThatARestoreGivesUp(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.Tamper(func(_, _ charter.ID, f frame.Frame) frame.Frame {
			if _, ok := f.(*frame.Trail); ok {
				return nil
			}
			return f
		})
		s.writeWithNoStoredReceipt()
		s.Kill(c)
		s.overwrite("later", 3)
		s.wipe(a, b, x)
		s.Start(c)
		s.Wait(20 * second) // so that a has all that has a receipt, and comes first
		if s.recoverAsAdvised(); string(s.must(bob, get("k")).Value) != "new" {
			s.expectFrozen(c)
		}
	})
}

// H2031: it has never had the shard, but nobody can know that.
func TestTheAdviceNamesEachServerThatItWaitsFor(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.amend(charter.Change{Kind: charter.DrainServer, Name: union.Called(y)})
		s.Kill(y)
		old := s.backUp(b)
		s.wipe(a, b, c)
		s.StartOn(b, old)
		s.Wait(10 * second)
		if advice := s.advise(); advice.Amendment != "" || !slices.Equal(advice.Awaited, ids{y}) {
			s.Fatalf("the advice is %+v", advice)
		}
		s.recoverAsAdvised(y)
		s.expect(bob, "k", "old")
	})
}

// H2032: the copy that has the base turns out to be damaged.
func TestASuccessorsShardWhoseBaseIsLostIsRecovered(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.isBeyondPromise = true // the oracle excuses no loss of a predecessor's write
		older := s.backUp(b)
		s.put(alice, "k", "lost")
		s.found(s.successorAt(s.Charter(), s.successorsBase(s.Image(c))), map[charter.ID]*disk.Memory{b: older})
		if s.Wait(10 * second); strings.Contains(s.status().Shards[0].Reason, "nothing need be done") {
			s.Error("status says that nothing need be done")
		}
		s.recoverAsAdvised()
		s.expect(bob, "k", "old")
		s.expectWhole()
	})
}

// H2032: the only disk is that of a server with no seat, which is slow to supply it.
func TestNothingIsAdvisedWhileASuccessorFills(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.writeWithNoStoredReceipt()
		d := s.Image(b)
		s.amend(charter.Change{Kind: charter.DrainServer, Name: union.Called(b)})
		s.Tamper(drop[*frame.Supply](b, servers...))
		s.found(s.successorAt(s.Charter(), s.successorsBase(d)), map[charter.ID]*disk.Memory{b: d})
		if changes := s.advice(); changes != nil {
			s.Fatalf("status advises %v", changes)
		}
		s.Tamper(nil)
		s.expect(bob, "k", "new")
	})
}

// A client took a successor's first members from the first charter of all, and so did not know the survivor.
func TestASuccessorsFirstMembersAreThoseOfItsFounding(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.amend(chartertest.RotateKey(s.Charter(), union.Called(b)))
		successor := s.successorAt(s.Charter(), s.successorsBase(s.Image(b)))
		s.Found(successor)
		if h := s.status().Shards[0]; h.Members != successor.Home(0) || h.Era != successor.Version() {
			s.Fatalf("the shard is said to have the members %v in era %d", h.Members, h.Era)
		}
	})
}

// The backup is from before the succession, and has more than that began with. Nobody took its receipts.
func TestAPredecessorsBackupCanBeABase(t *testing.T) {
	play(t, sim.Setting{Retention: second}, func(s *scene) {
		s.isBeyondPromise = true
		older := s.backUp(b)
		s.put(alice, "k", "new")
		s.Wait(5 * second)
		newer := s.backUpAfter(5)
		s.found(s.successorAt(s.Charter(), s.successorsBase(older)), map[charter.ID]*disk.Memory{b: older})
		s.expect(bob, "k", "old")
		s.wipe(servers...)
		s.adopt(s.Charter(), newer)
		s.StartOn(c, newer)
		s.recoverAsAdvised()
		s.expect(bob, "k", "new")
	})
}

// H2033: two servers are gone for good, and a third, which shares some of their shards, is merely down.
func TestTheCouncilTakesTheEvictionsThatAreAdvised(t *testing.T) {
	t.Parallel()
	for _, firms := range []int{5, 7} {
		s := &scene{T: t, Stage: sim.NewStage(1, sim.Setting{Firms: firms, Shards: 24}, sim.Options{})}
		client := s.Charter().Named("c1").ID
		s.Wait(5 * second)
		home := s.Charter().Home(0)
		if s.Kill(home[0], home[1]); firms == 7 {
			s.Kill(home[2])
		}
		var advice string
		for range 10 {
			since := s.Session(client).Poll()
			s.Wait(second)
			status := s.Session(client).Status(since)
			advice = status.NeededAmendment(s.Charter(), home[0], home[1])
		}
		signed := chartertest.Propose(s.Charter(), s.changesOf(advice)...)
		if s.Session(client).Publish(signed); !s.Await(2*second, func() bool { return s.Charter().Version() > 0 }) {
			t.Errorf("with %d firms the council refuses %q: %v", firms, advice, s.Session(client).Refusals(signed))
		}
		s.End()
	}
}

// surviveWithoutTheStandIn recovers the shard from b, which first goes back to an earlier disk if writes are to be lost.
func (s *scene) surviveWithoutTheStandIn(before *disk.Memory, isLost bool) {
	s.Kill(a, b, x)
	if s.wipe(a, c); isLost {
		s.feignIgnorance(b)
		s.StartOn(b, before)
	}
	s.Start(b)
	s.forget(alice)
	s.amend(s.advice(x)[0]) // with no eviction
	s.awaitEra()
	s.overwrite("later", 30)
}

// L2244: the survivor hides that its disk has gone back, if it is a rogue. Otherwise nothing is lost, and nobody need be troubled.
func TestALateStandInKeepsWhatASurvivorHasLeftOut(t *testing.T) {
	play(t, sim.Setting{Rogue: b}, func(s *scene) {
		isLost := s.seed%4 < 2
		s.isBeyondPromise = isLost
		s.Kill(c)
		s.put(alice, "k", "older")
		s.Wait(2 * second)
		before := s.Image(b)
		s.overwrite("k", 3)
		s.Wait(2 * second)
		s.surviveWithoutTheStandIn(before, isLost)
		s.awaitHome()
		s.Kill(a)
		s.Start(a) // so that the next base is beyond the stand-in's end
		s.put(alice, "later", "kept")
		s.Start(x)
		s.Wait(20 * second)
		if isKept, isListed := !s.storedCopy(x).IsEmpty(), s.hasSalvaged(x); isKept || isListed != isLost {
			s.Errorf("writes are lost: %t; the copy is kept: %t, and is salvaged: %t", isLost, isKept, isListed)
		}
	}, 22, 23)
}

// L1521: the only backup that is left still has the ledger from the first restore's base on.
func TestASecondRestoreGoesBackWithinItsBackupsLedger(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		var newer *disk.Memory
		s.loseAllSince(func() { newer = s.backUpAfter(5) })
		s.wipe(servers...)
		s.StartOn(c, newer)
		s.Wait(10 * second)
		if s.recoverAsAdvised(); len(s.must(bob, get("another")).Value) > 0 {
			s.Fatal("a write that was given up is back")
		}
		s.expect(bob, "k", "old")
	})
}
