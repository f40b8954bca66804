package server

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/dispute"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
)

// Liveness is per pair of servers, not per shard, so an idle shard logs nothing.

// A peerServer is a server that shares a shard with this one.
type peerServer struct {
	n               *Node
	id              charter.ID
	incarnation     chain.Incarnation
	former          chain.Incarnation // the one before, whose process may still run
	heardAt         time.Duration
	pingAt          time.Duration
	upSince         time.Duration // 0 unless each hears the other
	leaving         bool          // it is about to stop
	since, neededAt time.Duration // when it first shared a shard in this incarnation, and last did

	recovering, full bool              // by its own word
	doubts           []charter.Shard   // likewise
	doubtsOf         chain.Incarnation // that last named its doubts

	complaints
	pulse pulse

	challenged bool // with a message that it left unanswered
	asks       []*frame.SnapshotAsk
	supplying  int
}

func (n *Node) peer(id charter.ID) *peerServer {
	p := n.byPeer[id]
	if p == nil {
		p = &peerServer{n: n, id: id, since: n.Host.Now()}
		n.byPeer[id], n.peers = p, append(n.peers, p)
		if err := p.loadDoubts(); err != nil {
			n.fail(err)
		}
	}
	p.neededAt = n.Host.Now()
	return p
}

// forgetPeers stops pinging the servers that have not shared a shard for a while.
func (n *Node) forgetPeers(now time.Duration) {
	for _, s := range n.shards {
		if s.seated {
			s.peers[0].server.neededAt, s.peers[1].server.neededAt = now, now
		}
	}
	n.peers = slices.DeleteFunc(n.peers, func(p *peerServer) bool {
		gone := now-p.neededAt > forgetAfter
		if gone {
			p.upSince = 0
			delete(n.byPeer, p.id)
		}
		return gone
	})
}

func (n *Node) reaches(id charter.ID) bool { return n.byPeer[id] != nil && n.byPeer[id].usable() }
func (n *Node) isFull(id charter.ID) bool  { return n.reaches(id) && n.byPeer[id].full }
func (n *Node) trusts(id charter.ID) bool  { return n.disputes.State(id) == dispute.Trusted }

// absent reports whether the peer has been unheard for so long that its seats should move.
func (p *peerServer) absent(now time.Duration) bool {
	return now-max(p.heardAt, p.since) > p.n.charter().Limits().Absence
}

func (p *peerServer) address() transport.Peer { return transport.Peer{Member: p.id} }
func (p *peerServer) shunned() bool           { return p.n.disputes.Shunned(p.id) }
func (p *peerServer) exposed() bool           { return p.n.disputes.State(p.id) == dispute.Exposed }
func (p *peerServer) trusted() bool           { return p.n.trusts(p.id) }
func (p *peerServer) usable() bool            { return p.upSince != 0 && !p.shunned() }

func (p *peerServer) dependable() bool { return p.usable() && p.trusted() }

// unsteady reports whether the peer's feed is likely to reach its other witness late, or not at all.
func (p *peerServer) unsteady(now time.Duration) bool {
	return p.upSince == 0 || now-p.upSince < steadyFor || p.recovering || p.behind
}

// fitToLead reports whether the peer has been back for long enough to be handed its shards. One that is
// still catching up on others would serve these slowly, or not at all until its witness has caught up too.
func (p *peerServer) fitToLead(now time.Duration) bool {
	return p.usable() && now-p.upSince >= steadyFor && !p.recovering
}

// returning reports whether the peer's own absence explains why its replicas are behind. A leader could keep it
// catching up for ever, so its word counts only for a while.
func (p *peerServer) returning(now time.Duration) bool {
	return !p.usable() || !p.fitToLead(now) && now-p.upSince < returningFor
}

func (p *peerServer) heard(now time.Duration) bool {
	return p.heardAt != 0 && now-p.heardAt < deadAfter
}

// A pulse is how regular a peer's pings have been. A machine that fails closes no connection, so its shards wait
// for as long as its silence takes to notice. A peer that is at work pings often, and is missed soon. But the less
// regular it has been, the longer it is given, so that a shortage of processors brings no elections on top.
type pulse struct {
	active   bool          // its last ping said so
	worstGap time.Duration // between two pings, fading with time
}

