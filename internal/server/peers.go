package server

import (
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/internal/witness"
)

// Liveness is per pair of servers, not per shard, so an idle shard logs nothing.
const (
	pingEvery = 200 * time.Millisecond
	// quietPingEvery is for a server with nothing else to wake up for.
	quietPingEvery = 400 * time.Millisecond
	deadAfter      = 1100 * time.Millisecond
)

// A peer is a server that shares a shard with this one.
type peer struct {
	n           *Node
	id          charter.ID
	incarnation chain.Incarnation
	heardAt     time.Duration
	pingAt      time.Duration
	upSince     time.Duration // 0 unless each hears the other

	complaints

	challenged bool // with a message that it left unanswered
	asks       []*frame.SnapshotAsk
	supplying  int
}

func (n *Node) peer(id charter.ID) *peer {
	p := n.byPeer[id]
	if p == nil {
		p = &peer{n: n, id: id}
		n.byPeer[id], n.peers = p, append(n.peers, p)
	}
	return p
}

func (p *peer) address() transport.Peer { return transport.Peer{Member: p.id} }
func (p *peer) shunned() bool           { return p.n.docket.State(p.id) == witness.Exposed }
func (p *peer) trusted() bool           { return p.n.docket.State(p.id) == witness.Trusted }
func (p *peer) usable() bool            { return p.upSince != 0 && !p.shunned() }

// steady reports whether the peer has been usable for so long.
func (p *peer) steady(now, d time.Duration) bool { return p.usable() && now-p.upSince >= d }

func (p *peer) heard(now time.Duration) bool { return p.heardAt != 0 && now-p.heardAt < deadAfter }

func (n *Node) ping(now time.Duration) {
	for _, p := range n.peers {
		// If this server was itself held up, its peers' pings are still in a queue.
		if gap := now - n.lastTick; gap > max(n.tickIn, TickEvery)+3*TickEvery && p.heard(n.lastTick) {
			p.heardAt = min(now, p.heardAt+gap)
		}
		if !p.heard(now) {
			p.upSince = 0
		}
		if now >= p.pingAt {
			p.pingAt = now + pingEvery - TickEvery/2
			n.send(p.address(), &frame.Ping{Incarnation: n.incarnation, Hears: p.heard(now), Behind: n.behind(now)})
		}
	}
}

func (n *Node) pinged(from charter.ID, ping *frame.Ping) {
	p, now := n.byPeer[from], n.Host.Now()
	if p == nil {
		return
	}
	if !p.heard(now) || p.incarnation != ping.Incarnation {
		p.upSince, p.pingAt, n.activeAt = 0, 0, now
	}
	p.heardAt, p.incarnation, p.behind = now, ping.Incarnation, ping.Behind
	if !ping.Hears {
		p.upSince = 0
	} else if p.upSince == 0 {
		p.upSince = now
		n.returned(p)
	}
}

// returned repeats what a peer may have missed while it was away.
func (n *Node) returned(p *peer) {
	n.docket.Retry(p.id)
	for _, s := range n.shards {
		for i := range s.fellows {
			if f := &s.fellows[i]; f.peer == p {
				f.shown, f.lagging = 0, lagging{}
				s.hailAt, s.hailWait = 0, 0
			}
		}
	}
}
