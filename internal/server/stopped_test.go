package server

import (
	"strings"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/knownbug"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/replica/replicatest"
)

// releasingUnion has two outside witnesses, so that a log is released although both other holders are away.
func releasingUnion(t *testing.T) *union {
	u := bootUnionOf(t, 5, shortRetention, firstSeeds, noMoves)
	u.start(u.charter.Outside(0)[1], storage.NewMemory(), firstBoot)
	u.put(theKey, truth)
	return u
}

// expectFlatLog goes on calling a shard that has stopped.
func (u *union) expectFlatLog() {
	u.t.Helper()
	after := func(calls int) uint64 {
		for range calls {
			u.expectNoRead()
		}
		return u.node(0).Status(0).LogBytes
	}
	if early, late := after(6), after(18); late > 2*early {
		u.t.Fatalf("the log has grown from %d bytes after three times grace to %d after twelve", early, late)
	}
}

// One server is down, and the other two have restarted, so the shard waits. A client goes on calling it.
func TestLogOfAStoppedShardStaysFlat(t *testing.T) {
	t.Parallel()
	u := releasingUnion(t)
	disk := u.backup(2)
	u.switchOff(2)
	u.losePower(0, 2)
	u.losePower(1, 2)
	u.expectFlatLog()
	u.start(u.seats[2], disk, 2)
	u.expectHealth()
}

// Two servers are down. The client soon stops calling the third, and is served as soon as they are back.
func TestClientAddsNothingToTheLogOfALoneReplica(t *testing.T) {
	t.Parallel()
	u := releasingUnion(t)
	u.session.Credulous = false
	disks := [...]*storage.Memory{1: u.backup(1), 2: u.backup(2)}
	u.switchOff(1)
	u.switchOff(2)
	u.expectFlatLog()
	before := u.head(0).Position
	if _, err := u.try(readOfTheKey); err == nil || !strings.Contains(err.Error(), "ledgerwatch status") || u.head(0).Position != before {
		t.Fatalf("a read has added %d entries, and ends with: %v", u.head(0).Position-before, err)
	}
	u.start(u.seats[1], disks[1], 2)
	u.start(u.seats[2], disks[2], 2)
	u.expectTruth()
	u.expectHealth()
}

// The client has taken the shard to be down, and hears only the rogue. That goes on saying so once the others are back in reach.
func TestOneHoldersWordKeepsNoCallBack(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.session.Credulous = false
	lie := func(from, _ charter.ID, f frame.Frame) {
		if status, ok := f.(*frame.Status); ok && from == u.seats[0] {
			status.Stalls = []frame.Stall{{For: time.Hour, Cause: frame.PeerUnreachable}}
		}
	}
	u.cutOff(1)
	u.cutOff(2)
	u.observe(lie)
	if _, err := u.try(readOfTheKey); err == nil || !strings.Contains(err.Error(), "ledgerwatch status") {
		t.Fatalf("the client does not keep its calls back: %v", err)
	}
	u.intercept = nil
	u.observe(lie)
	u.expectTruth()
}

// Two servers are down, so nobody is left to certify a checkpoint of the third. The client calls it whatever it says.
func TestLogOfALoneReplicaStaysFlat(t *testing.T) {
	knownbug.Open(t, "H32", "the log has grown")
	u := releasingUnion(t)
	u.switchOff(1)
	u.switchOff(2)
	u.expectFlatLog()
}

// Seat 2 is down, so seat 1 cannot join after its restart. It may be following a side branch unless it had joined before.
func TestWitnessThatWaitsSignsOnlyAfterGraceAndOnItsOwnDisk(t *testing.T) {
	t.Parallel()
	for _, ownDisk := range []bool{true, false} {
		u := releasingUnion(t)
		u.switchOff(2)
		if ownDisk {
			u.losePower(1, 2)
		} else {
			u.start(u.seats[1], storage.NewMemory(), 2)
		}
		signed, grace := false, u.charter.Limits().Grace
		u.observe(func(from, _ charter.ID, f frame.Frame) {
			signed = signed || from == u.seats[1] && is[*frame.Certificates](f)
		})
		u.keep(grace, "it signs nothing", func() bool { return !signed })
		if u.run(grace / 2); signed != ownDisk || !u.view(1).Waiting {
			t.Fatalf("on its own disk: %t; has signed: %t\n%s", ownDisk, signed, u)
		}
	}
}

