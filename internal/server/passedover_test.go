package server

import (
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/knownbug"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/replica"
)

// Waivers that seat no honest copy of a confirmed write.

// expectNoConfirmedMiss lets a new client's read miss the newer write only if that read stays unconfirmed.
func (u *union) expectNoConfirmedMiss() {
	u.t.Helper()
	u.startClient(12)
	read, err := u.try(readOfTheKey)
	confirmed := func() bool { _, confirmed := u.session.Confirmation(read); return confirmed }
	if err == nil && string(read.Value) != newer && u.happens(promised/2, confirmed) {
		u.t.Fatal("a confirmed read misses a confirmed write")
	}
}

// The rogue has approved the move, taken the seat, and denies both. Only the leaver's copy is left.
func TestTwoLostDisksBesideARogueLoseNoConfirmedWrite(t *testing.T) {
	knownbug.Open(t, "L95", "a confirmed read misses a confirmed write")
	t.Parallel()
	_, far := denyMove(t)
	far.start(far.seats[0], storage.NewMemory(), 2)
	far.start(far.seats[1], storage.NewMemory(), 2)
	far.amend(far.newest().Waiver(0, far.seats))
	far.run(patience)
	far.expectNoConfirmedMiss()
}

func briefGrace(d *charter.Draft) {
	d.Limits.Retention, d.Limits.Grace = charter.Duration(promised), charter.Duration(3*promised)
}

// leaveOutLastCopy has seat 2 cut off after a confirmed write, and taken for dead. Seat 1 loses its disk, and the rogue shows
// a copy from before the write. It returns the process of seat 2.
func leaveOutLastCopy(t *testing.T) (u *union, last *Node) {
	u = paidUnion(t, 5, noMoves, briefGrace)
	old, last := u.backup(0), u.node(2)
	u.put(theKey, newer)
	u.confirm()
	u.switchOff(2)
	u.rogue(0)
	u.start(u.seats[0], old, 2)
	u.start(u.seats[1], storage.NewMemory(), 2)
	u.amend(u.newest().Waiver(0, [...]charter.ID{u.seats[0], u.seats[1], u.charter.Outside(0)[1]}))
	u.run(patience)
	return u, last
}

// seatLastCopy signs the waiver that `status` names, and demands the write that only that copy has.
func (u *union) seatLastCopy() {
	u.t.Helper()
	u.amend(u.newest().Waiver(0, u.seats))
	u.expectValue(newer)
	u.awaitVerdicts()
	u.await(promised, "a write is confirmed", u.writeUnconfirmed())
}

func TestWaiverThatLeavesOutTheLastHonestCopyLosesNoConfirmedWrite(t *testing.T) {
	t.Parallel()
	u, last := leaveOutLastCopy(t)
	u.expectNoConfirmedMiss()
	u.nodes[u.seats[2]] = last
	u.run(patience)
	u.expectNoConfirmedMiss()
	u.expectStoppedFor(u.seats[2], u.seats[1], u.charter.Outside(0)[1])
	u.seatLastCopy()
}

// The last copy's server is down for most of that time, and each holder restarts.
func TestGraceEndsNoStopForTheLastCopy(t *testing.T) {
	t.Parallel()
	u, last := leaveOutLastCopy(t)
	grace := u.charter.Limits().Grace
	u.put(theKey, "far")
	u.nodes[u.seats[2]] = last
	u.run(patience)
	u.switchOff(2)
	u.run(grace + patience)
	u.restartProcess(0, 3)
	u.restartProcess(1, 3)
	u.nodes[u.seats[2]] = last
	u.run(grace + 2*patience)
	u.expectStoppedFor(u.seats[2], u.seats[1])
	u.seatLastCopy()
}

// Seat 1 is down when the firms sign, and is started with their new charter file.
func TestHolderThatStartsWithTheSecondWaiverGivesWayToTheLastCopy(t *testing.T) {
	t.Parallel()
	u, last := leaveOutLastCopy(t)
	u.put(theKey, "far")
	u.nodes[u.seats[2]] = last
	u.run(patience)
	id, disk := u.seats[1], u.stop(1)
	u.amend(u.newest().Waiver(0, u.seats))
	u.checkers[id] = chain.NewChecker(u.newest())
	u.nodes[id] = u.newNode(id, disk, 3)
	u.expectValue(newer)
}

