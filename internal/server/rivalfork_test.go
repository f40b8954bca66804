package server

import (
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// sideOfPartition returns one side of a partition that outlasts `absence`. It has the rogue in seat 0, the honest
// replica that stays, and a spare server, which is the arbiter only on the side of seat 1.
func sideOfPartition(t *testing.T, stays replica.Seat) *union {
	u := bootUnionOf(t, 6, longRetention, firstSeeds, movesSoon)
	u.put(theKey, truth)
	u.readOften(10)
	u.rogue(0)
	u.switchOff(3 - stays)
	if stays == 2 {
		delete(u.nodes, u.outside())
		u.start(u.charter.Outside(0)[1], storage.NewMemory(), firstBoot)
	}
	return u
}

func (u *union) awaitMove(at replica.Seat) {
	u.t.Helper()
	u.await(promised, "the seat has moved", func() bool { return u.shard(at).roster.Number > 0 })
	u.run(2 * patience)
}

// Each side certifies the removal of the other's replica, and serves. Only the side with the arbiter may move the seat,
// and confirm its writes. When the two meet, the rogue is proven guilty and all go by one roster.
func TestOnlyOneOfTwoRivalMovesTakesEffect(t *testing.T) {
	t.Parallel()
	near, far := sideOfPartition(t, 1), sideOfPartition(t, 2)
	near.awaitMove(1)
	near.startClient(11)
	near.put(theKey, "near")
	near.confirm()

	rival := far.withholdMove()
	far.startClient(12)
	far.put(theKey, "far")
	written := far.now
	far.keep(promised, "no seat has moved on the other side, and its write is unconfirmed", func() bool {
		return far.shard(2).roster.Number == 0 && far.session.Awaits(written)
	})

	near.takeIn(far, near.seats[2])
	near.nodes[rival.To], near.checkers[rival.To] = far.nodes[rival.To], far.checkers[rival.To]
	near.switchOff(0)
	for id := range near.nodes {
		near.askApproval(id, rival)
	}
	near.expectExposure()
	near.await(promised, "all go by one charter", func() bool {
		digest := near.node(1).charter().Digest()
		return near.node(2).charter().Digest() == digest && near.nodes[rival.To].charter().Digest() == digest
	})
	near.expectValue("near")
}

// A move that waits for its arbiter costs no write, and the leaver can end the wait.
func TestLeaverApprovesAMoveWhileTheArbiterIsAway(t *testing.T) {
	t.Parallel()
	u, successor := leaverReturns(t, true)
	u.await(promised, "the leaver has approved the move", func() bool {
		moves := u.node(2).charter().Moves(0)
		return len(moves) > 0 && moves[0].Approver == u.seats[1] && moves[0].To == successor
	})
	u.expectTruth()
}

// One that has been rebooted may be on an old disk, and may have signed a rival.
func TestLeaverThatHasLostItsStampApprovesNothingUntilTheArbiterIsBack(t *testing.T) {
	t.Parallel()
	u, _ := leaverReturns(t, false)
	u.keep(promised, "no seat has moved", func() bool { return u.shard(2).roster.Number == 0 })
	u.expectTruth()
	u.expectAwaitedArbiters(2, u.outside())
	u.start(u.outside(), storage.NewMemory(), 2)
	u.awaitMove(2)
	u.expectTruth()
}

// leaverReturns has seat 1 come back once its move is certified, while the arbiter is away.
func leaverReturns(t *testing.T, keepsStamp bool) (*union, charter.ID) {
	u := bootUnionOf(t, 5, longRetention, firstSeeds, movesSoon)
	u.put(theKey, truth)
	disk, stamp, successor := u.backup(1), u.stamps[u.seats[1]], u.charter.Outside(0)[1]
	if u.switchOff(1); keepsStamp {
		u.stamps[u.seats[1]] = stamp
	}
	delete(u.nodes, u.outside())
	u.start(successor, storage.NewMemory(), firstBoot)
	u.await(promised, "the move is certified", func() bool { return u.shard(2).replica.Marked() })
	u.keep(promised, "no seat has moved", func() bool { return u.shard(2).roster.Number == 0 })
	u.expectTruth()
	u.start(u.seats[1], disk, 2)
	return u, successor
}

// The firms evict an arbiter that is cut off, and that has approved a move. The next must not approve a rival at once.
func TestNewArbiterApprovesNothingUntilTheOldOneMustHaveBeenHeard(t *testing.T) {
	t.Parallel()
	u := bootUnionOf(t, 5, shortRetention, firstSeeds, movesSoon)
	u.put(theKey, truth)
	old, next := u.outside(), u.charter.Outside(0)[1]
	u.switchOff(1)
	delete(u.nodes, old)
	u.start(next, storage.NewMemory(), firstBoot)
	u.amend(charter.Change{Kind: charter.EvictServer, Name: u.charter.Member(old).Name})
	grace := u.charter.Limits().Grace
	u.keep(grace-time.Second, "no seat has moved", func() bool { return u.shard(2).roster.Number == 0 })
	u.await(patience, "the seat has moved", func() bool { return u.shard(2).roster.Seats[1] == next })
	u.start(next, u.nodes[next].Disk.(*storage.Memory).Crash(), 2)
	if u.nodes[next].settled.version != 1 {
		t.Error("it would wait again after every restart")
	}
}

func TestArbiterThatIsDrainedHandsOverAtOnce(t *testing.T) {
	t.Parallel()
	u := bootUnionOf(t, 5, longRetention, firstSeeds, movesSoon)
	old, next := u.outside(), u.charter.Outside(0)[1]
	u.start(next, storage.NewMemory(), firstBoot)
	u.run(2 * time.Second) // in which it hears the holders
	u.switchOff(1)
	u.amend(charter.Change{Kind: charter.DrainServer, Name: u.charter.Member(old).Name})
	u.awaitMove(2)
	if approver := u.node(2).charter().Moves(0)[0].Approver; approver != next {
		t.Errorf("member %d has approved the move", approver)
	}
}

// An arbiter that is proven guilty shows that the stayers are honest. Nothing less lets the successor approve.
func TestSuccessorApprovesOnlyInPlaceOfAnExposedArbiter(t *testing.T) {
	t.Parallel()
	u := bootUnionOf(t, 5, longRetention, firstSeeds, movesSoon)
	u.put(theKey, truth)
	arbiter, successor := u.outside(), u.charter.Outside(0)[1]
	// Only a server that has held a shard can be proven guilty.
	there := chartertest.Moved(u.newest(), 0, 1, arbiter)
	u.start(successor, storage.NewMemory(), 2) // the arbiter of that roster, which must hand over after the waiver
	u.must(u.session.Learn(there))
	u.amend(there.Waiver(0, u.seats))
	u.run(patience)
	u.expectTruth()
	signer, roster := u.nodes[arbiter].signer, u.shard(2).roster
	u.rogues[arbiter] = true
	u.switchOff(1)
	delete(u.nodes, arbiter)
	u.start(successor, storage.NewMemory(), firstBoot)
	move := u.withholdMove()
	u.askApproval(successor, move)
	u.keep(promised, "no seat has moved", func() bool { return u.nodes[successor].charter().Roster(0) == roster })

	stream := chain.Stream{Server: arbiter, Shard: 0, Number: 1}
	trail := func(digest byte) evidence.Trail {
		return evidence.TrailOf(signer.Authenticate(stream, 1, wire.Hash{}, wire.Hash{digest}))
	}
	u.node(0).disputes.Accuse(&evidence.Fork{A: trail(1), B: trail(2)})
	u.await(2*promised, "the successor has the seat", func() bool { return u.node(2).charter().Seats(0)[1] == successor })
}

// Seat 2 has been replaced while it was cut off, and confirms a write on the rogue's other branch. Then the firms
// evict seat 1, which is honest and has never had that write. Only a proof of guilt lets a client do without a witness.
func TestEvictionOfAWitnessConfirmsNoWrite(t *testing.T) {
	t.Parallel()
	side := func(without replica.Seat) *union {
		u := bootUnionOf(t, 5, longRetention, firstSeeds, movesSoon)
		u.put(theKey, truth)
		u.readOften(10)
		u.rogue(0)
		u.switchOff(without)
		return u
	}
	near, far := side(2), side(1)
	delete(far.nodes, far.outside())
	near.replaceSeat2()
	near.startClient(11)
	near.put(theKey, "near")
	near.confirm()

	far.put(theKey, "far")
	written := far.now
	far.run(patience)
	eviction := charter.Change{Kind: charter.EvictServer, Name: far.charter.Member(far.seats[1]).Name}
	far.must(far.session.Learn(chartertest.Amended(far.charter, eviction)))
	far.keep(promised, "the other side's write is unconfirmed", func() bool { return far.session.Awaits(written) })
}

// withholdMove has the rogue leader collect both stayers' signatures on a move, and show them to nobody yet.
func (u *union) withholdMove() (certified *charter.Move) {
	u.t.Helper()
	u.rogue(0)
	u.lose(func(_, _ charter.ID, f frame.Frame) bool {
		ask, ok := f.(*frame.ApprovalAsk)
		if ok {
			certified = new(ask.Move)
		}
		return ok
	})
	u.await(promised, "a move is certified", func() bool { return certified != nil })
	u.intercept = nil
	return certified
}

// The rogue has each honest replica certify the other's removal, and shows each only the move that removes it. If
// both left, no copy of the shard would remain. It also asks the arbiter for both, before and after a loss of power.
func TestRivalMovesCannotMakeBothHonestReplicasGiveUpTheirLogs(t *testing.T) {
	t.Parallel()
	near, far := sideOfPartition(t, 1), sideOfPartition(t, 2)
	removesSecond, removesFirst := near.withholdMove(), far.withholdMove()
	near.switchOff(0)
	near.takeIn(far, near.seats[2])
	rogue, arbiter := near.seats[0], near.outside()
	near.lose(func(_, to charter.ID, f frame.Frame) bool { return is[*frame.News](f) && to != near.client })
	for seat, move := range map[replica.Seat]*charter.Move{1: removesFirst, 2: removesSecond} {
		near.deliver(rogue, near.seats[seat], &frame.News{Moves: []charter.Move{*move}})
		near.askApproval(near.seats[seat], move)
	}
	near.keep(promised, "both have their seats", func() bool { return near.shard(1).seated && near.shard(2).seated })

	near.askApproval(arbiter, removesSecond)
	near.step()
	near.start(arbiter, near.nodes[arbiter].Disk.(*storage.Memory).Crash(), 2)
	near.askApproval(arbiter, removesFirst)
	near.intercept = nil
	near.await(promised, "the first has gone through", func() bool { return near.shard(1).roster == removesSecond.Next() && !near.shard(2).seated })
	near.keep(promised, "seat 1 has its log", func() bool { return near.shard(1).seated && near.view(1).Last > 0 })
	near.losePower(1, 20)
	spares := near.charter.Outside(0)
	near.start(spares[1], storage.NewMemory(), firstBoot)
	delete(near.nodes, arbiter)
	near.amend(near.node(1).charter().Waiver(0, [...]charter.ID{spares[1], near.seats[1], near.seats[2]}))
	near.expectTruth()
}

// A second rogue firm that has the arbiter can approve rival moves. Each side's streams then name a roster that the other
// side will never know, so neither can check the other's answers. An honest replica signed one of the two moves in good
// faith, and must not be suspected for that.
func TestHonestSignerOfARivalMoveIsNotSuspected(t *testing.T) {
	t.Parallel()
	near, far := sideOfPartition(t, 1), sideOfPartition(t, 2)
	near.awaitMove(1)
	rival, arbiter := far.withholdMove(), near.nodes[near.outside()].signer
	rival.Approver, rival.Approval = arbiter.Member, arbiter.Sign(keys.ForMoved, rival.Signed())
	far.deliver(far.seats[0], far.seats[2], &frame.News{Moves: []charter.Move{*rival}})
	far.awaitMove(2)

	near.takeIn(far, near.seats[2])
	near.switchOff(0)
	near.expectExposure()
	spare := near.charter.Outside(0)[2]
	near.start(spare, storage.NewMemory(), firstBoot)
	near.amend(near.node(1).charter().Waiver(0, [...]charter.ID{spare, near.seats[1], near.outside()}))
	near.run(2 * promised)
	near.keep(promised, "both honest signers are trusted", func() bool { return !near.distrusted(1) && !near.distrusted(2) })
}
