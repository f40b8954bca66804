package policy

import "time"

// A server that comes back, from a silence or as another process, may have lost what was sent to it. So waits for it begin again.
// But it can come back as often as it likes, and nothing that a peer can repeat may restart a wait for it (journal/waits-for-a-peer.md).

// lastTwo has the times at which something has last happened, or 0.
type lastTwo struct{ last, before time.Duration }

func (l *lastTwo) note(now time.Duration) { l.last, l.before = now, l.last }

// WaitsFrom returns from when a wait counts that began at some time. That is the peer's return, if it has come back just once since.
func (p *Peer) WaitsFrom(since time.Duration) time.Duration {
	if p.met.before > since {
		return since
	}
	return max(since, p.met.last)
}

// KeepsRestarting reports whether its pings have named two new processes within the time that a closing may take.
//
// Attack: it consents as one process after another, so that each successor is out of date before two members have signed it.
func (p *Peer) KeepsRestarting(now time.Duration) bool {
	return p.restarted.before != 0 && now-p.restarted.before < timeoutsToClose*p.peers.pingTimeout()
}
