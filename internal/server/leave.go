package server

import (
	"time"

	"quayside.example/ledgerwatch/replica"
)

const (
	passLeadEvery = 400 * time.Millisecond
	// lingerFor is time for the clients of the last shard to be told where it went.
	lingerFor = 200 * time.Millisecond
	maxLeave  = 3 * time.Second
)

// departure is the progress of a graceful stop.
type departure struct{ leavingSince, ledAt, farewellAt time.Duration }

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
		return !n.wrote || now-n.farewellAt >= maxLeave // once that is in a batch
	}
	for _, s := range n.shards {
		if v := s.replica.View(); s.seated && v.Lead == s.seat && s.passLead(&v, now) {
			n.ledAt = now
		}
	}
	if now-n.ledAt >= lingerFor || now-n.leavingSince >= maxLeave {
		n.farewellAt, n.overdue = now, true
		for _, s := range n.shards {
			s.sayFarewell()
		}
	}
	return false
}

// sayFarewell names the peer that is likeliest to be there when this server returns.
func (s *shard) sayFarewell() {
	var best *fellow
	for i := range s.fellows {
		f := &s.fellows[i]
		theirs := s.n.witness.Replica(f.peer.id, s.id)
		if f.peer.usable() && (best == nil || !f.peer.leaving && theirs != nil && !theirs.View().Waiting && (best.peer.leaving || f.peer.upSince < best.peer.upSince)) {
			best = f
		}
	}
	if best != nil && !s.replica.View().Waiting {
		s.prompt(replica.Farewell, best.seat)
		s.mark(&s.fellows[0])
		s.mark(&s.fellows[1])
	}
}

// passLead gives up leadership, and reports whether there is anyone to take it.
func (s *shard) passLead(v *replica.View, now time.Duration) bool {
	var heir *fellow
	for i := range s.fellows {
		f := &s.fellows[i]
		match := v.Peers[f.seat].Match
		if s.mayLead(f, v) && (heir == nil || match > v.Peers[heir.seat].Match+replica.MaxRequests) {
			heir = f
		}
	}
	if heir != nil && now >= s.passLeadAt {
		s.passLeadAt = now + passLeadEvery
		s.prompt(replica.Transfer, heir.seat)
	}
	return heir != nil
}

// mayLead reports whether a follower is fit to be handed leadership.
func (s *shard) mayLead(f *fellow, v *replica.View) bool {
	return f.peer.usable() && f.peer.trusted() && !f.peer.leaving && !s.yields(f.seat) &&
		v.Peers[f.seat].Match > 0 && !s.ignores(f, s.n.Host.Now())
}