func TestProofAgainstTheRogueEndsNoWaitForTheLastCopy(t *testing.T) {
	t.Parallel()
	u, _ := leaveOutLastCopy(t)
	u.expectValue(paid)
	u.lieAt(u.head(0).Position + 1)
	u.put("another", "v")
	u.await(promised, "the rogue is exposed", func() bool { return u.exposed(0, 1) })
	u.expectNoConfirmedMiss()
}

func TestStopForTheLastCopyEndsIfTheFirmsGiveItUp(t *testing.T) {
	t.Parallel()
	u, last := leaveOutLastCopy(t)
	u.nodes[u.seats[2]] = last
	u.run(patience)
	u.expectStopped()
	u.amend(u.naming(charter.EvictServer, u.seats[2])...)
	u.expectValue(paid)
	u.await(promised, "a write is confirmed", u.writeUnconfirmed())
}

// Nobody cheats. The leader's last write was only acknowledged, but it would see the same if that had been confirmed.
func TestShardGoesBackToAPassedOverCopyThatItStillAwaits(t *testing.T) {
	t.Parallel()
	u := paidUnion(t, 4, soonAbsent)
	home := u.passOverSeat0(0)
	u.run(patience)
	u.expectStoppedFor(home, u.seats[:]...)
	u.seats[0] = home
	u.seatLastCopy()
}

// claimMore has a rogue that was left out answer every question by saying that it has writes which the shard lacks.
func (u *union) claimMore(rogue charter.ID) {
	u.observe(func(from, to charter.ID, f frame.Frame) {
		if ask, ok := f.(*frame.RosterAsk); ok && to == rogue {
			answer := &frame.RosterAnswer{Asker: ask.Asker, At: ask.At, Rosters: slices.Clone(ask.Rosters)}
			answer.Rosters[0].HasMore, answer.Rosters[0].Awaits = true, []charter.ID{rogue}
			u.answer(to, from, answer)
		}
	})
}

// leaveOutLiar has a waiver replace such a rogue, once seat 1 has started again.
func leaveOutLiar(t *testing.T, restart func(*union, replica.Seat, uint64)) *union {
	u := paidUnion(t, 5, noMoves)
	u.run(patience)
	u.claimMore(u.seats[0])
	u.switchOff(0)
	restart(u, 1, 2)
	u.reseatWithoutRogue()
	u.run(patience)
	return u
}

func TestRogueThatIsLeftOutStopsNoShardWhoseHoldersHaveLostNothing(t *testing.T) {
	t.Parallel()
	u := leaveOutLiar(t, (*union).restartProcess)
	u.expectValue(paid)
	u.confirm()
}

func TestRogueThatIsLeftOutBesideARebootStopsNoShard(t *testing.T) {
	knownbug.Open(t, "H184", "the shard has stopped for the rogue")
	t.Parallel()
	if u := leaveOutLiar(t, (*union).losePower); u.shard(1).stopped() {
		t.Fatal("the shard has stopped for the rogue")
	}
}

// The rogue has a fork, with later versions than the confirmed write and without that. A reboot makes the holders await it.
func TestHoldersGiveWayToNoCopyThatLacksAConfirmedWrite(t *testing.T) {
	t.Parallel()
	u, far := rogueUnion(t), rogueUnion(t)
	far.lendFollowers()
	for range 3 {
		far.put(theKey, "far")
	}
	fork, rogue, seats := u.partFrom(far, true), u.seats[0], u.seats
	u.start(u.outside(), storage.NewMemory(), 2)
	u.claimMore(rogue)
	u.losePower(1, 2)
	u.reseatWithoutRogue()
	u.run(patience)
	u.expectStoppedFor(rogue, seats[1], seats[2])

	u.intercept, u.seats = nil, seats
	u.amend(u.newest().Waiver(0, seats))
	u.start(rogue, fork, 9)
	u.offerOnlySkips()
	u.ignoreReminders(0)
	u.keep(promised/2, "the holders keep their logs", func() bool { return !u.shard(1).empty() && !u.shard(2).empty() })
	if walk := u.shard(1).peerOf(rogue).lastCopy; walk.at == walk.top {
		t.Fatal("the test needs a holder that has followed the rogue's versions")
	}
	u.switchOff(0)
	u.amend(u.naming(charter.EvictServer, rogue)...)
	u.reseatWithoutRogue()
	u.expectValue("confirmed")
}

