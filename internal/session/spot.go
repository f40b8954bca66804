package session

import (
	"slices"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/dispute"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/replica"
)

// spot now and then hands an accepted reply's authenticator to an outside witness.
// Replicas that all collude can keep everything from that witness but this.
func (s *Session) spot(p *frame.Parcel, i int) {
	item := &p.Items[i]
	s.toSpot -= len(item.Entry) + int(item.Reply.Request.Size)
	for _, value := range item.Values {
		s.toSpot -= len(value)
	}
	if s.toSpot > 0 || !chain.Accountable {
		return
	}
	s.drawSpot()
	if outside := s.charter().Outside(p.Seal.Points[i].Shard); len(outside) > 0 {
		s.send(outside[s.Host.Random()%uint64(len(outside))], &frame.Tip{Why: frame.ToSpot, Authenticator: p.Seal.Authenticator(i)})
	}
}

// drawSpot leaves the next tip to chance, as servers can count bytes too.
func (s *Session) drawSpot() { s.toSpot = int(s.Host.Random() % (2 * dispute.SpotEvery)) }

// tipStandIn shows one of a queue's results to a server that can audit it in place of the queue's
// shunned witness. While the other witness is silent too, nobody else would compare it, and no seat can
// move to bring a successor. The stand-in can prove a lie, but confirms nothing.
func (s *Session) tipStandIn(q *queue) {
	c, now, stream := s.charter(), s.Host.Now(), q.sighted.stream
	if now-max(q.oldest, q.tipped) < 2*c.Limits().Patience {
		return
	}
	q.tipped = now
	standIns := slices.DeleteFunc(c.StandIns(stream.Shard, q.witness.id), func(id charter.ID) bool {
		return s.shunned(id) || c.Member(id).Firm == c.Member(stream.Server).Firm
	})
	results := slices.DeleteFunc(slices.Clone(q.held), func(h *heldReceipt) bool {
		reply, err := replica.ParseReply(h.entry)
		return err != nil || !reply.Status.Succeeded()
	})
	if len(standIns) == 0 || len(results) == 0 {
		return
	}
	h := results[s.Host.Random()%uint64(len(results))]
	s.send(standIns[s.Host.Random()%uint64(len(standIns))], &frame.Tip{Why: frame.ToSpot, Authenticator: h.parcel.seal.Authenticator(h.point)})
}
