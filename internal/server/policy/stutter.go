package policy

import (
	"slices"
	"time"
)

// A server stutters if it keeps falling behind while most others do not. Each time that it does is a stall, however long:
// a ping that comes late, or its own word that a sync was slow or that its process has stood still. Stalls add up, and drain away with time.
// So one or two cost nothing, and a third soon after costs the server its seats. All this is seen as well while it has none, so it stays out until it is well.
//
// Where all are slow, as in an overload, chance gives some server three such stalls all the time. To replace it gains nothing, and the work makes
// the others later. So it must also have been far later than is common, on average over a time in which chance evens out (journal/slow-machines.md).
//
// Attack: a rogue lies about its own stalls. Defence: it is then replaced, or is judged by its pings and its lag. It takes two firms to excuse anybody else.

// stalls is what a server knows of one peer's.
type stalls struct {
	late     time.Duration // the most by which a recent ping was late, which includes this server's own pauses
	admitted time.Duration // the longest recent stall by its own word
	sum      time.Duration // [stallCounts] for each, less the time since
	quietTo  time.Duration // until then its word is taken to be of a stall that has been counted
	mean     time.Duration // of the greater of late and admitted, over about [meanLasts]
	isWorse  bool          // its mean is far above what is common
}

func (s *stalls) fade(passed time.Duration) {
	s.late, s.admitted, s.sum = faded(s.late, passed, lateLasts), faded(s.admitted, passed, lateLasts), max(s.sum-passed, 0)
	level := max(s.late, s.admitted)
	if timesLate*level <= leastLate { // so the jitter of a calm union delays no verdict
		level = 0
	}
	s.mean = level + faded(s.mean-level, passed, meanLasts)
}

// compareStalls finds what is common, and which servers are worse. Half does for one that stutters already, as in [Peer.standsOut].
func (ps *Peers) compareStalls() {
	ps.commonStalls = ps.common(func(p *Peer) time.Duration { return p.stalls.sum })
	bar := timesLate * ps.reachedBy(max(ps.overAThird(), leastAlike), func(p *Peer) time.Duration { return p.stalls.mean })
	for _, p := range ps.all {
		p.stalls.isWorse = p.stalls.mean >= bar || p.Stutters() && p.stalls.mean >= bar/2
	}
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
	return ps.reachedBy(ps.overAThird(), of)
}

func (ps *Peers) overAThird() int { return len(ps.all)/3 + 1 }

// reachedBy returns what so many servers have reached, among them those of two firms.
func (ps *Peers) reachedBy(servers int, of func(*Peer) time.Duration) time.Duration {
	all := make([]time.Duration, 0, 32)
	for _, p := range ps.all {
		if d := of(p); d > 0 {
			all = append(all, d)
		}
	}
	if len(all) < servers {
		return 0
	}
	slices.Sort(all)
	return min(all[len(all)-servers], ps.ofTwoFirms(of))
}

// Stutters reports whether it has lately had over two stalls more than is common, and has been far later on average.
func (p *Peer) Stutters() bool { return p.isAhead(2 * stallCounts) }

// BeginsToStutter reports whether it has had over one more.
func (p *Peer) BeginsToStutter() bool { return p.isAhead(stallCounts) }

func (p *Peer) isAhead(by time.Duration) bool {
	return p.stalls.isWorse && p.stalls.sum-p.peers.commonStalls > by
}
