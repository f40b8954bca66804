package server

import (
	"testing"

	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/replica"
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
