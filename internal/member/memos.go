package member

import (
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/reference"
)

// memoLag is the most that a slow clock may take off a memo's life.
const memoLag = time.Minute

// wouldBackdateMemo reports whether a request could leave a memo while the shard's clock is held far behind the union's, or two others, of members or of its client.
// Before rules 4 that memo would lapse early, once the slow members had been replaced or set right.
func (m *Member) wouldBackdateMemo(q *reference.Request) bool {
	leavesMemo := q.Idempotency.IsSet() || q.Step != nil && q.Step.Prepare && q.Step.Txn != nil && q.Step.Txn.Idempotency.IsSet()
	if !leavesMemo || m.srv.Checker.Charter().Rules() >= charter.FourthRules {
		return false
	}
	clocks, clients := m.seatClocks(), q.Time
	if q.Step != nil {
		clients = q.Step.Txn.Time
	}
	others := max(clocks[1], min(clocks[2], clients))
	if shared := m.sharedTime(); shared != 0 { // members with wrong clocks may keep their seats, so the client must agree with them
		return min(others, clients).Sub(shared) > memoLag
	}
	return clocks[0] == 0 || max(m.srv.unionTime(), others).Sub(clocks[0]) > memoLag
}
