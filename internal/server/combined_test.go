package server

import (
	"fmt"
	"strings"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/storage"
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

// No rogue. Seat 2 has lost its disk, and its seat is being moved, so nobody refills it. Seat 1 then loses its disk too.
func TestLossBesideAnEmptyLeaverAsksForAWaiver(t *testing.T) {
	t.Parallel()
	u := paidUnion(t, 5, soonAbsent)
	loseAll[*frame.ApprovalAsk](u)
	u.amend(u.naming(charter.DrainServer, u.seats[2])...)
	u.await(promised, "the move is committed", u.shard(1).replica.Marked)
	u.start(u.seats[2], storage.NewMemory(), 7)
	u.await(promised, "seat 2 has joined", func() bool { return !u.view(2).Waiting })
	u.start(u.seats[1], storage.NewMemory(), 8)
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
func (u *union) longSideBranch() storage.Disk {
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
	s.openIntact() // so that it need show no signature that the residents could compare
	s.logEvent(replica.Checkpoint, 0)
	u.await(5*promised, "the side branch is released", func() bool { return s.isCertified(s.newestCheckpoint()) })
	s.log.DropSegments(len(s.log.Checkpoints) - 1)
	u.step()
	u.switchOff(0)
	u.intercept = nil
	return w.Disk
}

// No honest disk is lost. The rogue stays away until the firms sign a waiver, which lets it start from any disk.
func TestRoguesUncommittedTailWinsNoElectionUnderAWaiver(t *testing.T) {
	t.Parallel()
	for name, oneLeft := range map[string]bool{"both honest replicas have the write": false, "one has lost its disk after all": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := newUnion(t, shortRetention)
			disk := u.longSideBranch()
			if u.switchOffOutsider(); oneLeft {
				u.start(u.seats[2], storage.NewMemory(), 8)
			}
			u.amend(u.newest().Waiver(0, u.seats))
			u.start(u.seats[0], disk, 9)
			if u.view(0).Last <= u.view(1).Last {
				t.Fatalf("the rogue's log is no longer, so the test shows nothing\n%s", u)
			}
			u.run(promised)
			u.expectValue(newer)
		})
	}
}
