package server

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/replica"
)

// onlyThrough loses all frames but those from and to some members.
func (u *union) onlyThrough(members ...charter.ID) {
	u.lose(func(from, to charter.ID, _ frame.Frame) bool {
		return !slices.Contains(members, from) && !slices.Contains(members, to)
	})
}

// relayNoLog has a rogue pass on no other server's segment, which would show the signatures of its other branch.
func (u *union) relayNoLog(rogue charter.ID) {
	u.lose(func(from, _ charter.ID, f frame.Frame) bool {
		return from == rogue && segmentIn(f) != nil && segmentIn(f).Accused() != rogue
	})
}

func (u *union) isolate(id charter.ID) {
	u.lose(func(from, to charter.ID, _ frame.Frame) bool { return from == id || to == id })
}

// The rogue has seat 1 certify the removal of seat 2, and keeps that move to itself. It then starts blank, is refilled
// from seat 2's branch, and offers that to seat 1 as a snapshot. If seat 1 installed it, it would forget what it had
// certified, and approve its own removal. The arbiter approves the first move, and both honest replicas leave.
func TestSnapshotCannotMakeAReplicaForgetTheMoveThatItCertified(t *testing.T) {
	t.Parallel()
	near, far := sideOfPartition(t, 1), sideOfPartition(t, 2)
	rogue, arbiter, spare := near.seats[0], near.outside(), near.charter.Outside(0)[1]
	delete(far.nodes, spare)
	removesSecond := near.withholdMove()
	near.switchOff(0)
	far.writeMuch()
	far.shard(2).logEvent(replica.Checkpoint, 0)
	far.switchOff(0)
	near.takeIn(far, near.seats[2])
	near.onlyThrough(rogue)
	near.relayNoLog(rogue)
	near.isolate(arbiter)
	near.start(rogue, storage.NewMemory(), 5)
	near.installUnchecked(0)
	near.await(promised, "seat 1 is offered the other branch", func() bool { return near.view(1).Offer != nil })
	near.run(patience)
	near.node(0).forgetting = forgetting{} // a rogue does not wait for the arbiter

	var removesFirst *charter.Move
	near.intercept = func(_, _ charter.ID, f frame.Frame) bool {
		ask, ok := f.(*frame.ApprovalAsk)
		if ok {
			removesFirst = new(ask.Move)
		}
		return ok
	}
	near.onlyThrough(rogue, spare)
	near.relayNoLog(rogue)
	near.isolate(arbiter)
	near.cutOff(1)
	near.start(spare, storage.NewMemory(), firstBoot)
	near.await(promised, "the rival is certified", func() bool { return removesFirst != nil })

	near.switchOff(0)
	near.intercept = func(from, to charter.ID, _ frame.Frame) bool { return from != arbiter || to != near.seats[2] }
	near.askApproval(near.seats[1], removesFirst)
	near.askApproval(arbiter, removesSecond)
	near.run(patience)
	near.intercept = nil
	if near.run(promised); !near.shard(1).seated && !near.shard(2).seated {
		t.Fatalf("both honest replicas have given up their logs, for rival moves\n%s", near)
	}
	near.expectTruth()
}

// The arbiter approves a move while it reaches only the rogue, and is evicted. It is back long before `grace` is over.
// The next arbiter must have heard of that move by then, or it would approve a rival.
func TestMoveThatAnEvictedArbiterApprovedBecomesKnown(t *testing.T) {
	t.Parallel()
	u := bootUnionOf(t, 6, shortRetention, firstSeeds, movesSoon)
	u.put(theKey, truth)
	old, next := u.outside(), u.charter.Outside(0)[1]
	u.switchOff(2)
	move, cut := u.withholdMove(), u.nodes[old]
	u.switchOff(0)
	u.isolate(old)
	u.askApproval(old, move)
	u.run(patience)
	u.start(next, storage.NewMemory(), firstBoot)
	delete(u.nodes, old)
	u.amend(charter.Change{Kind: charter.EvictServer, Name: u.charter.Member(old).Name})
	u.nodes[old], u.intercept = cut, nil
	u.await(u.charter.Limits().Grace/2, "the next arbiter knows the move", func() bool { return len(u.nodes[next].charter().Moves(0)) > 0 })
}

// A leaver must know what it has certified from the moment that it starts.
func TestLeaverThatRestartsApprovesNoRival(t *testing.T) {
	t.Parallel()
	near, far := sideOfPartition(t, 1), sideOfPartition(t, 2)
	near.withholdMove()
	rival := far.withholdMove()
	near.switchOff(0)
	ask := func() { near.askApproval(near.seats[1], rival) }
	near.every(moment, ask)
	for seed := range uint64(3) {
		near.losePower(1, 2+seed)
		ask()
		near.keep(time.Second, "it has approved nothing", func() bool { return near.node(1).charter().Roster(0).Number == 0 })
	}
}

// As in TestCommitAfterASnapshotConfirmsNoEarlierReply, but the one that replied, or its witness, loses power on the way.
func TestRestartsAroundASnapshotConfirmNoUndoneWrite(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		side := func(leader replica.Seat) *union {
			u := bootUnion(t, longRetention, firstSeeds)
			u.put(theKey, truth)
			u.readOften(10)
			u.rogue(0)
			u.switchOff(3 - leader)
			u.lose(func(from, _ charter.ID, f frame.Frame) bool { return from == u.seats[0] && is[*frame.Ping](f) })
			u.shard(0).logEvent(replica.Transfer, leader)
			u.await(patience, "the honest replica leads", func() bool { return u.view(leader).Lead == leader })
			return u
		}
		near, far, r := side(2), side(1), rand.New(rand.NewPCG(seed, 0))
		near.writeMuch()
		near.shard(2).logEvent(replica.Checkpoint, 0)
		receipt := far.do(session.Op{Kind: replica.Put, Key: []byte(theKey), Value: []byte("far")}).Signed()
		near.takeIn(far, near.seats[1])
		near.switchOff(0)
		near.expectExposure()
		for i := range uint64(1 + r.IntN(5)) {
			if r.IntN(2) == 0 {
				for end := near.now + patience; near.now < end && near.shard(1).replica.Installed() == 0; {
					near.step()
				}
			}
			near.run(time.Duration(r.IntN(1<<r.IntN(9))) * moment)
			seat := replica.Seat(1 + r.IntN(2))
			if r.IntN(3) == 0 {
				near.shard(seat).logEvent(replica.Checkpoint, 0)
			}
			near.losePower(seat, 30+i)
		}
		near.expectTruth()
		near.readOften(10)
		near.confirm()
		near.session.Hold(receipt)
		near.keep(promised, fmt.Sprint("the undone write is not confirmed, with seed ", seed), func() bool { return near.session.Awaits(near.now) || near.session.Missed() > 0 })
	}
}
