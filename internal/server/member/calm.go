package member

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/internal/storage/fetch"
)

// A server has thousands of shards, and nearly always nothing falls due in any. So each Member says how often it needs a Tick.
// Whatever it says, it gets one when there is news of a peer, and a Step when a frame comes for it.

// A Need is how often a Member must be ticked.
type Need uint8

// The needs.
const (
	Restless Need = iota // at each of the server's ticks
	Calm                 // each [CalmTickEvery], and at each [Beat]
	Asleep               // at one Beat in [SleepBeats]
)

// Need returns how often it must be ticked, as of its last Step.
func (m *Member) Need() Need {
	switch f, need := m.follower, m.standing.need; {
	case !m.resolver.isCalm() || f != nil && len(f.offers)+len(f.forwarded) > 0:
		return Restless
	case need == Asleep && !m.maySleep():
		return Calm
	default:
		return need
	}
}

// Beat numbers the moments at which leaders pass receipts on, and make the empty entries that are due.
func Beat(wall time.Time) int64 { return wall.UnixNano() / int64(beatEvery) }

// findNeed is the part of [Member.Need] that only a step of the standing can change.
func (s *standing) findNeed(now time.Duration) Need {
	m, fetchers := s.m, s.m.fetchers()
	isFilling := m.filler.wantsRecords() && (m.copy.Ran() != m.copy.Head() || !m.filler.hasVersions)
	switch l := m.leader; {
	case isFilling || slices.ContainsFunc(fetchers, (*fetch.Fetcher).IsBusy) || s.restores != nil || m.filler.isUnproven():
		return Restless
	case m.state == Outside && !m.filler.wantsRecords() && m.copy.IsEmpty() && s.recovery() == nil:
		return Asleep
	case !m.hasServed() || s.isTroubled(now) || len(s.wishes) > 0 || s.needsFill.isRunning || s.reserve != 0:
		return Restless
	case l != nil && len(l.pending) > 0 && now-l.pending[0].sent.At >= calmWait:
		return Restless
	}
	need := Asleep
	for _, p := range s.places {
		isAway := p.peer != nil && p.peer.IsSilent(now) // its return is news
		switch {
		case p.asked.isRunning || p.ground != "" && !isAway:
			return Restless
		case !isAway && (p.mark.Epoch(now) != 0 || p.timeless.isRunning || s.isAccused(s.placeOf(p.id), now)):
			need = Calm
		}
	}
	if s.awaitsBeat || s.clockBehind.isRunning && now-m.follower.takenAt < 2*clockLag || s.atFault.isRunning || len(m.tracker.owed) > 0 || m.tracker.seeking.isRunning {
		return Calm
	}
	return need
}

// isTroubled reports whether some member has stopped, or complains of another.
func (s *standing) isTroubled(now time.Duration) bool {
	for i, p := range s.places {
		isAccused := s.isAccused(i, now) || p.ground != ""
		if isAccused && s.m.epoch.Seats.Has(p.id) {
			return true
		}
	}
	return s.sawStop
}

// IsSound reports whether a Member that is asleep is full, so that [Member.Describe] would say no more than that a leader serves.
func (m *Member) IsSound() (isSound, leads bool) {
	return m.state == Open && m.isFull(), m.leader != nil
}

// hasServed reports whether the epoch is open here, and the entry that has opened it has its receipt.
func (m *Member) hasServed() bool {
	return m.state == Open && (m.leader != nil && m.leader.hasServed || m.follower != nil && m.follower.hasServed)
}

// isAtRest reports whether the shard works, and waits for no receipt.
func (m *Member) isAtRest() bool {
	if !m.hasServed() || m.standing.wasTroubled || !m.srv.HasLease() {
		return false
	}
	if m.leader != nil {
		return len(m.leader.pending)+m.leader.queue.count == 0
	}
	return len(m.follower.vouched)+len(m.follower.offers) == 0 && m.follower.isCurrent
}

// workedAt returns when the shard was last known to work. A receipt shows that. While none is awaited, it stands until the next pulse.
func (m *Member) workedAt() time.Duration {
	if m.isAtRest() {
		return min(m.srv.Now(), m.servedAt+m.srv.pulseEvery()+SleepBeats*beatEvery)
	}
	return max(m.servedAt, m.restedAt)
}

// noteRest is called before anything that may end a rest.
func (m *Member) noteRest() { m.restedAt = m.workedAt() }

// maySleep reports whether the ledger needs nothing before the next pulse.
func (m *Member) maySleep() bool {
	if l := m.leader; m.state != Outside && (!m.isAtRest() || l != nil && (l.isInUse() || l.owesReceipt() || l.untimely.count+len(l.lobby.waiters) > 0)) {
		return false
	}
	const shortest = 4 * SleepBeats * beatEvery
	if records := m.copy.Records(); records != nil {
		if pace := records.Pace(); records.AwaitsEntries() || pace != 0 && pace < shortest || m.Ahead() > 0 {
			return false
		}
	}
	return m.srv.pulseEvery() >= shortest && len(m.early.calls) == 0
}

// pulseEvery returns how often a shard with no calls makes an empty entry. That brings checkpoints, without which nothing is freed.
func (s *Server) pulseEvery() time.Duration {
	limits := s.Checker.Charter().Limits()
	return min(max(min(limits.Retention, limits.ValuesTerm())/16, beatEvery), longestPulse).Truncate(beatEvery)
}
