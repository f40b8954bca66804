package member

import (
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
)

// intakeSlack is the bytes of values that a firm may send a shard beyond twice its quota, for repeats and failed conditions.
const intakeSlack = 16 << 20

// An intake has, for each firm, the time by which the ledger will have dropped as many bytes of values as that has sent.
//
// Attack: a client sends large puts that are denied, or fail their condition. They count against no quota, but the ledger
// keeps their values for `retention`. Defence: while there is a quota, a member takes only so many bytes from a firm in that time.
type intake map[charter.Firm]time.Duration

// chargeValue counts a call's value against its firm's intake, unless that is used up.
func (m *Member) chargeValue(q *frame.Call) (ok bool) {
	union := m.srv.Checker.Charter()
	limits := union.Limits()
	if limits.Quota == 0 || len(q.Value) == 0 {
		return true
	}
	firm, now := union.Member(q.Request.Client).Firm, m.srv.Now()
	kept := min(limits.Retention, limits.History, limits.HistoryWindow) // the quota may free a replaced value sooner than the ledger
	if m.intake[firm] > now+kept {
		return false
	}
	if m.intake == nil {
		m.intake = intake{}
	}
	share := float64(len(q.Value)) / (2*float64(limits.Quota) + intakeSlack)
	m.intake[firm] = max(m.intake[firm], now) + time.Duration(share*float64(kept))
	return true
}
