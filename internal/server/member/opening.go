package member

import (
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/recovery/ranking"
)

// The council may certify a restore long after it was signed, and nobody can recall a proposal. But an era has cost nothing until it serves.
// So each member of its first epoch takes one more census, and until that is clear it neither vouches nor closes the epoch.
// If a better disk has started meanwhile, the firms sign a second `recover`. Its members then count as lost, so that they cannot void that.

// restoreToOpen returns the `recover` with a base that has begun the epoch, if this disk has a seat there and has vouched for nothing yet.
func (m *Member) restoreToOpen() *charter.Recovery {
	if m.seat() < 0 || m.state != Frozen && m.copy.Head().Index > m.epoch.Base.Index {
		return nil
	}
	if m.hasRestarted() && !m.srv.IsHeirOf(m.epoch.Seats[m.seat()].Incarnation) {
		return nil
	}
	return ranking.RestoreBefore(m.srv.Checker.Charter(), m.shard, m.epoch.Era, m.epoch.Number)
}

// isHeldBack reports whether it has yet to finish that census.
func (s *standing) isHeldBack() bool { return s.toOpen != nil }

// examineEra takes the next step of it.
func (s *standing) examineEra(now time.Duration) {
	if !s.isHeldBack() || !s.m.isSeated() {
		return
	}
	if s.census == nil {
		s.census = newCensus(s.m)
	}
	if s.census.step(s.toOpen, true) {
		s.toOpen, s.census = nil, nil
		s.began, s.m.servedAt = now, now // the wait is nobody's fault
	}
}