// sureHolders counts the holders on whose word `charter publish` would pass an eviction. It takes two.
func (u *union) sureHolders() (count int) {
	for _, id := range u.newest().Seats(0) {
		if n := u.nodes[id]; n != nil && (u.rogues[id] || len(n.Status(0).Intact) > 0) {
			count++
		}
	}
	return count
}

func TestHoldersAreSureOfAllWritesOnlyIfNoOtherCopyCanHaveMore(t *testing.T) {
	t.Parallel()
	expect := func(u *union, when string, want int) {
		t.Helper()
		if got := u.sureHolders(); got != want {
			t.Errorf("%s, %d holders say that they have every confirmed write, and not %d", when, got, want)
		}
	}
	u, last := leaveOutLastCopy(t)
	expect(u, "while the last copy is awaited", 1)
	u.nodes[u.seats[2]] = last
	u.run(patience)
	expect(u, "once the shard has stopped for it", 1)
	u.seatLastCopy()
	u.run(patience)
	expect(u, "once it is seated", 3)

	u = paidUnion(t, 5, noMoves)
	u.switchOff(2)
	u.restartProcess(1, 2)
	u.run(patience)
	expect(u, "after a crash beside a dead holder", 2)
	u.losePower(1, 3)
	u.run(patience)
	expect(u, "after a reboot beside it", 1)
}

// The firms evict the server that they take for dead, although `charter publish` has refused that.
func TestEarlyEvictionOfTheLastHonestCopyLosesNoConfirmedWrite(t *testing.T) {
	knownbug.Open(t, "L127", "a confirmed read misses a confirmed write")
	t.Parallel()
	u, last := leaveOutLastCopy(t)
	u.amend(u.naming(charter.EvictServer, u.seats[2])...)
	u.nodes[u.seats[2]] = last
	u.run(patience)
	u.expectNoConfirmedMiss()
}

// Seat 1 goes back to an image of its disk while its machine stays up, and so still has its stamp.
func TestWaiverBesideADiskThatGoesBackWithItsStampLosesNoConfirmedWrite(t *testing.T) {
	t.Parallel()
	u := paidUnion(t, 5, noMoves)
	u.noteSyncedBatches()
	u.run(patience)
	images, last := [...]*storage.Memory{u.backup(0), u.backup(1)}, u.node(2)
	u.put(theKey, newer)
	u.confirm()
	u.switchOff(2)
	u.rogue(0)
	u.start(u.seats[0], images[0], 2)
	u.start(u.seats[1], images[1], 2)
	u.amend(u.newest().Waiver(0, [...]charter.ID{u.seats[0], u.seats[1], u.charter.Outside(0)[1]}))
	u.run(patience)
	u.expectNoConfirmedMiss()
	u.nodes[u.seats[2]] = last
	u.run(patience)
	u.expectStoppedFor(u.seats[2], u.seats[1])
	u.seatLastCopy()
}

func (u *union) noteSyncedBatches() { u.synced = map[charter.ID]uint64{} }

func TestCrashAtAnyPointOfABatchBeginsNoDoubt(t *testing.T) {
	t.Parallel()
	u := paidUnion(t, 4, noMoves)
	u.noteSyncedBatches()
	id := u.seats[1]
	for i, point := range []string{"before the sync", "before the note", "after the note"} {
		u.put(theKey, point)
		u.shard(1).logEvent(replica.Install, 0)
		noted := u.synced[id]
		batch, err := u.node(1).Seal()
		if u.must(err); point != "before the sync" {
			u.must(batch.Synced())
		}
		if point == "before the note" {
			u.synced[id] = noted
		}
		if u.restartProcess(1, uint64(2+i)); u.node(1).forgetting.fresh {
			t.Errorf("a crash %s begins a doubt", point)
		}
		u.run(patience)
	}
}

