package reference_test

import (
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence/evidencetest"
	"quayside.example/ledgerwatch/reference"
)

func (b bank) patient(isAtOnce bool, actions ...reference.Action) *reference.Txn {
	b.Now++
	return b.Sign("c1", reference.Txn{Patient: true, AtOnce: isAtOnce, Actions: actions})
}

// prepareCrowded has a leader say that others wait for a transaction's keys.
func (b bank) prepareCrowded(t *reference.Txn, s charter.Shard) evidencetest.Voted {
	c := b.Preparation(t, s)
	c.Step.Contested = true
	return b.Step(c)
}

// H1502.
func TestOnlyWhoMayHoldLocksElsewhereGivesWayToAReservation(t *testing.T) {
	underRules(t, func(b bank, _ bool) {
		senior, reader := b.patient(true, get(payer), b.Put(payee, "0")), b.patient(true, get(payer), get(payee))
		if b.Charter.Rules() != charter.FourthRules {
			b.expect(b.Prepare(reader, 1), "unsigned")
			return
		}
		b.expect(b.Prepare(b.payment(1, 0), 1), "prepared")
		b.expect(b.Prepare(reader, 1), "locked")
		b.expect(b.prepareCrowded(b.patient(false, credit(payer, 1), credit(payee, 1)), 1), "aborted conflict")
		b.expect(b.prepareCrowded(b.patient(false, credit(payee, 1), credit(elsewhere, 1)), 1), "locked")
		b.expect(b.Prepare(b.patient(true, get(payer), get(payee)), 1), "aborted conflict")
		b.expect(b.prepareCrowded(b.patient(false, credit(payer, 1), get(on(1, "unreserved"))), 1), "prepared")
		b.expect(b.Prepare(senior, 1), "locked")
	})
}

// H1502.
func TestALeaderTurnsNoPatientTransactionBackOnceAReservationHasEnded(t *testing.T) {
	underRules(t, func(b bank, _ bool) {
		if b.Charter.Rules() != charter.FourthRules {
			return
		}
		b.expect(b.Commit(b.patient(true, get(payer), get(payee))), "committed")
		b.expect(b.prepareCrowded(b.patient(false, credit(payer, 1), credit(payee, 1)), 1), "prepared")
		b.expect(b.Prepare(b.patient(true, get(payer), get(payee)), 1), "locked")
		b.Wait(2 * time.Second)
		b.expect(b.prepareCrowded(b.patient(false, credit(payer, 1), credit(payee, 1)), 1), "prepared")
	})
}
