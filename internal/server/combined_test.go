package server

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/internal/witness"
	"quayside.example/ledgerwatch/replica"
)

// Faults that come while the shard is still recovering from another: a refill, a move, an eviction or a waiver.

// halfRefilled restores three copies, of which seat 2's is old and gives way. The other two serve meanwhile.
// It returns one of their writes, once seat 2 has committed that but still has its fallback.
func halfRefilled(t *testing.T) (u *union, written *session.Result) {
	u = newUnion(t, longRetention)
	u.switchOffOutsider()
	old := u.backup(2)
	u.writeMuch()
	u.writeMuch()
	u.await(promised, "the first stride is dropped", func() bool {
		return u.shard(0).stride(replica.RootEvery) == nil && u.shard(1).stride(replica.RootEvery) == nil
	})
	u.restoreSeats(u.backup(0), u.backup(1), old)
	loseAll[*frame.Holding](u)
	u.await(promised, "seat 0 leads", func() bool { return u.view(0).Lead == 0 && u.view(0).CaughtUp })
	written = u.do(session.Op{Kind: replica.Put, Key: []byte(theKey), Value: []byte(newer)})
	u.run(patience)
	for i := range 2 * replica.MaxValues >> 20 { // more than one append can hold
		u.put(fmt.Sprint("large ", i), strings.Repeat("v", 1<<20))
	}
	u.intercept = func(_, to charter.ID, f frame.Frame) bool {
		return to == u.seats[2] && u.view(2).Last > written.Index && carries(f, replica.Append)
	}
	u.await(promised, "seat 2 has committed the write", func() bool { return u.view(2).Commit > written.Index })
	u.keep(patience, "it has its fallback", u.shard(2).replica.HasFallback)
	u.intercept = nil
	return u, written
}

// No rogue. A waiver would take seat 2 back to its fallback, so its copy of the write does not count yet.
func TestReplicaConfirmsNothingThatItsFallbackLacks(t *testing.T) {
	t.Parallel()
	t.Run("the other two lose their disks", func(t *testing.T) {
		t.Parallel()
		u, written := halfRefilled(t)
		u.start(u.seats[0], storage.NewMemory(), 7)
		u.start(u.seats[1], storage.NewMemory(), 8)
		u.run(patience)
		u.amend(u.newest().Waiver(0, u.seats))
		u.expectTruth()
		if _, confirmed := u.session.Confirmation(written); confirmed {
			t.Fatal("two lost disks have undone a confirmed write")
		}
	})
	t.Run("the refill ends", func(t *testing.T) {
		t.Parallel()
		u, _ := halfRefilled(t)
		u.confirm()
		u.expectValue(newer)
	})
}

// Seat 1 has restarted, and lacks a write that seat 2's backup has. Seat 0 is evicted, so it is not asked what it has.
func TestOldDiskBesideAnEvictedServerAsksForAWaiver(t *testing.T) {
	t.Parallel()
	u := paidUnion(t, 5, noMoves)
	u.cutOff(1)
	u.put(theKey, newer)
	u.put("after", "v")
	old, evicted := u.markedCopy(2), u.seats[0]
	u.switchOff(0)
	u.start(u.seats[2], old, 7)
	u.intercept = nil
	u.amend(u.naming(charter.EvictServer, evicted)...)
	if u.expectNoRead(); !u.needsWaiver(2) {
		t.Fatalf("the shard has stopped, and no status asks for a waiver\n%s", u)
	}
	u.seats[0] = u.newest().Outside(0)[0]
	u.amend(u.newest().Waiver(0, u.seats))
	u.expectValue(newer)
}

// loseDiskBesideAnEmptyLeaver has no rogue. Seat 2 has lost its disk, and its seat is being moved. Seat 1 then loses its disk too, before seat 2 is refilled.
func loseDiskBesideAnEmptyLeaver(t *testing.T) *union {
	u := paidUnion(t, 5, soonAbsent)
	loseAll[*frame.ApprovalAsk](u)
	u.amend(u.naming(charter.DrainServer, u.seats[2])...)
	u.await(promised, "the move is committed", u.shard(1).replica.Marked)
	u.start(u.seats[2], storage.NewMemory(), 7)
	u.await(promised, "seat 2 has joined", func() bool { return !u.view(2).Waiting })
	u.start(u.seats[1], storage.NewMemory(), 8)
	return u
}

func TestLossBesideAnEmptyLeaverNeedsNoWaiverWhileTheThirdLeads(t *testing.T) {
	t.Parallel()
	u := loseDiskBesideAnEmptyLeaver(t)
	u.keep(patience, "no status asks for a waiver while the leaver waits", func() bool { return !u.view(2).Lost || !u.needsWaiver(1) })
	u.intercept = nil
	u.expectValue(paid)
}

