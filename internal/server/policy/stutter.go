package policy

import (
	"slices"
	"time"
)

// A server stutters if it keeps falling behind while most others do not. Each time that it does is a stall, however long:
// a ping that comes late, or its own word that a sync was slow or that its process has stood still. Stalls add up, and drain away with time.
// So one or two cost nothing, and a third soon after costs the server its seats. All this is seen as well while it has none, so it stays out until it is well.
//
// Attack: a rogue lies about its own stalls. Defence: it is then replaced, or is judged by its pings and its lag. It takes two firms to excuse anybody else.

// stalls is what a server knows of one peer's.
type stalls struct {
	late     time.Duration // the most by which a recent ping was late, which includes this server's own pauses
	admitted time.Duration // the longest recent stall by its own word
	sum      time.Duration // [stallCounts] for each, less the time since
	quietTo  time.Duration // until then its word is taken to be of a stall that has been counted
}

func (s *stalls) fade(passed time.Duration) {
	s.late, s.admitted, s.sum = faded(s.late, passed, lateLasts), faded(s.admitted, passed, lateLasts), max(s.sum-passed, 0)
}

func (s *stalls) count(now time.Duration) {
	s.sum, s.quietTo = min(s.sum+stallCounts, mostStalls), now+admitsWithin
}

// pingWasLate counts no stall while this server is held up too, as every ping then seems late.
func (p *Peer) pingWasLate(now, by time.Duration) {
	if !p.peers.HasPaused() && p.peers.Waited(p.heard, now) > 0 && p.standsOut(by, func(q *Peer) time.Duration { return max(q.stalls.late, q.stalls.admitted) }) {
		p.stalls.count(now)
	}
	p.stalls.late = max(p.stalls.late, min(by, leastTimeout))
}

// Admits notes its word that a sync has taken so long, or that it has stood still for so long since its last round of pings.
func (p *Peer) Admits(now, stall time.Duration) {
	if now >= p.stalls.quietTo && p.standsOut(stall, func(q *Peer) time.Duration { return q.stalls.admitted }) {
		p.stalls.count(now)
	}
	p.stalls.admitted = max(p.stalls.admitted, min(stall, leastTimeout))
}

// ChangeTook notes for how long a shard was stopped until the council had certified its next epoch.
//
// Attack: a rogue drags changes out, so that its stalls are borne. Defence: one counts for at most longestChange, and its lag still adds up.
func (ps *Peers) ChangeTook(pause time.Duration) {
	ps.change += (min(pause, longestChange) - ps.change) / changesAveraged
}

// standsOut reports whether a delay is long: far longer than is common, and not far shorter than the change of epoch that would end it.
// Changes grow slower as they grow many, so the second test keeps them from feeding each other. Less does for a server that stutters already,
// since the work of replacing it makes others late too.
func (p *Peer) standsOut(delay time.Duration, of func(*Peer) time.Duration) bool {
	if delay <= leastLate {
		return false
	}
	usual := max(timesLate*p.peers.common(of), p.peers.change/stallsInChange)
	return delay > usual || p.Stutters() && delay > usual/2
}

// common returns what over a third of the servers have reached, among them those of two firms. So a few slow machines do not pass for an overload.
func (ps *Peers) common(of func(*Peer) time.Duration) time.Duration {
	all := make([]time.Duration, 0, 32)
	for _, p := range ps.all {
		if d := of(p); d > 0 {
			all = append(all, d)
		}
	}
	if len(all) <= len(ps.all)/3 {
		return 0
	}
	slices.Sort(all)
	return min(all[len(all)-1-len(ps.all)/3], ps.ofTwoFirms(of))
}

// Stutters reports whether it has lately had over two stalls more than is common.
func (p *Peer) Stutters() bool { return p.stalls.sum-p.peers.commonStalls > 2*stallCounts }

// BeginsToStutter reports whether it has had over one more.
func (p *Peer) BeginsToStutter() bool { return p.stalls.sum-p.peers.commonStalls > stallCounts }
