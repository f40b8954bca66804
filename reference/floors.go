package reference

import "quayside.example/ledgerwatch/charter"

// raiseClock moves the shard's clock up to a time. Every revision that follows exceeds it.
func (m *Machine) raiseClock(to Time) {
	before := m.header.clock
	m.header.clock = max(before, to)
	m.noteLeap(before)
	m.discountLeap(before)
}

// floorOf returns a time that a write's revision must exceed, whatever time the leader has given its entry.
//
// Attack: a leader dates its entries early, so that a write lands below one that was answered before it began.
// Defence: from the fifth rules on, the client signs a time that no answered revision had passed.
func (m *Machine) floorOf(q *Request) Time {
	if m.terms.Rules() < charter.FifthRules {
		return 0
	}
	return q.Time
}

// hasRoomAbove reports whether the shard has a revision between a time and the end of time.
func (m *Machine) hasRoomAbove(t Time) bool { return t+Time(m.terms.Shards()) < EndOfTime }