// becomeTwin has the rogue go on as its twin.
func (u *union) becomeTwin(w *twin) {
	u.startClient(9) // or its receipts would prove the fork
	u.nodes[u.seats[0]], u.twins, u.intercept = w.Node, nil, nil
	u.ignoreReminders(0)
	u.diverge(w, 0, 300)
}

// followSideBranch has it do so for many times grace, and close its segments so that they are released.
func (u *union) followSideBranch(w *twin) {
	u.becomeTwin(w)
	u.every(shortRetention, func() { u.shard(0).logEvent(replica.Checkpoint, 0) })
	u.run(6 * u.charter.Limits().Grace)
}

// certifySideBranch demands a proof of a fork that undoes a write.
// The rogue has a write acknowledged by seat 1, on a branch that seat 2 replays but is sent no entries of. Seat 2 then goes down for
// many times grace, and seat 1 goes back to an old disk. The rogue has it certify a branch without the write, for seat 2 to skip to.
func certifySideBranch(t *testing.T, meanwhile func(*union)) {
	u := releasingUnion(t)
	w := u.mirror()
	u.confirm()
	old := u.backup(1)
	u.face(w)
	u.lose(func(_, to charter.ID, f frame.Frame) bool { return to == u.seats[2] && carries(f, replica.Append) })
	u.readOften(1)
	u.put("paid", "yes")
	away, forked := u.backup(2), u.head(0).Position
	u.switchOff(2)
	u.start(u.seats[1], old, 5)
	if u.followSideBranch(w); u.shard(0).log.Checkpoints[0].Position < forked || !u.view(1).Waiting || u.exposed(0, 1) {
		t.Fatalf("seat 1 must wait, and have let the rogue drop the log around its fork\n%s", u)
	}
	meanwhile(u)
	u.start(u.seats[2], away, 6)
	u.expectProof()
	u.expectTruth()
}

func TestForkIsProvenAlthoughAWitnessCertifiedItWhileItWaited(t *testing.T) {
	t.Parallel()
	certifySideBranch(t, func(*union) {})
}

// restartOften has seat 0 open more streams than a verified log holds.
func (u *union) restartOften() {
	for i := range uint64(260) {
		u.start(u.seats[0], u.node(0).Disk, 100+i)
		u.run(2200 * time.Millisecond)
	}
}

func TestLongForkThatWasCertifiedWhileAWitnessWaitedIsNotCrowdedOut(t *testing.T) {
	replicatest.Long(t)
	t.Parallel()
	certifySideBranch(t, (*union).restartOften)
}

// Under a waiver the witness that waits no longer refuses the runs that crowd the fork out.
func TestLongForkThatWasCertifiedWhileAWitnessWaitedIsNotCrowdedOutUnderAWaiver(t *testing.T) {
	replicatest.Long(t)
	t.Parallel()
	certifySideBranch(t, func(u *union) {
		u.amend(u.newest().Waiver(0, u.seats))
		u.charter = u.newest()
		u.run(patience)
		u.restartOften()
	})
}

// No rogue. The witness that waits has no room left in its verified log when the third replica returns.
func TestLongStoppedShardServesAgainAfterHundredsOfRestarts(t *testing.T) {
	replicatest.Long(t)
	t.Parallel()
	u := releasingUnion(t)
	disk := u.backup(2)
	u.switchOff(2)
	u.losePower(1, 2)
	u.restartOften()
	u.start(u.seats[2], disk, 2)
	u.expectHealth()
}

// forkWhileAway loses no disk. The rogue has a write acknowledged by seat 2, which then goes down for many times grace.
// It goes on with seat 1 on another branch.
func forkWhileAway(u *union, goOn func(*twin)) {
	w := u.mirror()
	u.confirm()
	u.face(w)
	u.cutOff(1)
	u.put("paid", "yes")
	away := u.backup(2)
	u.switchOff(2)
	goOn(w)
	u.start(u.seats[2], away, 6)
	u.expectProof()
}

func TestForkIsProvenHoweverLongAWitnessIsAway(t *testing.T) {
	t.Parallel()
	u := releasingUnion(t)
	forkWhileAway(u, u.followSideBranch)
}

// The firms take the witness for dead.
func TestForkIsProvenAlthoughAWaiverHasReplacedItsWitness(t *testing.T) {
	t.Parallel()
	for name, away := range map[string]time.Duration{"it is back within grace": 2 * shortRetention, "it is back long after": 14 * shortRetention} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := releasingUnion(t)
			forkWhileAway(u, func(w *twin) {
				u.becomeTwin(w)
				u.every(shortRetention, func() { u.shard(0).logEvent(replica.Checkpoint, 0) })
				u.run(patience)
				u.amend(u.newest().Waiver(0, [...]charter.ID{u.seats[0], u.seats[1], u.outside()}))
				u.run(away)
				u.restartProcess(1, 5)
			})
		})
	}
}

