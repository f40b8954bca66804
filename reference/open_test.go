package reference_test

import (
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/knownbug"
	"quayside.example/ledgerwatch/reference"
)

// The debit's decider never tells its outcome.
func TestUnderRules5AStalledShortfallKeepsNoCreditOut(t *testing.T) {
	knownbug.Open(t, "stalled-shortfall-keeps-credits-out", "locked")
	b := bankUnder(t, charter.FifthRules)
	stalled := b.Sign("c1", reference.Txn{DecidingKey: []byte(payee), Deadline: b.Now + reference.Time(reference.MaxLife), Actions: b.payment(150, 0).Actions})
	b.expect(b.Prepare(stalled, 0), "prepared short")
	b.Pass(3 * reference.MaxLife)
	b.expect(b.Prepare(b.txn(credit(payer, 100)), 0), "prepared")
}

func TestUnderRules5ASpentConsentIsNotCalledShort(t *testing.T) {
	knownbug.Open(t, "paid-consent-repeat-is-denied", "short")
	b := bankUnder(t, charter.FifthRules)
	body := reference.Txn{Actions: b.payment(80, 0).Actions}
	body.Consents = b.consented(1, func(c *reference.Consent) { c.Terms = b.Sign("c1", body).Terms() }).Consents
	b.expect(b.Commit(b.Sign("c1", body)), "committed")
	b.expect(b.Commit(b.Sign("c1", body)), "aborted denied")
}
