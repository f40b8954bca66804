package session

import (
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// A witness shows that a result was true at its index. For one that changed nothing, that index must also have been recent.
// It was if the honest one of its two signers still had its seat, since every holder has every confirmed write.
//
// Attack: an honest replica is cut off, and its seat moves. It goes on answering with a rogue, from records that are ever older.
//
// Defence: a move names its leaver's last signature that the stayers had seen, the cut. No result is confirmed that
// the leaver took up beyond that, unless a later one bears it out (sequels.go). To apply this, a client must know every move that its witness knows.

// A signer is one of the two that signed a result, and a place in its log that it reached after the request was made.
type signer struct {
	server charter.ID
	place  charter.Place
}

// signers are the leader and the follower of a result, or zero once nothing more need be shown.
type signers [2]signer

// signersOf returns those of a result with two signatures.
//
// A leader logs its reply after the follower's last sight of it, perhaps beyond the cut. The message that the
// follower answers is within the cut. But a follower could put another acknowledgement beside a reply that it brings.
func signersOf(bringer charter.ID, p *frame.Parcel, i int) signers {
	item, point := &p.Items[i], &p.Seal.Points[i]
	if item.Reply.Changed() {
		return signers{}
	}
	led, followed := charter.Place{Stream: p.Seal.Stream(i).Number, Position: point.Position}, &item.Ack.Authenticator
	if bringer == p.Seal.Server {
		ack, _ := replica.ParseMessage(item.Ack.Entry) // decoding has checked it
		led.Position = min(led.Position, ack.Answers)
	}
	return signers{{p.Seal.Server, led}, {followed.Stream.Server, followed.Place()}}
}

func (g *signers) append(b []byte) []byte {
	for _, x := range g {
		b = x.place.Append(wire.AppendUint(b, x.server))
	}
	return b
}

func (g *signers) read(r *wire.Reader) {
	for i := range g {
		g[i].server = charter.ID(r.Uint32())
		g[i].place.Read(r)
	}
}

func (g *signers) mayHaveLeft(c *charter.Charter, shard charter.Shard, through uint64) bool {
	return slices.ContainsFunc(g[:], func(x signer) bool { return c.MayHaveLeft(shard, x.server, x.place, through) })
}

// areBeside reports whether a roster consists of the two and a witness.
func (g *signers) areBeside(witness charter.ID, roster charter.Roster) bool {
	seats, three := roster.Seats, [...]charter.ID{g[0].server, g[1].server, witness}
	slices.Sort(seats[:])
	slices.Sort(three[:])
	return seats == three
}

// confirmedUnder takes a witness's confirmation of a receipt, given under the roster of that number.
// It returns how far the comparison has come.
func (s *Session) confirmedUnder(q *queue, h *heldReceipt, number uint64, samePast bool) comparisonState {
	c, shard := s.charter(), q.sighted.stream.Shard
	switch roster, known := c.Numbered(shard, number); {
	case h.signers == signers{}:
	case !known || !samePast:
		s.inquire(q.witness)
		return found
	case h.signers.areBeside(q.witness.id, roster) && !h.signers.mayHaveLeft(c, shard, number):
		// The third replica had seen neither leave. If it lies, then both are honest, and one would have known.
		h.signers = signers{}
	case h.signers.mayHaveLeft(c, shard, c.Roster(shard).Number) && !s.borneOut(h):
		return found
	}
	return compared
}

// awaitLastWord keeps a result from being given up as stale until its third replica has been asked once more. After a waiver that one
// still confirms under the old roster what it could have before. But a verdict names one roster, so no later result may share the sighting.
func (s *Session) awaitLastWord(q *queue, h *heldReceipt) {
	c, shard := s.charter(), q.sighted.stream.Shard
	then, known := c.Numbered(shard, h.cameUnder())
	waived := known && then.Waiver() != c.Roster(shard).Waiver()
	h.by[q.which].lastWord = waived && h.signers.areBeside(q.witness.id, then) && !q.later.draining
}

// mayBeStale reports whether a result's key has changed, and no witness has shown or may yet show that it was recent.
func (h *heldReceipt) mayBeStale() bool {
	return h.stale && h.signers != signers{} && !h.by[0].lastWord && !h.by[1].lastWord
}

func (s *Session) giveUpStale(q *queue) {
	s.mournLost(q, s.miss(q, func(h *heldReceipt) bool { return h.stale && h.isUnreplayed() }))
	missed := s.miss(q, (*heldReceipt).mayBeStale)
	s.mourn(q, missed, "results may be stale, as their keys have changed and a server that signed them may already have lost its seat; read those keys again")
}