// The witness that stays has nothing to compare until after the waiver.
func TestForkIsProvenAlthoughItsSecondBranchComesAfterAWaiver(t *testing.T) {
	t.Parallel()
	u := releasingUnion(t)
	forkWhileAway(u, func(w *twin) {
		waived := chartertest.Amended(u.charter, u.charter.Waiver(0, [...]charter.ID{u.seats[0], u.seats[1], u.outside()}))
		u.must(u.node(1).disputes.Learn(&frame.News{Amendments: waived.Amendments(0)}))
		u.run(time.Second)
		u.followSideBranch(w)
	})
}

func TestShelvedLogOutlastsARestart(t *testing.T) {
	t.Parallel()
	u := releasingUnion(t)
	forkWhileAway(u, func(w *twin) {
		u.followSideBranch(w)
		u.restartProcess(1, 5)
		u.run(3 * u.charter.Limits().Grace)
	})
}

// The rogue's restarts push the fork out of the verified log after grace, but before that would be dropped.
func TestLongForkIsNotCrowdedOutWhileAWitnessIsAway(t *testing.T) {
	replicatest.Long(t)
	t.Parallel()
	u := bootUnionOf(t, 5, 170*time.Second, firstSeeds, noMoves)
	forkWhileAway(u, func(w *twin) {
		u.becomeTwin(w)
		u.run(patience)
		u.restartOften()
	})
}

// Both witnesses run, but are apart. The rogue restarts until the shelf is full, and only then forks.
func TestForkIsProvenAlthoughTheShelfWasFilledFirst(t *testing.T) {
	knownbug.Open(t, "L65", "until the rogue is exposed")
	u := releasingUnion(t)
	u.outrunShelf()
	forkWhileAway(u, u.followSideBranch)
}

// No rogue.
func TestShelvedLogIsFreedOnceItsWitnessIsBack(t *testing.T) {
	t.Parallel()
	u := releasingUnion(t)
	hasShelf := func() (found bool) {
		u.must(storage.Each(u.node(1).Disk, storage.RowInherited, func(_, _ []byte) error { found = true; return nil }))
		return found
	}
	away := u.backup(2)
	u.switchOff(2)
	u.every(shortRetention, func() { u.shard(0).logEvent(replica.Checkpoint, 0) })
	if u.run(4 * u.charter.Limits().Grace); !hasShelf() {
		t.Fatal("nothing is shelved")
	}
	u.start(u.seats[2], away, 6)
	u.await(2*promised, "the shelf is empty", func() bool { return !hasShelf() })
	u.expectHealth()
}

// To seat 2 this looks the same as a fork by its leader: it has acknowledged a write, is away for long, and returns to a log without that.
// But the leader is honest. The rogue has replaced it by a vote that seat 2 gave on another branch, and has forgotten with its disk.
func TestLeaderWhoseAcknowledgedWriteIsDroppedMayBeHonest(t *testing.T) {
	t.Parallel()
	u := releasingUnion(t)
	w := u.mirror()
	u.confirm()
	u.lose(func(_, _ charter.ID, f frame.Frame) bool { return carries(f, replica.TakeOver) })
	u.shard(1).logEvent(replica.Depose, 0)
	u.await(patience, "seat 1 leads", func() bool { return u.view(2).Lead == 1 && u.view(2).Commit == u.view(2).Last })
	u.run(time.Second)
	u.face(w)
	u.lose(func(_, to charter.ID, _ frame.Frame) bool { return to == u.seats[1] })
	u.shard(1).serve([]frame.Call{u.signedPut(u.client, 1, []byte("paid"))})
	u.await(patience, "seat 2 has the write", func() bool { return u.view(2).Last > u.view(2).Commit })
	old, acknowledged := u.backup(2), u.shard(2).replica.End()
	u.run(5 * moment)
	u.cutOff(1)
	u.diverge(w, 0, 50)
	for _, s := range []*shard{u.shard(0), w.shard(), u.shard(2)} {
		s.logEvent(replica.Forget, 0)
	}
	u.saveVote(u.shard(0), 2)(w.shard())
	u.switchOff(2)
	u.followSideBranch(w)
	u.start(u.seats[2], old, 6)
	u.await(promised, "seat 2 has dropped the write", func() bool {
		passed, known, err := u.shard(2).state.Passed(u.shard(2).replica, acknowledged.Short())
		u.must(err)
		return known && !passed
	})
	u.keep(promised, "all trust the leader", func() bool { return !u.distrusted(1) && !u.admitsLoss(1, 2) })
}