// Seat 0 steps down before its offer has reached the leaver, so nobody refills that.
func TestLossBesideAnEmptyLeaverAsksForAWaiver(t *testing.T) {
	t.Parallel()
	u := loseDiskBesideAnEmptyLeaver(t)
	u.lose(func(_, _ charter.ID, f frame.Frame) bool { return carries(f, replica.Offer) })
	u.run(patience)
	u.intercept = nil
	if u.expectNoRead(); !u.needsWaiver(1) {
		t.Fatalf("the shard has stopped, and no status asks for a waiver\n%s", u)
	}
	u.amend(u.newest().Waiver(0, u.seats))
	u.expectValue(paid)
}

// No rogue. Under a waiver seat 0 restarts, and its witnesses replay that stream but get no request to join.
// It then starts on a copy, which the waiver allows, and so goes on under a lower number.
func TestWritesAreConfirmedAfterAWaiverHasLetAStreamNumberGoBack(t *testing.T) {
	t.Parallel()
	u := paidUnion(t, 4, noMoves)
	u.await(promised, "seat 1 has committed all", func() bool { return u.view(1).Commit == u.view(0).Commit })
	old := u.markedCopy(0)
	u.lose(func(from, _ charter.ID, f frame.Frame) bool {
		return from == u.seats[0] && (carries(f, replica.JoinRequest) || carries(f, replica.JoinGrant))
	})
	u.amend(u.newest().Waiver(0, u.seats))
	u.run(patience)
	u.losePower(0, 7)
	u.run(patience)
	replayed := u.node(1).witness.Replica(u.seats[0], 0).Stream()
	u.intercept = nil
	u.start(u.seats[0], old, 8)
	if u.put(theKey, newer); u.stream(0).Number >= replayed.Number {
		t.Fatalf("no stream number has gone back, so the test shows nothing\n%s", u)
	}
	u.confirm()
}

// longSideBranch has the rogue lead while a write of newer is confirmed. It returns a disk on which the rogue has
// logged a longer tail in that term instead. Only the outside witness has seen that, and has released it.
func (u *union) longSideBranch() (disk storage.Disk, shown uint64) {
	w, outside := u.mirror(), u.outside()
	u.face(w, outside)
	u.lose(func(from, to charter.ID, _ frame.Frame) bool {
		return from == outside && to != u.seats[0] || to == outside && from != u.seats[0]
	})
	u.put(theKey, newer)
	u.confirm()
	s := w.shard()
	for range 20 { // each adds an entry
		s.logEvent(replica.Checkpoint, 0)
	}
	shown = u.certifyInNewStream(s)
	u.switchOff(0)
	u.intercept = nil
	return w.Disk, shown
}

// No honest disk is lost. The rogue stays away until the firms sign a waiver, which lets it start from any disk.
func TestRoguesUncommittedTailWinsNoElectionUnderAWaiver(t *testing.T) {
	t.Parallel()
	for name, oneLeft := range map[string]bool{"both honest replicas have the write": false, "one has lost its disk after all": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := newUnion(t, shortRetention)
			disk, shown := u.longSideBranch()
			if u.switchOffOutsider(); oneLeft {
				u.start(u.seats[2], storage.NewMemory(), 8)
			}
			u.amend(u.newest().Waiver(0, u.seats))
			u.startFrom(disk, shown)
			if u.view(0).Last <= u.view(1).Last {
				t.Fatalf("the rogue's log is no longer, so the test shows nothing\n%s", u)
			}
			u.run(promised)
			u.expectValue(newer)
		})
	}
}

// laterTermOnTheLostBranch has the rogue take the leaver of forkAroundAMove to a later term than the true branch has.
func laterTermOnTheLostBranch(t *testing.T) (near, far *union) {
	near, far = forkAroundAMove(t)
	for was := near.view(1).Term; far.view(2).Term <= was; far.run(time.Second) {
		far.reelect(far.shard(0))
		far.await(patience, "the leaver follows", func() bool { return far.view(2).CaughtUp })
	}
	return near, far
}

