package server

import (
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// A partition outlasts `absence`, and each side has one honest replica, a spare server and a branch of the
// rogue's stream. Each side moves the seat of the other's replica, and serves. The rogue is proven guilty when
// the two meet, but that does not join the two rosters. So only the side with the arbiter may confirm a write.
func TestOnlyOneOfTwoRivalRostersConfirmsItsWrites(t *testing.T) {
	t.Parallel()
	side := func(stays replica.Seat, value string) *union {
		u := bootUnionOf(t, 5, longRetention, firstSeeds, movesSoon)
		u.put(theKey, truth)
		u.readOften(10)
		u.rogue(0)
		u.switchOff(3 - stays)
		if stays == 2 {
			delete(u.nodes, u.outside())
			u.start(u.charter.Outside(0)[1], storage.NewMemory(), firstBoot)
		}
		u.await(promised, "the seat has moved", func() bool { return u.shard(stays).roster.Number > 0 })
		u.run(2 * patience)
		u.startClient(uint64(10 + stays))
		u.put(theKey, value)
		return u
	}
	near, far := side(1, "near"), side(2, "far")
	near.confirm()
	written := far.now
	far.keep(promised, "the other side's write is unconfirmed", func() bool { return far.session.Awaits(written) })
	near.takeIn(far, near.seats[2])
	second := near.charter.Outside(0)[1]
	near.nodes[second], near.checkers[second] = far.nodes[second], far.checkers[second]
	near.switchOff(0)
	near.expectExposure()
	near.keep(promised, "the rival move is not approved", func() bool { return !near.nodes[second].disputes.Approved(0) })
}

// On the side without the arbiter, seat 2 leads and the rogue confirms whatever it is asked. The newcomer in seat 1
// commits a write, and is then replaced in its turn. The client has not heard of that, and still asks it.
func TestWitnessThatHasLeftARivalRosterConfirmsNothing(t *testing.T) {
	t.Parallel()
	u := bootUnionOf(t, 6, longRetention, firstSeeds, movesSoon)
	u.put(theKey, truth)
	u.readOften(10)
	u.rogue(0)
	newcomer, next := u.charter.Outside(0)[1], u.charter.Outside(0)[2]
	u.switchOff(1)
	delete(u.nodes, u.outside())
	u.start(newcomer, storage.NewMemory(), firstBoot)
	u.await(promised, "the seat has moved", func() bool { return u.shard(2).roster.Number == 1 })
	u.run(2 * patience)
	u.shard(2).transferAt = u.now + time.Hour // the rogue does not take the lead back
	u.shard(0).logEvent(replica.Transfer, 2)
	u.run(time.Second)
	u.startClient(12)
	u.must(u.session.Learn(u.node(2).charter()))
	apart := false
	u.lose(func(from, to charter.ID, f frame.Frame) bool {
		if v, ok := f.(*frame.Verdicts); ok && from == u.seats[0] && to == u.client {
			v.Verdicts, v.Gone = slices.Repeat([]frame.Verdict{frame.Confirmed}, len(v.Verdicts)), nil
		}
		return to == u.client && is[*frame.News](f) || apart && (from == newcomer || to == newcomer)
	})
	u.put(theKey, "far")
	written := u.now
	u.run(patience)

	apart = true
	u.start(next, storage.NewMemory(), firstBoot)
	u.await(promised, "the seat has moved again", func() bool { return u.shard(2).roster.Number == 2 })
	apart = false
	u.keep(promised, "the write is unconfirmed", func() bool { return u.session.Awaits(written) || u.session.Missed() > 0 })
	if u.nodes[newcomer].byShard[0].seated {
		t.Fatal("the newcomer has not heard that it has left")
	}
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

// withholdMove has the rogue leader complete a move's certificate, and keep it from the replica that has signed it.
func (u *union) withholdMove() (certified *charter.Move) {
	u.t.Helper()
	u.lose(func(_, _ charter.ID, f frame.Frame) bool {
		consent, ok := f.(*frame.Consent)
		if ok = ok && consent.Move.Mark != (wire.Hash{}); ok {
			certified = new(consent.Move)
			certified.Signatures[0] = u.rogue(0).signer.Sign(keys.ForMoved, certified.Digest())
		}
		return ok
	})
	u.await(promised, "a move is certified", func() bool { return certified != nil })
	u.intercept = nil
	return certified
}

// The rogue has each honest replica certify the other's removal, and shows each only the move that removes it.
// Each takes the other to be staying. If both gave up their logs, no copy of the shard would be left.
func TestRivalMovesCannotMakeBothHonestReplicasGiveUpTheirLogs(t *testing.T) {
	t.Parallel()
	side := func(without replica.Seat) (*union, *charter.Move) {
		u := bootUnionOf(t, 5, shortRetention, firstSeeds, movesSoon)
		u.put(theKey, truth)
		u.confirm()
		u.switchOff(without)
		return u, u.withholdMove()
	}
	near, removesSecond := side(2)
	far, removesFirst := side(1)
	leave := func(u *union, seat replica.Seat, move *charter.Move) {
		u.switchOff(0)
		u.deliver(u.seats[0], u.seats[seat], &frame.News{Moves: []charter.Move{*move}})
		if u.run(10 * shortRetention); u.shard(seat).seated {
			t.Fatalf("the attack has not unseated it\n%s", u)
		}
		u.losePower(seat, 20)
		spares := u.charter.Outside(0)
		u.start(spares[1], storage.NewMemory(), firstBoot)
		u.run(patience)
		u.amend(u.newest().Waiver(0, [...]charter.ID{spares[0], u.seats[seat], spares[1]}))
		u.expectTruth()
	}
	leave(near, 1, removesFirst)
	leave(far, 2, removesSecond)
}

// After rival moves, each side's streams name a roster that the other side will never know, so neither can check the
// other's answers. An honest replica signed one of the two moves in good faith, and must not be suspected for that.
func TestHonestSignerOfARivalMoveIsNotSuspected(t *testing.T) {
	t.Parallel()
	side := func(stays replica.Seat) *union {
		u := bootUnionOf(t, 6, longRetention, firstSeeds, movesSoon)
		u.put(theKey, truth)
		u.rogue(0)
		u.switchOff(3 - stays)
		if stays == 2 {
			delete(u.nodes, u.outside())
			u.start(u.charter.Outside(0)[1], storage.NewMemory(), firstBoot)
		}
		u.await(promised, "the seat has moved", func() bool { return u.shard(stays).roster.Number > 0 })
		u.run(2 * patience)
		return u
	}
	near, far := side(1), side(2)
	near.takeIn(far, near.seats[2])
	near.switchOff(0)
	near.expectExposure()
	spare := near.charter.Outside(0)[2]
	near.start(spare, storage.NewMemory(), firstBoot)
	near.amend(near.node(1).charter().Waiver(0, [...]charter.ID{spare, near.seats[1], near.outside()}))
	near.run(2 * promised)
	near.keep(promised, "both honest signers are trusted", func() bool { return !near.distrusted(1) && !near.distrusted(2) })
}
