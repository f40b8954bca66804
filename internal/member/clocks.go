package member

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/reference"
)

// A shard goes by the middle one of its members' clocks. If it went by a slow one, its writes would get lower revisions than
// earlier ones elsewhere, and reads at a revision, watches and the balances of accounts would show them out of their real order.
//
// Attack: a rogue, beside a member whose clock is fast, takes the shard's clock into the future for good. Defence: the slowest
// clock is overruled by at most overruledBy.
const overruledBy = time.Second

// middleProtocol is the first in which a follower takes a time that only the other two clocks bear out.
const middleProtocol = 7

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

func agreedTime(clocks [charter.Seats]reference.Time) reference.Time {
	if clocks[0] == 0 {
		return 0
	}
	return min(clocks[1], clocks[0]+reference.Time(overruledBy))
}

// entryTime returns the time for an entry. If a clock is unknown it returns 1, which leaves the shard's where it is.
func (l *leader) entryTime() reference.Time {
	srv, now := l.m.srv, l.m.srv.Now()
	clocks := [...]reference.Time{l.m.clock(), l.followers[0].Clock(now), l.followers[1].Clock(now)}
	slices.Sort(clocks[:])
	if clocks[1].Sub(clocks[0]) > overruledBy && l.m.opensEra() {
		return 1
	}
	if srv.BuildOf.Speaks(l.followers[0].ID, middleProtocol) && srv.BuildOf.Speaks(l.followers[1].ID, middleProtocol) {
		return max(1, agreedTime(clocks))
	}
	return max(1, clocks[0])
}

// opensEra reports whether the next time will tell readers which revisions may have lost writes. A clock that is far behind must not give that.
func (m *Member) opensEra() bool {
	records := m.copy.Records()
	return records != nil && m.srv.Checker.Charter().Rules() >= charter.FourthRules && !records.HasOpened(m.epoch.Era)
}
