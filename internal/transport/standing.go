package transport

import (
	"errors"
	"time"

	"quayside.example/ledgerwatch/charter"
)

// A key that is revoked or evicted may be in a thief's hands, so it takes nothing of its firm's accounts. What it has
// taken is given back: a frame that it never finishes, or replies that it barely reads, would be held for ever.

// standingsEvery is how often a transport looks for members that have been put out.
const standingsEvery = 250 * time.Millisecond

var errPutOut = errors.New("the member has been revoked or evicted")

func (t *Transport) putOut(id charter.ID) bool { return t.cfg.PutOut != nil && t.cfg.PutOut(id) }

func (t *Transport) watchStandings() {
	ticker := time.NewTicker(standingsEvery)
	defer ticker.Stop()
	var seen *charter.Charter
	for {
		select {
		case <-t.ctx.Done():
			return
		case <-ticker.C:
			if c := t.charter(); c != seen {
				seen = c
				t.reclaimFromPutOut()
			}
		}
	}
}

// reclaimFromPutOut ends the connections that such members made while they were in, and charges what waits for them elsewhere.
func (t *Transport) reclaimFromPutOut() {
	t.inbound.mu.Lock()
	for id, from := range t.inbound.callers {
		if t.putOut(id) {
			from.endStanding()
		}
	}
	t.inbound.mu.Unlock()
	for _, found := range t.links.Range {
		if l := found.(*link); t.putOut(l.to.ID) {
			l.queue.chargeTo(&t.accountsOf(l.to).sending)
		}
	}
}
