package server

import (
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/dispute"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/replica"
)

// Seat 0 forks while seat 2 is cut off, and has that seat moved. Then seat 1, the only witness of the other branch, is evicted.

// forkBeforeASuccessor returns both sides, once the successor has started beyond all that the leaver has verified.
func forkBeforeASuccessor(t *testing.T, retention time.Duration, lost func(frame.Frame) bool) (near, far *union) {
	t.Parallel()
	side := func(without replica.Seat) *union {
		u := bootUnionOf(t, 5, retention, firstSeeds, movesSoon)
		u.put(theKey, truth)
		u.confirm()
		u.rogue(0)
		u.switchOff(without)
		// The rogue challenges nobody, which would show its signature to the other side.
		u.lose(func(from, _ charter.ID, f frame.Frame) bool {
			return from == u.seats[0] && challengeIn(f) != nil || lost(f)
		})
		return u
	}
	near, far = side(2), side(1)
	delete(far.nodes, far.outside())
	readStale(near, far)
	near.startClient(11) // or its receipts would have the successor replay that far back
	for range 3 {
		near.pad(1000)
		near.shard(0).logEvent(replica.Checkpoint, 0)
	}
	near.replaceSeat2()
	near.run(2 * time.Second)
	return near, far
}

func nothing(frame.Frame) bool { return false }

func (u *union) evictSeat1() {
	u.amend(charter.Change{Kind: charter.EvictServer, Name: u.charter.Member(u.seats[1]).Name})
}

// expectProofOnceTheLeaverIsBack heals the partition. The rogue has fallen silent.
func expectProofOnceTheLeaverIsBack(near, far *union) {
	near.t.Helper()
	near.switchOff(0)
	far.switchOff(0)
	near.takeIn(far, far.seats[2])
	near.await(promised, "the fork is proven", func() bool { return near.nodes[near.outside()].disputes.State(near.seats[0]) == dispute.Exposed })
}

func TestSuccessorProvesAForkFromBeforeItCame(t *testing.T) {
	t.Parallel()
	for name, meanwhile := range map[string]func(*union){
		"at once": func(*union) {},
		"after it has lost power": func(u *union) {
			u.start(u.outside(), u.nodes[u.outside()].Disk.(*storage.Memory).Crash(), 5)
		},
		"after retention": func(u *union) { u.run(shortRetention + 10*time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			near, far := forkBeforeASuccessor(t, shortRetention, nothing)
			near.evictSeat1()
			near.switchOff(1)
			meanwhile(near)
			expectProofOnceTheLeaverIsBack(near, far)
		})
	}
}

// The successor has inherited nothing, and the leaver's branch is the shorter, so only the leaver's report can show the fork.
func TestEvictedWitnessThatStillRunsIsComparedWith(t *testing.T) {
	near, far := forkBeforeASuccessor(t, longRetention, is[*frame.Trail])
	near.evictSeat1()
	far.must(far.node(2).disputes.Learn(&frame.News{Amendments: near.newest().Amendments(0)}))
	near.lose(func(from, to charter.ID, f frame.Frame) bool {
		return from == near.seats[1] && to == far.seats[2] && !is[*frame.Verdicts](f)
	})
	expectProofOnceTheLeaverIsBack(near, far)
}

func (n *Node) inherits() (found bool) {
	_ = storage.Each(n.Disk, storage.RowInherited, func(_, _ []byte) error { found = true; return nil })
	return found
}

func TestInheritanceIsDroppedOnceItIsComparedOrAfterGrace(t *testing.T) {
	t.Parallel()
	for name, returns := range map[string]bool{"the leaver returns": true, "it does not": false} {
		t.Run(name, func(t *testing.T) {
			u, spare := movingUnion(t)
			leaver, disk, limit := u.seats[2], u.backup(2), u.charter.Limits().Grace+patience
			u.switchOff(2)
			u.expectSeat(2, spare)
			u.await(patience, "the successor has inherited", u.nodes[spare].inherits)
			if u.keep(shortRetention, "it keeps that", u.nodes[spare].inherits); returns {
				u.start(leaver, disk, 2)
				limit = shortRetention
			}
			u.await(limit, "it has dropped that", func() bool { return !u.nodes[spare].inherits() })
			u.expectTruth()
		})
	}
}

// Seat 1 answers every request with the same genuine trail, or with one of another server's.
func TestTrailsThatLeadNowhereEndTheAsking(t *testing.T) {
	t.Parallel()
	for name, of := range map[string]replica.Seat{"the same": 0, "another server's": 1} {
		t.Run(name, func(t *testing.T) {
			u, spare := movingUnion(t)
			part, awaited, asks := evidence.TrailOf(u.head(of)), u.seats, 0
			u.lose(func(from, to charter.ID, f frame.Frame) bool {
				ask, ok := f.(*frame.TrailAsk)
				if ok = ok && from == spare && to == u.seats[1]; ok {
					asks++
					u.answer(to, from, &frame.Trail{Ask: *ask, Awaited: awaited[:], Part: part})
				}
				return ok
			})
			u.switchOff(2)
			u.expectSeat(2, spare)
			if u.run(patience); asks == 0 || asks > 6 {
				t.Fatalf("the successor has asked %d times", asks)
			}
			u.expectHealth()
		})
	}
}
