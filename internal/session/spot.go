package session

import (
	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/internal/dispute"
	"quayside.example/ledgerwatch/internal/frame"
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
