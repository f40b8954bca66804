package member

import (
	"slices"

	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/reference"
)

// A client that hears nothing sends its write again, also through both followers. To order each copy of a large one would make
// a slow shard slower. So a copy of a write that an entry under way has decided gets that entry's answer.

// largeValue is the size from which a value costs more to order again than to look for.
const largeValue = 8 << 10

// A rider is a further caller of one of an entry's requests.
type rider struct {
	request int
	caller  transport.Peer
}

// everyCaller yields each caller that waits for the entry, after the index of its request.
func (p *pending) everyCaller(yield func(int, transport.Peer) bool) {
	for i, caller := range p.callers {
		if !yield(i, caller) {
			return
		}
	}
	for _, r := range p.riders {
		if !yield(r.request, r.caller) {
			return
		}
	}
}

// copyIn returns where an entry has the large put that a call is of, or -1.
func copyIn(e *reference.Entry, c *call) int {
	if len(c.Value) < largeValue || c.Request.Op != reference.Put {
		return -1
	}
	for i := range e.Requests {
		if q := &e.Requests[i]; q.Nonce == c.Request.Nonce && len(e.Values[i]) == len(c.Value) && q.Digest() == c.Request.Digest() {
			return i
		}
	}
	return -1
}

// join has a call wait for an entry that has decided it, and reports whether there is one.
func (l *leader) join(c call) bool {
	for _, p := range l.pending {
		i := copyIn(p.entry, &c)
		if i < 0 || !p.outcome.Results[i].Status.Decides() {
			continue
		}
		if r := (rider{i, c.from}); p.callers[i] != c.from && !slices.Contains(p.riders, r) {
			p.riders = append(p.riders, r)
		}
		delete(l.lobby.byName, waiterName{p.outcome.Results[i].Request, c.from})
		return true
	}
	return false
}
