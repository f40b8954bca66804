package member

import (
	"slices"

	"quayside.example/ledgerwatch/reference"
)

// Until the union is upgraded, its shards stand still. They form epochs and tell their clocks, but no entry has a time or any other request.
// So nothing expires while callers cannot ask, and the firms can go back to their earlier program.
//
// Attack: a leader orders requests before the switch, or names an old version of the charter after it, and so has them run by rules
// that give wrong answers. Defence: no follower takes such an entry, and no closer does unless an earlier program may have made it.

// standsStill reports whether an entry leaves a shard's records and clock as they are, and shows none of the records.
func standsStill(e *reference.Entry) bool {
	return e.Time <= timeless && !slices.ContainsFunc(e.Requests, func(q reference.Request) bool { return q.Op != reference.GetClock })
}

// isUpgraded reports whether an entry names a version of the charter under which calls are served. All later ones then go by such a version.
func (s *Server) isUpgraded(e *reference.Entry) bool {
	terms := s.Checker.Charter().At(e.Charter)
	return e.Time != 0 && terms != nil && !terms.AwaitsUpgrade()
}

// runsUnderOlderRules reports whether any of some entries, which lead on from this follower's ledger, would do something before the switch.
func (f *follower) runsUnderOlderRules(entries ...*reference.Entry) bool {
	for _, e := range entries {
		if f.upgradedAt != 0 && f.upgradedAt < e.Index || f.m.srv.isUpgraded(e) {
			return false
		}
		if !standsStill(e) {
			return true
		}
	}
	return false
}

// isOfOldTime reports whether an entry is dated as the earlier program's last ones may be. The union's time can be far behind those,
// and only a receipt of the next epoch can raise it. So until the switch a closer goes by the last entry that has a receipt.
// A rogue can thus add oldTail to the shard's clock at each closing, and no more.
func (m *Member) isOfOldTime(e *reference.Entry) bool {
	return m.srv.Checker.Charter().AwaitsUpgrade() && m.srv.highestOf(e).Sub(m.copy.DatedThrough(m.copy.Final().Index)) <= oldTail
}

// noteUpgrade is called with each entry that the follower takes.
func (f *follower) noteUpgrade(e *reference.Entry) {
	if f.upgradedAt == 0 && f.m.srv.isUpgraded(e) {
		f.upgradedAt = e.Index
	}
}
