package member

import (
	"cmp"
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/policy"
	"quayside.example/ledgerwatch/reference"
)

// middleProtocol is the first in which a follower takes a time that its own clock has not reached.
const middleProtocol = 7

// unionTime returns the time by which every shard goes, or 0 if there is none: see [policy.UnionClock].
func (s *Server) unionTime() reference.Time {
	return s.Clock.Time(reference.TimeOf(s.Wall()), s.Now())
}

// Time returns the union's time, or the server's own while there is none.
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

// membersTime returns the time by which a shard goes while the union has none: the middle one of its members' clocks.
//
// Attack: a rogue, beside a member whose clock is fast, takes the shard's clock into the future for good. Defence: the slowest
// clock is overruled by at most a second.
func membersTime(clocks [charter.Seats]reference.Time) reference.Time {
	if clocks[0] == 0 {
		return 0
	}
	return min(clocks[1], clocks[0]+reference.Time(policy.OverruledBy))
}

// entryTime returns the time for an entry. If that is unknown it returns 1, which leaves the shard's where it is.
func (l *leader) entryTime() reference.Time {
	if shared := l.m.sharedTime(); shared != 0 {
		return shared
	}
	switch clocks := l.m.seatClocks(); {
	case clocks[1].Sub(clocks[0]) > policy.OverruledBy && l.m.opensEra():
		return 1
	case l.m.mayOverruleClocks():
		return max(1, membersTime(clocks))
	default:
		return max(1, clocks[0])
	}
}

// mayOverruleClocks reports whether all members take a time that their own clocks have not reached.
func (m *Member) mayOverruleClocks() bool {
	members := m.epoch.Seats.Servers()
	return !slices.ContainsFunc(members[:], func(id charter.ID) bool { return id != m.srv.Self.Server && !m.srv.BuildOf.Speaks(id, middleProtocol) })
}

// sharedTime returns the union's time if the shard goes by that, and otherwise 0.
// A time that has lost its majority is used only to keep the members from leaping ahead.
// A member that has restarted does not know it, and would refuse it if its own clock were slow.
func (m *Member) sharedTime() reference.Time {
	if !m.mayOverruleClocks() {
		return 0
	}
	shared := m.srv.unionTime()
	if !m.srv.Clock.IsAgreed() && membersTime(m.seatClocks()).Sub(shared) <= policy.OverruledBy {
		return 0
	}
	return shared
}

// mayBlameClocks reports whether a clock that is apart from this server's is a ground. Two members keep their seats in any change.
// So beside two wrong clocks, complaints would only replace the third member for ever.
func (m *Member) mayBlameClocks() bool {
	shared, clocks := m.sharedTime(), m.seatClocks()
	isWrong := func(t reference.Time) bool { return t.Sub(shared).Abs() > policy.OverruledBy }
	return shared == 0 || !isWrong(m.clock()) && len(slices.DeleteFunc(clocks[:], isWrong)) >= 2
}

// opensEra reports whether the next time will tell readers which revisions may have lost writes. A clock that is far behind must not give that.
func (m *Member) opensEra() bool {
	records := m.copy.Records()
	return records != nil && m.srv.Checker.Charter().Rules() >= charter.FourthRules && !records.HasOpened(m.epoch.Era)
}
