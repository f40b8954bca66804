package reference

import "quayside.example/ledgerwatch/charter"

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

// startsTimeAnew reports whether the union's time under a later charter need not follow on from that under an earlier one.
func startsTimeAnew(earlier, later *charter.Charter) bool {
	return later.Rules() >= charter.FifthRules && (earlier.Rules() < charter.FifthRules || !later.StartOfTime().Equal(earlier.StartOfTime()))
}

// Inherited returns the highest revision that the shard may have given out before the union's time last started, by the newest charter.
// That time starts above the shards that were asked, so this one can be ahead of it. A snapshot below it may then miss an answered write.
func (m *Machine) Inherited() Time {
	if startsTimeAnew(m.terms, m.checker.Charter()) {
		return m.header.clock
	}
	return m.header.inherited
}

// inheritCommit notes the revision of a transaction that was begun under earlier rules. Another shard's clock may have chosen it, and answered long ago.
func (m *Machine) inheritCommit(t *Txn, revision Time) {
	if m.terms.Rules() >= charter.FifthRules && !t.HasDecider() {
		m.header.inherited = max(m.header.inherited, revision)
	}
}
