package member

import (
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/reference"
)

// wouldBackdateMemo reports whether a request could leave a memo while the shard's clock is held far behind those of two members.
// Before rules 4 that memo would lapse early, once the slow member had been replaced or set right.
func (m *Member) wouldBackdateMemo(q *reference.Request) bool {
	leavesMemo := q.Idempotency.IsSet() || q.Step != nil && q.Step.Prepare && q.Step.Txn != nil && q.Step.Txn.Idempotency.IsSet()
	if !leavesMemo || m.srv.Checker.Charter().Rules() >= charter.FourthRules {
		return false
	}
	var clocks [charter.Seats]reference.Time
	for i, id := range m.epoch.Seats.Servers() {
		if clocks[i] = m.clock(); id != m.srv.Self.Server {
			clocks[i] = m.srv.Peers.Watch(id, m.srv.Now()).Clock(m.srv.Now())
		}
	}
	slices.Sort(clocks[:])
	return clocks[0] == 0 || clocks[1].Sub(clocks[0]) > clockLag
}
