package member

import (
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/policy"
	"quayside.example/ledgerwatch/reference"
)

// Time returns what the server knows of the union's time, by which every shard goes.
func (s *Server) Time() policy.Reading { return s.Clock.Read(reference.TimeOf(s.Wall()), s.Now()) }

// shardTime returns the union's time, or that of a member which cannot be expected to have it: an older build, or one that may hear too few firms.
func (m *Member) shardTime() reference.Time {
	union, now := m.srv.Time(), m.srv.Now()
	t := union.Agreed
	for _, id := range m.epoch.Seats.Servers() {
		if id == m.srv.Self.Server {
			continue
		}
		if p := m.srv.Peers.Watch(id, now); m.srv.Clock.IsLackedBy(p, now) || !m.srv.BuildOf.Speaks(id, frame.ProtocolWithTime) {
			t = min(t, p.Time(now))
		}
	}
	return t
}

// entryTime returns the time for an entry. If that is unknown it returns 1, which leaves the shard's where it is.
func (l *leader) entryTime() reference.Time {
	if l.m.opensEra() && l.m.mayLeapBy() > policy.ConfirmedWithin {
		return 1
	}
	if now := l.m.srv.Now(); !l.m.srv.Time().IsBorneOut && (l.followers[0].IsSilent(now) || l.followers[1].IsSilent(now)) { // it may return with an earlier one
		return 1
	}
	return max(1, l.m.shardTime())
}

// opensEra reports whether the next time will tell readers which revisions may have lost writes. One that may be far behind must not do that.
func (m *Member) opensEra() bool {
	records := m.copy.Records()
	return records != nil && m.srv.Checker.Charter().Rules() >= charter.FourthRules && !records.HasOpened(m.epoch.Era)
}

// mayLeapBy returns how far the shard's time may be behind the one that it will have once all servers are up, and their clocks right.
func (m *Member) mayLeapBy() time.Duration {
	union := m.srv.Time()
	return union.Doubt + union.Announced.Sub(m.shardTime())
}

// awaitsTime reports whether a client's write must wait. It might get a lower revision than one before an outage.
// Or, before rules 4, its memo or the version that it replaces might not last its term, or its first copy's memo has not.
func (m *Member) awaitsTime(q *reference.Request) bool {
	isWrite := !q.IsRead() && (q.Step == nil || q.Step.Prepare && q.Step.Txn != nil)
	return isWrite && (!m.isSureOfTime() || m.isAhead() || m.mayRepeatUnseen(q) || m.hasOlderRules() && (m.wouldBackdate(q) || m.hasOverdueTxn()))
}

// isSureOfTime reports whether no write on any shard can have been answered with a later time than this one's next entry will have.
func (m *Member) isSureOfTime() bool {
	isSure, now := m.srv.Time().IsSure, m.srv.Now()
	if m.srv.Clock.HearsEnough() {
		return isSure
	}
	for _, id := range m.epoch.Seats.Servers() {
		var p *policy.Peer
		if id != m.srv.Self.Server {
			p = m.srv.Peers.Watch(id, now)
		}
		isSure = isSure && m.srv.Clock.IsSureBeside(p, m.isDraining(id), now)
	}
	return isSure
}

// isAhead reports whether the union's time has fallen behind the shard's clock, and will soon catch up. Until then, later writes elsewhere would get lower revisions.
func (m *Member) isAhead() bool {
	ahead := m.copy.Clock().Sub(m.srv.Time().Agreed)
	return m.leader != nil && ahead > policy.SpreadsWithin/2 && ahead < mostAwaited
}

// wouldBackdate reports whether a write must wait, since what it leaves would expire early if the shard's time leapt.
// One that leaves a memo waits on any doubt, or if its client and a member say that it is later. Others wait only if all members share the doubt.
func (m *Member) wouldBackdate(q *reference.Request) bool {
	clients, leavesMemo := q.Time, q.Idempotency.IsSet()
	if q.Step != nil {
		clients, leavesMemo = q.Step.Txn.Time, q.Step.Txn.Idempotency.IsSet()
	}
	if leavesMemo {
		_, fastest := m.seatClocks()
		return m.mayLeapBy() > mostBackdated || min(fastest, clients).Sub(m.shardTime()) > mostBackdated
	}
	if m.srv.Time().Doubt <= mostBackdated {
		return false
	}
	slowest, _ := m.seatClocks()
	return slowest.Sub(m.shardTime()) > mostBackdated
}

// seatClocks returns the range of the three members' wall clocks. One that is unknown is 0.
func (m *Member) seatClocks() (slowest, fastest reference.Time) {
	now := m.srv.Now()
	slowest, fastest = m.clock(), m.clock()
	for _, id := range m.epoch.Seats.Servers() {
		if id != m.srv.Self.Server {
			clock := m.srv.Peers.Watch(id, now).Clock(now)
			slowest, fastest = min(slowest, clock), max(fastest, clock)
		}
	}
	return slowest, fastest
}

// awaitsSpread reports whether an entry's callers must wait, because the union's time has just leapt. A shard that has yet to hear
// of that could give their next writes lower revisions.
func (l *leader) awaitsSpread(p *pending) bool {
	if len(p.entry.Requests) == 0 || l.m.srv.Now()-p.sent.At >= policy.SpreadsWithin {
		return false
	}
	union := l.m.srv.Time()
	isWorthWaiting := p.outcome.Clock.Sub(union.Agreed) < policy.SpreadsWithin // an older build may have left the shard days ahead
	return p.outcome.Clock > union.Spread && isWorthWaiting
}
