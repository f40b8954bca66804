package policy

import "time"

// A server stutters if it keeps falling behind while most others do not. Each time that it does is a stall, however long:
// a ping that comes late, or its own word that a sync was slow or that its process has stood still. Stalls add up, and drain away with time.
// So one or two cost nothing, and a third soon after costs the server its seats. All this is seen as well while it has none, so it stays out until it is well.
//
// Where all are slow, as in an overload, chance gives some server three such stalls all the time. To replace it gains nothing, and the work makes
// the others later. So it must also have been far later than is common, or late far more often, over a time in which chance evens out (journal/when-all-are-slow.md).
//
// Attack: a rogue lies about its own stalls. Defence: it is then replaced, or is judged by its pings and its lag. To excuse anybody else it takes
// the servers of two firms, besides the one that is excused.

// stalls is what a server knows of one peer's.
type stalls struct {
	late     time.Duration // the most by which a recent ping was late, which includes this server's own pauses
	admitted time.Duration // the longest recent stall by its own word
	sum      time.Duration // [stallCounts] for each, less the time since
	counted  told          // the last stall in that sum
	mean     time.Duration // of the greater of late and admitted, over about [meanLasts]
	often    time.Duration // [stallCounts] for each delay that was more than jitter, which fades over about [meanLasts]
	delayed  told          // the last of those delays
	common   time.Duration // the sum that is common
	isWorse  bool          // it has been far later than is common, or late far more often
}

// A sign is how a stall shows. One stall may show in all three ways.
type sign uint8

const (
	latePing   sign = iota
	slowSync        // which pings tell of for a while
	stoodStill      // which only the next round of pings tells of
)

// told keeps a stall that has been counted from counting again, when the server admits it. It has until when that may be, by each sign.
type told struct{ syncTo, stillTo time.Duration }

func (t *told) note(now time.Duration, by sign) {
	if t.syncTo = now + admitsWithin; by != stoodStill {
		t.stillTo = t.syncTo
	}
}

// takeWord reports whether a server's word tells of another stall.
func (t *told) takeWord(now time.Duration, by sign) (isAnother bool) {
	if by == slowSync {
		return now >= t.syncTo
	}
	isAnother, t.stillTo = now >= t.stillTo, 0
	return isAnother
}

// isJitter reports whether a delay is one that a calm union has too. Those delay no verdict.
func isJitter(delay time.Duration) bool { return timesLate*delay <= leastLate }

func (s *stalls) fade(passed time.Duration) {
	s.late, s.admitted, s.sum = faded(s.late, passed, lateLasts), faded(s.admitted, passed, lateLasts), max(s.sum-passed, 0)
	level := max(s.late, s.admitted)
	if isJitter(level) {
		level = 0
	}
	s.mean, s.often = level+faded(s.mean-level, passed, meanLasts), faded(s.often, passed, meanLasts)
}

// compareStalls finds what is common, and which servers are worse. Half does for one that stutters already, as in [Peer.standsOut].
//
// The mean alone will not do: a few rare long stalls raise it to a level that short ones never reach, however many they are.
func (ps *Peers) compareStalls() {
	sums := ps.rank(func(p *Peer) time.Duration { return p.stalls.sum })
	means := ps.rank(func(p *Peer) time.Duration { return p.stalls.mean })
	oftens := ps.rank(func(p *Peer) time.Duration { return p.stalls.often })
	alike := max(ps.overAThird(), leastAlike)
	for _, p := range ps.all {
		s := &p.stalls
		s.common = sums.reachedBy(ps.overAThird(), p)
		often := oftens.reachedBy(alike, p)
		meanBar, oftenBar := timesLate*means.reachedBy(alike, p), max(timesLate*often, often+byChance*stallCounts)
		if p.Stutters() {
			meanBar, oftenBar = meanBar/2, oftenBar/2
		}
		s.isWorse = s.mean >= meanBar || s.often >= oftenBar
	}
}

// wasDelayed notes a delay, whether or not that stands out. It counts so many times.
func (s *stalls) wasDelayed(now time.Duration, by sign, times int) {
	s.often += time.Duration(times) * stallCounts
	s.delayed.note(now, by)
}

func (s *stalls) count(now time.Duration, by sign) {
	s.sum = min(s.sum+stallCounts, mostStalls)
	s.counted.note(now, by)
}

// pingWasLate counts no stall while this server is held up too, as every ping then seems late.
func (p *Peer) pingWasLate(now, by time.Duration) {
	if !p.peers.HasPaused() && p.peers.Waited(p.heard, now) > 0 && p.standsOut(by, func(q *Peer) time.Duration { return max(q.stalls.late, q.stalls.admitted) }) {
		p.stalls.count(now, latePing)
	}
	times := 1
	if by < PingEvery { // seldom pings miss most short delays, and nobody admits those
		times += int(p.respite / PingEvery)
	}
	if !isJitter(by) && !p.peers.wasHeldUpSince(p.heard, now) { // or each stall of its own would count against all, and excuse a slow one
		p.stalls.wasDelayed(now, latePing, times)
	}
	p.stalls.late = max(p.stalls.late, min(by, leastTimeout))
}

// Admits notes its word that it has stood still for so long since its last round of pings.
func (p *Peer) Admits(now, stall time.Duration) { p.admits(now, stall, stoodStill) }

func (p *Peer) admits(now, stall time.Duration, by sign) {
	s := &p.stalls
	if !isJitter(stall) {
		if s.counted.takeWord(now, by) && p.standsOut(stall, func(q *Peer) time.Duration { return q.stalls.admitted }) {
			s.count(now, by)
		}
		if s.delayed.takeWord(now, by) {
			s.wasDelayed(now, by, 1)
		}
	}
	s.admitted = max(s.admitted, min(stall, leastTimeout))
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
	usual := max(timesLate*p.peers.rank(of).reachedBy(p.peers.overAThird(), p), p.peers.change/stallsInChange)
	return delay > usual || p.Stutters() && delay > usual/2
}

// Stutters reports whether it has lately had over two stalls more than is common, and has been far worse over a longer time.
func (p *Peer) Stutters() bool { return p.isAhead(2 * stallCounts) }

// BeginsToStutter reports whether it has had over one more.
func (p *Peer) BeginsToStutter() bool { return p.isAhead(stallCounts) }

func (p *Peer) isAhead(by time.Duration) bool {
	return p.stalls.isWorse && p.stalls.sum-p.stalls.common > by
}