// The successor has led a still later term, but committed nothing in it, so that is in no floor.
// The leaver could be elected by the vote of the empty third.
func TestLeaversLostBranchIsComparedWithWhatIsCommitted(t *testing.T) {
	t.Parallel()
	near, far := laterTermOnTheLostBranch(t)
	leaver, spare := far.seats[2], near.charter.Outside(0)[1]
	near.seats[2] = near.outside()
	near.lose(func(from, _ charter.ID, f frame.Frame) bool {
		return from == near.seats[2] && carries(f, replica.Append)
	})
	near.shard(0).logEvent(replica.Transfer, 2)
	near.await(patience, "the successor leads", func() bool { return near.view(2).Lead == 2 })
	for near.view(2).Term <= far.view(2).Term {
		near.reelect(near.shard(2))
	}
	near.switchOff(0)
	near.switchOff(1)
	near.intercept = nil
	near.takeIn(far, leaver)
	near.start(spare, storage.NewMemory(), firstBoot)
	near.seats[0], near.seats[1] = leaver, spare
	near.amend(near.newest().Waiver(0, near.seats))
	near.expectValue("newer")
}

// As in TestLeaversLostBranchWinsNoElectionAfterAWaiver, but the leaver stays away, and it is the rogue that brings
// their branch. A rogue does not give way of its own accord.
func TestRoguesLostBranchWinsNoElectionAfterAWaiver(t *testing.T) {
	t.Parallel()
	near, far := laterTermOnTheLostBranch(t)
	shown := far.certifyInNewStream(far.shard(0))
	near.switchOff(0)
	near.seats[2] = near.outside()
	near.amend(near.newest().Waiver(0, near.seats))
	near.lose(func(from, _ charter.ID, f frame.Frame) bool {
		return from == near.seats[0] && is[*frame.HoldingAsk](f)
	})
	near.startFrom(far.backup(0), shown)
	near.heedAll(0)
	near.campaignEagerly()
	near.expectNoRead()
	if near.node(1).witness.Replica(near.seats[0], 0).Term() != far.view(0).Term {
		t.Fatalf("the rogue's branch is not replayed, so the test shows nothing\n%s", near)
	}
	near.switchOff(0)
	near.everyMoment, near.seats[0] = nil, near.charter.Outside(0)[1]
	near.start(near.seats[0], storage.NewMemory(), firstBoot)
	near.amend(near.newest().Waiver(0, near.seats))
	near.expectValue("newer")
}

// certifyInNewStream returns a certified checkpoint from which a rogue can show its log, with no signature that another branch has too.
func (u *union) certifyInNewStream(s *shard) (checkpoint uint64) {
	s.openIntact()
	s.logEvent(replica.Checkpoint, 0)
	checkpoint = s.newestCheckpoint()
	u.await(5*promised, "the side branch is certified", func() bool { return s.isCertified(checkpoint) })
	u.run(time.Second)
	return checkpoint
}

// startFrom starts the rogue in seat 0 on a disk, and has it drop all before a checkpoint.
func (u *union) startFrom(disk storage.Disk, checkpoint uint64) {
	u.start(u.seats[0], disk, 9)
	log := u.shard(0).log
	log.DropSegments(slices.IndexFunc(log.Checkpoints, func(c storage.Checkpoint) bool { return c.Position == checkpoint }))
}

// The rogue commits a side branch with seat 2, in a later term, and the only evidence of that is lost with seat 2's disk.
// Seat 2 is refilled, and a write is confirmed. Any later waiver lets the rogue bring its branch back.
func TestBranchThatALostDiskHelpedToCommitWinsNoElectionUnderAWaiver(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	w, helper := u.mirror(), u.seats[2]
	u.confirm()
	u.face(w, helper)
	u.lose(func(from, to charter.ID, _ frame.Frame) bool {
		return from == helper && to != u.seats[0] || to == helper && from != u.seats[0]
	})
	for range 5 {
		u.reelect(w.shard())
		u.run(time.Second)
	}
	shown := u.certifyInNewStream(w.shard())
	u.twins, u.intercept = nil, nil
	u.loseDisk(2, storage.NewMemory(), 8)
	u.put(theKey, newer)
	u.confirm()

	u.switchOff(0)
	u.amend(u.newest().Waiver(0, u.seats))
	u.startFrom(w.Disk, shown)
	u.run(promised)
	u.expectNoRead()
	u.switchOff(0)
	u.reseatWithoutRogue()
	u.expectValue(newer)
}

// heedAll has a rogue act on every verified message, and ask until it has joined.
func (u *union) heedAll(seat replica.Seat) {
	n := u.rogue(seat)
	n.witness.Deliver = func(id charter.Shard, m *witness.Message) {
		s := n.byShard[id]
		m.Input.Verified = true
		s.stepWith(m.Input, arrival{beside: s.log.Beside(m.Seal, m.Index), seal: m.Seal, index: m.Index}, m.Values)
	}
	u.every(time.Second, func() {
		for _, other := range seat.Others() {
			if u.view(seat).Waiting {
				u.shard(seat).logEvent(replica.Rejoin, other)
			}
		}
	})
}