func (p *pulse) note(gap time.Duration, active bool) {
	if p.active {
		p.worstGap = max(min(gap, deadAfter), p.worstGap-gap/gapFades)
	}
	p.active = active
}

// silent reports whether a peer has missed so many pings that it should lead no longer. It may still be heard.
func (p *peerServer) silent(now time.Duration) bool {
	return !p.heard(now) || p.pulse.active && now-p.heardAt > max(silentAfter, 3*p.pulse.worstGap)
}

// timeRecovery times this server's witness while it catches up, and reports whether some shard waits for that or for a snapshot.
// One rogue could keep a witness from it for ever, and so the server from leading, so it counts only for a while.
func (n *Node) timeRecovery(now time.Duration) (recovering bool) {
	fetching := slices.ContainsFunc(n.shards, func(s *shard) bool { return s.snapshot.fetch != nil })
	catchingUp := n.witness.CatchingUp()
	if fetching || !catchingUp {
		n.unstuckAt = now
	}
	return fetching || catchingUp && now-n.unstuckAt < returningFor
}

// wasPaused reports whether the present tick comes far too late.
func (n *Node) wasPaused(now time.Duration) bool {
	return now-n.lastTick > max(n.tickIn, TickEvery)+3*TickEvery
}

// ranSinceLastTick returns the time since the last tick, unless this server was held up.
func (n *Node) ranSinceLastTick(now time.Duration) time.Duration {
	if n.wasPaused(now) {
		return 0
	}
	return now - n.lastTick
}

func (n *Node) ping(now time.Duration) {
	every, active, recovering := pingEvery, now-n.activeAt < activeFor, n.timeRecovery(now)
	if active {
		every = activePingEvery
	}
	for _, p := range n.peers {
		// If this server was itself held up, its peers' pings are still in a queue.
		if n.wasPaused(now) && p.heard(n.lastTick) {
			p.heardAt = min(now, p.heardAt+now-n.lastTick)
		}
		if !p.heard(now) {
			p.upSince = 0
		}
		if now >= p.pingAt {
			p.pingAt = now + every - TickEvery/2
			n.send(p.address(), &frame.Ping{
				Incarnation: n.incarnation, Hears: p.heard(now), Behind: n.behind(now) && !recovering, Leaving: n.leaving(),
				Active: active, Recovering: recovering, Full: n.witness.Full(), Charter: n.charter().Digest(), Doubts: n.doubts(p.id),
			})
		}
	}
}

// pinged notes that a peer is alive. It counts as usable only once it says that it hears
// this server too.
func (n *Node) pinged(from charter.ID, ping *frame.Ping) {
	p, now := n.byPeer[from], n.Host.Now()
	if ping.Refused() {
		if p != nil && p.upSince != 0 { // its process has ended, so there is no need to wait for silence
			p.upSince, p.heardAt, n.activeAt = 0, now-deadAfter, now
		}
		return
	}
	if n.disputes.Notice(transport.Peer{Member: from}, ping.Charter); p == nil {
		return
	}
	if !p.heard(now) || p.incarnation != ping.Incarnation {
		p.upSince, p.pingAt, n.activeAt = 0, 0, now
	}
	if p.incarnation != ping.Incarnation {
		if ping.Incarnation == p.former {
			for _, s := range n.shards {
				n.witness.HearProcess(from, s.id, ping.Incarnation)
			}
		}
		p.former = p.incarnation
	}
	if ping.Leaving && !p.leaving {
		n.expectRestart(p)
	}
	p.noteDoubts(ping)
	p.pulse.note(now-p.heardAt, ping.Active)
	p.heardAt, p.incarnation, p.behind, p.leaving, p.recovering = now, ping.Incarnation, ping.Behind, ping.Leaving, ping.Recovering
	if p.full = ping.Full; !ping.Hears {
		p.upSince = 0
	} else if p.upSince == 0 {
		p.upSince = now
		n.returned(p)
	}
}

// returned repeats what a peer may have missed while it was away.
func (n *Node) returned(p *peerServer) {
	n.disputes.Retry(p.id)
	for _, s := range n.shards {
		if peer := s.peerOf(p.id); peer != nil && peer.server == p {
			peer.shown, peer.markAt, peer.lagging = 0, n.Host.Now(), lagging{} // the mark tells its witness how far behind it is
			s.rejoinAt, s.rejoinWait = n.Host.Now(), 0
		}
	}
}
