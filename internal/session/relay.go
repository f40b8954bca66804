package session

import (
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/internal/frame"
)

// A leader can ignore a client by a correct run, and no proof comes of that. So a call that is
// getting nowhere also goes to the followers. They pass it on, bring back the receipt, and replace a
// leader that gives none.
const (
	relayAfter = 1500 * time.Millisecond // with no receipt from the shard; twice that in any case
	relayEvery = time.Second             // for each shard
	// A receipt that a follower brings lets so many more calls go the same way without waiting, until the
	// leader itself brings one. Otherwise a leader that answers only its followers would hold this client to one call a second.
	relaysPerReceipt = 16
)

// relay sends a call that is about to be tried again to all of its shard's replicas, if it has waited long enough.
func (s *Session) relay(c *call, now time.Duration) {
	h, waited := c.shard, now-c.startedAt
	stalled := waited >= 2*relayAfter || waited >= relayAfter && now-h.servedAt >= relayAfter
	due := stalled && now >= h.relayAt || h.relayCredit > 0
	if !due || !c.sent || s.goneBack(h) || !chain.Accountable {
		return
	}
	h.relayAt, h.relayCredit = now+relayEvery, max(0, h.relayCredit-1)
	for _, id := range h.seats {
		if !s.shunned(id) {
			s.send(id, &frame.Relay{Call: frame.Call{Request: c.request, Value: c.value, Shard: h.id}})
		}
	}
}

// relayed takes in a receipt that a follower has brought back. Any server can bring
// any firm's old receipts, so one that ends no call is not kept.
func (s *Session) relayed(from *server, p *frame.Parcel) {
	before := s.underWay
	s.hearAcceptedOnly(from.id, p)
	if h := s.shards[p.Seal.Points[0].Shard]; h != nil && s.underWay < before {
		h.relayCredit = relaysPerReceipt
	}
}