// crashLoopAfter has seat 2 die and be replaced. Seat 0 then restarts more often than a verified log has room for.
func crashLoopAfter(t *testing.T, replace func(*union), before ...func(*union)) *union {
	replicatest.Long(t)
	t.Parallel()
	u := bootUnion(t, longRetention, firstSeeds, movesSoon)
	u.put(theKey, truth)
	for _, step := range before {
		step(u)
	}
	u.switchOff(2)
	replace(u)
	u.expectTruth()
	u.restartOften()
	u.await(promised, "seat 0 has joined", func() bool { return !u.view(0).Waiting })
	u.expectTruth()
	return u
}

func TestLongReplicaJoinsAfterAMoveAndACrashLoop(t *testing.T) {
	crashLoopAfter(t, func(u *union) { u.awaitMove(1) })
}

// Seat 2 has compared none of the streams of an earlier crash loop, which nearly fill the verified log.
func TestLongReplicaJoinsAfterAMoveBetweenTwoCrashLoops(t *testing.T) {
	u := crashLoopAfter(t, func(u *union) { u.awaitMove(1) }, func(u *union) {
		u.lose(func(from, _ charter.ID, f frame.Frame) bool { return from == u.seats[2] && is[*frame.Verdicts](f) })
		for i := range uint64(240) {
			u.start(u.seats[0], u.node(0).Disk, 1000+i)
			u.run(2200 * time.Millisecond)
		}
		u.await(promised, "seat 0 has joined before the move", func() bool { return !u.view(0).Waiting })
	})
	u.restartProcess(1, 5) // which reads its shelf back
	u.expectTruth()
}

func TestLongReplicaJoinsAfterAWaiverAndACrashLoop(t *testing.T) {
	crashLoopAfter(t, func(u *union) { u.amend(u.newest().Waiver(0, [...]charter.ID{u.seats[0], u.seats[1], u.outside()})) })
}

// Seat 2 returns, and must replay more streams than a verified log takes before it can confirm the reads in the first.
// The client hears from it only when that is over, and seat 2 has restarted once more.
func TestLongReadsBeforeACrashLoopAreConfirmed(t *testing.T) {
	replicatest.Long(t)
	t.Parallel()
	u := bootUnion(t, longRetention, firstSeeds, noMoves)
	u.confirm()
	disk := u.backup(2)
	u.switchOff(2)
	for range 3 {
		u.put(theKey, truth)
		u.get()
	}
	u.put(theKey, newer)
	u.run(patience)
	u.restartOften()
	u.lose(func(from, to charter.ID, _ frame.Frame) bool { return from == u.client && to == u.seats[2] })
	u.start(u.seats[2], disk, 2)
	u.await(promised, "seat 2 has caught up", func() bool { return u.view(2).CaughtUp })
	u.run(patience)
	u.start(u.seats[2], u.node(2).Disk, 3)
	u.intercept = nil
	if u.confirm(); u.missed() > 0 {
		t.Fatalf("reads were given up\n%s", u)
	}
}

// outrunShelf has seat 0 restart more often than a shelf takes after grace, while its witnesses are apart.
func (u *union) outrunShelf() {
	u.lose(func(from, to charter.ID, _ frame.Frame) bool {
		return from == u.seats[1] && to == u.seats[2] || from == u.seats[2] && to == u.seats[1]
	})
	for i := range uint64(80) {
		u.start(u.seats[0], u.backup(0), 100+i)
		u.run(2200 * time.Millisecond)
	}
}

func TestLongForkIsNotCrowdedOutOnceItsWitnessIsReplaced(t *testing.T) {
	replicatest.Long(t)
	t.Parallel()
	u := bootUnionOf(t, 5, longRetention, firstSeeds, noMoves)
	u.outrunShelf()
	forkWhileAway(u, func(w *twin) {
		u.becomeTwin(w)
		loseAll[*frame.Trail](u) // or the new holder would inherit the proof
		u.run(patience)
		u.amend(u.newest().Waiver(0, [...]charter.ID{u.seats[0], u.seats[1], u.outside()}))
		u.run(patience)
		u.restartOften()
		u.restartProcess(1, 5)
		u.switchOff(0) // so that nobody can ask it for its log
	})
}
