package member

import (
	"cmp"
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/policy"
	"quayside.example/ledgerwatch/reference"
)

// middleProtocol is the first in which a follower takes a time that its own clock has not reached.
const middleProtocol = 7

// unionTime returns the time by which every shard goes, or 0 if that is not known yet: see [policy.Peers.UnionTime].
func (s *Server) unionTime() reference.Time {
	return s.Peers.UnionTime(s.Self.Server, reference.TimeOf(s.Wall()), s.Now())
}

// Time returns the union's time, or the server's own until that is known.
func (s *Server) Time() reference.Time { return cmp.Or(s.unionTime(), reference.TimeOf(s.Wall())) }

// seatClocks returns what the three members' clocks show, the slowest first. One that is unknown is 0.
func (m *Member) seatClocks() (clocks [charter.Seats]reference.Time) {
	now := m.srv.Now()
	for i, id := range m.epoch.Seats.Servers() {
		if clocks[i] = m.clock(); id != m.srv.Self.Server {
			clocks[i] = m.srv.Peers.Watch(id, now).Clock(now)
		}
	}
	slices.Sort(clocks[:])
	return clocks
}

// entryTime returns the time for an entry. If that is unknown it returns 1, which leaves the shard's where it is.
func (l *leader) entryTime() reference.Time {
	srv, now := l.m.srv, l.m.srv.Now()
	clocks := [...]reference.Time{l.m.clock(), l.followers[0].Clock(now), l.followers[1].Clock(now)}
	slices.Sort(clocks[:])
	if clocks[1].Sub(clocks[0]) > policy.OverruledBy && l.m.opensEra() {
		return 1
	}
	if srv.BuildOf.Speaks(l.followers[0].ID, middleProtocol) && srv.BuildOf.Speaks(l.followers[1].ID, middleProtocol) {
		return max(1, srv.unionTime())
	}
	return max(1, clocks[0])
}

// wouldMisdate reports whether a request must wait until some clocks are right.
func (m *Member) wouldMisdate(q *reference.Request) bool {
	return m.wouldPostdate(q) || m.wouldBackdateMemo(q)
}

// wouldPostdate reports whether a request could get a revision that the union's time has not reached, as after most clocks were set back.
// Later writes on other shards would get lower ones, and a read at one of those would miss it.
func (m *Member) wouldPostdate(q *reference.Request) bool {
	return !q.IsRead() && (q.Step == nil || q.Step.Prepare) && m.aheadBy() > clockLead
}

// aheadBy returns how far the shard's clock is past the union's time, or 0 if either is unknown.
func (m *Member) aheadBy() time.Duration {
	if records, union := m.copy.Records(), m.srv.unionTime(); records != nil && union != 0 {
		return records.Clock().Sub(union)
	}
	return 0
}

// tellIfAhead logs when writes begin to be refused for more than a moment.
func (l *leader) tellIfAhead() {
	by := l.m.aheadBy()
	if by > policy.OverruledBy && !l.isAhead {
		l.m.srv.Logger.Error("a shard takes no writes until most firms' clocks reach its own", "shard", l.m.shard, "ahead", by.Round(time.Second))
	}
	l.isAhead = by > policy.OverruledBy
}

// opensEra reports whether the next time will tell readers which revisions may have lost writes. A clock that is far behind must not give that.
func (m *Member) opensEra() bool {
	records := m.copy.Records()
	return records != nil && m.srv.Checker.Charter().Rules() >= charter.FourthRules && !records.HasOpened(m.epoch.Era)
}