// denyDoubts has a rogue say that it is in no doubt, and hand over without anybody's word.
func (u *union) denyDoubts(rogue charter.ID) {
	u.observe(func(from, _ charter.ID, f frame.Frame) {
		if ping, ok := f.(*frame.Ping); ok && from == rogue {
			ping.Doubts = nil
		} else if answer, ok := f.(*frame.RosterAnswer); ok && from == rogue {
			for i := range answer.Rosters {
				r := &answer.Rosters[i]
				r.HasMore, r.Awaits, r.HandedOver = false, nil, uint64(u.newest().Version())
			}
		}
	})
}

// The rogue is left out beside a lost disk, and says falsely that it has more, so `status` names a waiver that seats it. Whichever
// holder that replaces, even the one whose disk had the last honest copy, the rogue's older copy must not be confirmed.
func TestWaiverThatSeatsAFalseClaimantLosesNoConfirmedWrite(t *testing.T) {
	t.Parallel()
	for name, replaced := range map[string]int{"the newcomer": 0, "the one that lost its disk": 1, "the last copy": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := paidUnion(t, 5, noMoves, briefGrace)
			rogue, old := u.rogue(0).signer.Member, u.backup(0)
			u.put(theKey, newer)
			u.confirm()
			u.claimMore(rogue)
			u.switchOff(0)
			u.start(u.seats[1], storage.NewMemory(), 2)
			u.lose(func(_, _ charter.ID, f frame.Frame) bool {
				return is[*frame.SnapshotPart](f) || carries(f, replica.Append)
			})
			u.reseatWithoutRogue()
			u.run(patience)
			u.expectStoppedFor(rogue, u.seats[1])
			if copies := u.copiesOf(newer); !slices.Equal(copies, u.seats[2:]) {
				t.Fatalf("the test needs one copy of the write, and %v have it", copies)
			}

			honest := u.seats
			u.intercept, u.seats[replaced] = nil, rogue
			away := u.nodes[honest[replaced]]
			delete(u.nodes, honest[replaced])
			u.denyDoubts(rogue)
			u.amend(u.newest().Waiver(0, u.seats))
			u.start(rogue, old, 9)
			u.run(patience)
			u.expectNoConfirmedMiss()
			u.nodes[honest[replaced]] = away
			u.run(u.charter.Limits().Grace)
			u.expectNoConfirmedMiss()

			u.seats, u.intercept = honest, nil
			u.amend(append(u.naming(charter.EvictServer, rogue), u.newest().Waiver(0, honest))...)
			u.expectValue(newer)
		})
	}
}

// The second run of journal/bug-l127: the evicted server is the rogue, and says just what the last honest copy's would.
func TestEvictedRogueThatClaimsTheLastCopyHoldsUpNothing(t *testing.T) {
	t.Parallel()
	u := paidUnion(t, 5, noMoves)
	rogue := u.seats[2]
	u.switchOff(2)
	u.start(u.seats[1], storage.NewMemory(), 2)
	u.amend(u.newest().Waiver(0, [...]charter.ID{u.seats[0], u.seats[1], u.charter.Outside(0)[1]}))
	u.run(patience)
	u.amend(u.naming(charter.EvictServer, rogue)...)
	u.claimMore(rogue)
	u.run(patience)
	u.expectValue(paid)
	u.await(promised, "a write is confirmed", u.writeUnconfirmed())
}

// Two disks are lost, and the firms take so long to sign that grace ends just before or after. The third holder has died by then.
func TestLostDisksAnswerForNoWriteAfterGrace(t *testing.T) {
	t.Parallel()
	for name, late := range map[string]time.Duration{"before the waiver": patience, "after it": -3 * patience} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := paidUnion(t, 5, noMoves, briefGrace)
			old, last := u.backup(0), u.node(2)
			u.put(theKey, newer)
			u.confirm()
			u.start(u.seats[0], old, 2)
			u.start(u.seats[1], storage.NewMemory(), 2)
			u.run(u.charter.Limits().Grace + late)
			u.switchOff(2)
			u.amend(u.newest().Waiver(0, [...]charter.ID{u.seats[0], u.seats[1], u.charter.Outside(0)[1]}))
			u.run(patience)
			u.expectNoConfirmedMiss()
			u.nodes[u.seats[2]] = last
			u.run(patience)
			u.expectStoppedFor(u.seats[2], u.seats[0], u.seats[1])
			u.seatLastCopy()
		})
	}
}
