package reference_test

import (
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence/evidencetest"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/reference/referencetest"
)

// contest has a leader say that a transaction should give way.
func (b bank) contest(t *reference.Txn, s charter.Shard) evidencetest.Voted {
	q := t.Ask(b.Charter.Home(s)[0], s)
	q.Step.Contested = true
	return b.Step(referencetest.Call{Request: q})
}

func TestNobodyJoinsALockThatIsAwaited(t *testing.T) {
	b := newestBank(t)
	b.expect(b.Prepare(b.payment(1, 0), 1), "prepared")
	b.expect(b.prepareCrowded(b.payment(1, 0), 1), "prepared")
	b.expect(b.Prepare(b.txn(get(payer), get(payee)), 1), "locked")
	b.expect(b.Prepare(b.payment(1, 0), 1), "locked")
	b.Wait(1500 * time.Millisecond)
	b.expect(b.Prepare(b.payment(1, 0), 1), "prepared")

	b.Wait(3 * time.Second) // by when the first add's decider must have stopped
	b.expect(b.Prepare(b.txn(get(payer), get(payee)), 1), "locked")
	b.expect(b.Prepare(b.payment(1, 0), 1), "prepared")
}

func TestAWaiterIsNotOvertakenWithinAnEntry(t *testing.T) {
	b := newestBank(t)
	holder, free := b.payment(1, 0), on(1, "free")
	outcome := b.Ask(holder, 0, b.Prepare(holder, 0).Receipt(), b.Prepare(holder, 1).Receipt()).Receipt()
	waiter, rival := b.txn(get(payer), get(payee), get(free)), b.txn(get(payer), b.Put(free, "1"))
	if o := b.Union.Run(1, b.Preparation(waiter, 1), b.Preparation(rival, 1)); o.Results[1].Status != reference.Locked {
		t.Error("a rival takes the key that was free")
	}
	end := referencetest.Call{Request: holder.Ask(holder.Client, 1, outcome)}
	if o := b.Union.Run(1, end, b.Preparation(b.payment(1, 0), 1)); o.Results[1].Status != reference.Locked {
		t.Error("a rival takes the key that has just been freed")
	}
	b.expect(b.Prepare(waiter, 1), "prepared")
}

func TestAHolderGivesWayOnlyOnItsLeadersWordAndToARealWaiter(t *testing.T) {
	for s := range charter.Shard(2) {
		b := newestBank(t)
		holder, waiter := b.txn(credit(payer, 1), credit(payee, 1), get(elsewhere)), b.txn(get(payer), get(payee))
		b.expect(b.Prepare(holder, 0), "prepared")
		b.expect(b.Prepare(holder, 1), "prepared")
		b.expect(b.Ask(holder, 0, b.contest(holder, s).Receipt()), "prepared")
		b.expect(b.Prepare(waiter, s), "locked")
		b.expect(b.Ask(holder, 0, b.Ask(holder, s).Receipt()), "prepared")

		outcome := b.Ask(holder, 0, b.contest(holder, s).Receipt())
		b.expect(outcome, "aborted conflict")
		b.expect(b.Ask(holder, 2, b.Ask(holder, 1, outcome.Receipt()).Receipt()), "unvoted")
		b.expect(b.Ask(holder, 2, outcome.Receipt()), "aborted conflict")
		b.expect(b.Prepare(holder, 2), "aborted conflict")
		b.expect(b.Commit(waiter), "committed")
	}
}

func TestACommitStandsThoughItIsAskedToGiveWay(t *testing.T) {
	b := newestBank(t)
	payment, votes := b.guardedPayment()
	b.expect(b.Ask(payment, 0, votes...), "committed")
	b.expect(b.Prepare(b.txn(get(payee)), 1), "locked")
	b.expect(b.Ask(payment, 1, b.Ask(payment, 0, b.contest(payment, 1).Receipt()).Receipt()), "committed")
	b.expectData(payee, "110")
}
