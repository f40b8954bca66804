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
)

// relay sends a call that is about to be tried again to all of its shard's replicas, if it has waited long enough.
func (s *Session) relay(c *call, now time.Duration) {
	h, waited := c.shard, now-c.startedAt
	stalled := waited >= 2*relayAfter || waited >= relayAfter && now-h.servedAt >= relayAfter
	if !stalled || !c.sent || now < h.relayAt || !chain.Accountable {
		return
	}
	h.relayAt = now + relayEvery
	for _, id := range h.seats {
		if !s.shunned(id) {
			s.send(id, &frame.Relay{Call: frame.Call{Request: c.request, Value: c.value, Shard: h.id}})
		}
	}
}
