package scenariotest

import (
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
)

// H3363. The payee spends each credit, so its balance stays far from overflow.
func TestLargeHonestCreditsGoOn(t *testing.T) {
	t.Parallel()
	playOn(t, sim.Setting{Shards: 1}, func(s *wideScene) {
		const amount = 1 << 50
		s.openAccounts("0", "drop")
		payer, payee := union.FirmName(union.Member(alice).Firm), union.FirmName(union.Member(bob).Firm)
		s.amend(charter.Change{Kind: charter.SetAccess, Rules: []charter.Rule{{Prefix: "drop", Read: []string{payee}, Write: []string{payee}, Credit: []string{payer}}}})
		s.Wait(second)
		credit := session.Txn{Then: []session.Action{{Kind: reference.Add, Key: []byte("drop"), By: amount, Floor: reference.NoFloor}}}
		debit := session.Txn{Then: []session.Action{{Kind: reference.Add, Key: []byte("drop"), By: -amount}}}
		for made := range 500 {
			if r, err := s.beginTxn(credit)(); err != nil || r.Branch != session.Then {
				s.Fatalf("an honest credit fails after %d others: %+v, %v", made, r, err)
			}
			isSpent := false
			s.Do(bob, func(c *session.Session) {
				c.StartTxn(debit, 5*second, func(r *session.TxnResult, err error) { isSpent = err == nil && r.Branch == session.Then })
			})
			s.await("the payee has spent it", 6*second, func() bool { return isSpent })
		}
	})
}
