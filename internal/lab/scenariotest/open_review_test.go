package scenariotest

import (
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/knownbug"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/session"
)

// H2016. A client that has not heard of a leap gives its next transaction a deadline that is long past.
func TestTheFirstPaymentAfterALeapIsMade(t *testing.T) {
	knownbug.Open(t, "H2016", "the payment fails")
	payOnceClocksAreRight(t, servers, false)
}

// L3000.
func TestARepeatAppliesOnceThoughMostClocksRanAhead(t *testing.T) {
	t.Parallel()
	repeatAfterClocksRanAhead(t, charter.FourthRules)
}

// L3000.
func TestFastClocksEndNoMemoUnderEarlierRules(t *testing.T) {
	knownbug.Open(t, "L3000", "one payment and its repeat have left 2")
	repeatAfterClocksRanAhead(t, thirdRules)
}

func repeatAfterClocksRanAhead(t *testing.T, rules uint16) {
	playOn(t, sim.Setting{Shards: 1, Rules: rules}, func(s *wideScene) {
		s.isBeyondPromise = true // the oracle judges by the true time
		s.openAccounts("0", "payee")
		payment := session.Txn{Then: []session.Action{addOf("payee")}, IdempotencyKey: "once"}
		s.mustCommit(payment)
		s.runAhead(servers, 25*time.Hour)
		s.forget(alice)
		s.put(alice, "k", "new")
		s.mustCommit(payment)
		if has := s.onAccount(get("payee"), 5); has != "1" {
			s.Errorf("one payment and its repeat have left %s", has)
		}
	})
}
