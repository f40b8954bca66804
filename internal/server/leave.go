package server

import (
	"time"

	"quayside.example/ledgerwatch/replica"
)

// departure is the progress of a graceful stop.
type departure struct {
	leavingSince, ledAt, farewellAt time.Duration
	sealed                          bool // the farewells are in a batch
}

func (d *departure) leaving() bool { return d.leavingSince != 0 }

// Leave has the server hand over its leaderships, take no more, and say farewell. Call it every
// tick from then on, until it reports that the server may stop.
func (n *Node) Leave() (left bool) {
	now := n.Host.Now()
	if !n.leaving() {
		n.departure = departure{leavingSince: now, ledAt: now}
		for _, p := range n.peers {
			p.pingAt = 0
		}
	}
	if n.farewellAt != 0 {
		return n.sealed || now-n.farewellAt >= maxLeave
	}
	for _, s := range n.shards {
		if v := s.replica.View(); s.seated && v.Lead == s.seat && s.passLead(&v, now) {
			n.ledAt = now
		}
	}
	if now-n.ledAt >= lingerFor || now-n.leavingSince >= maxLeave {
		n.farewellAt, n.afterCommit = now, append(n.afterCommit, func() { n.sealed = true })
		for _, s := range n.shards {
			s.sayFarewell()
		}
		if n.NoteStop != nil {
			n.NoteStop(n.incarnation)
		}
	}
	return false
}

// sayFarewell names the peer that is likeliest to be there when this server returns.
func (s *shard) sayFarewell() {
	var best *peerReplica
	for i := range s.peers {
		peer := &s.peers[i]
		theirs := s.n.witness.Replica(peer.server.id, s.id)
		joinedAndStays := !peer.server.leaving && theirs != nil && !theirs.View().Waiting
		better := best == nil || joinedAndStays && (best.server.leaving || peer.server.upSince < best.server.upSince)
		if peer.server.usable() && better {
			best = peer
		}
	}
	if best != nil && !s.replica.View().Waiting {
		s.closeSegment() // the next start replays the open one, and so do both witnesses
		s.logEvent(replica.Farewell, best.seat)
		s.mark(&s.peers[0])
		s.mark(&s.peers[1])
	}
}

// passLead gives up leadership, and reports whether there is anyone to take it.
func (s *shard) passLead(v *replica.View, now time.Duration) bool {
	var heir *peerReplica
	for i := range s.peers {
		peer := &s.peers[i]
		if s.mayLead(peer, v) && (heir == nil || s.betterHeir(peer, heir, v, now)) {
			heir = peer
		}
	}
	if heir != nil && now >= s.passLeadAt {
		s.passLeadAt = now + passLeadEvery
		s.logEvent(replica.Transfer, heir.seat)
	}
	return heir != nil
}

// betterHeir compares two followers that may lead. Of two that are about level, one whose own seat is due might only pass the lead back.
func (s *shard) betterHeir(peer, than *peerReplica, v *replica.View, now time.Duration) bool {
	a, b := v.Peers[peer.seat].Match, v.Peers[than.seat].Match
	if level := max(a, b)-min(a, b) <= replica.MaxRequests; !level {
		return a > b
	}
	return s.urgency(int(peer.seat), now) == settled && s.urgency(int(than.seat), now) != settled
}

// mayLead reports whether a follower is fit to be handed leadership.
func (s *shard) mayLead(peer *peerReplica, v *replica.View) bool {
	return peer.server.dependable() && !peer.server.leaving && !s.yields(peer.seat) &&
		v.Peers[peer.seat].Match > 0 && !s.ignores(peer, s.n.Host.Now())
}
