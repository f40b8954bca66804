package councillor

import (
	"time"

	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
)

// grants says which of a councillor's grants may still run, so that a long lease is waited for only while one can be left.
type grants struct {
	oldest  int // see [frame.Lease]
	version int // which it has had since then
	since   time.Duration
}

// onLeaseAsk needs no decision, and so is answered with no quorum too. The table's version is synced, and never goes back.
// So once a councillor has shown a `recover` to anyone, no answer of its renews the lease of a server that lacks that.
func (n *Node) onLeaseAsk(from transport.Peer, f *frame.LeaseAsk) {
	g, now := &n.grants, n.host.Now()
	if g.version == g.oldest || now-g.since > n.inForce.Charter().At(g.version).LeasesLast(g.oldest) {
		*g = grants{oldest: g.version, version: n.table.version, since: now}
	}
	if n.canAfford(from) {
		n.answer(from, &frame.Lease{Ask: *f, Charter: n.table.version, Oldest: g.oldest})
	}
}
