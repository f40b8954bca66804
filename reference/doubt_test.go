package reference_test

import (
	"fmt"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/evidence/evidencetest"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/reference/referencetest"
)

// L2445. The `recover` is dated before the payment, and its era opens soon after the deadline, or long after.
func TestARecoverThatIsDatedEarlyTearsNoPayment(t *testing.T) {
	for _, later := range []reference.Time{5 * second, hour} {
		underRulesWithDoubt(t, func(b bank) {
			drafted := b.Now
			b.Now += 10 * second
			payment, votes := b.guardedPaymentDecidedAt(elsewhere)
			outcome := b.commitAtThePayee(payment, votes)
			b.Now += later
			b.Shards[2] = evidencetest.NewUnion(founded).Shards[2]
			b.Amend(chartertest.Amended(b.Charter, recovery(2, drafted)))
			b.Shards[2].Era = b.Charter.Version()
			b.Ask(payment, 0, b.Ask(payment, 2).Receipt())
			b.Ask(payment, 0, outcome.Receipt())
			b.expectData(payee, "110")
			b.expectData(payer, "90")
		})
	}
}

func underRulesWithDoubt(t *testing.T, test func(bank)) {
	for rules := charter.FourthRules; rules <= reference.NewestRules; rules++ {
		t.Run(fmt.Sprint("rules ", rules), func(t *testing.T) { test(bankUnder(t, rules)) })
	}
}

// commitAtThePayee has shard 1 commit, by the votes or by the outcome of shard 2, if that decides.
func (b bank) commitAtThePayee(payment *reference.Txn, votes []reference.Receipt) evidencetest.Voted {
	if payment.HasDecider() {
		votes = []reference.Receipt{b.Ask(payment, 2, votes...).Receipt()}
	}
	return b.Ask(payment, 1, votes...)
}

// L2004. Shards 2 and 3 are both recovered. Shard 1 hears only of the second, and is then brought the lost commit of the first.
func TestTwoRecoveriesTearNoPayment(t *testing.T) {
	c, _ := chartertest.New(4, 4, 1, 4, func(d *charter.Draft) { d.Rules = charter.FourthRules })
	b := bank{t, evidencetest.NewUnion(c)}
	key := func(s charter.Shard) string { return referencetest.Key(c, s, "key") }
	b.Commit(b.txn(b.Put(key(0), "100"), b.Put(key(1), "100")))
	payment := b.txn(credit(key(0), -10), credit(key(1), 10), get(key(2)), get(key(3)))
	var votes []reference.Receipt
	for s := range charter.Shard(4) {
		votes = append(votes, b.Prepare(payment, s).Receipt())
	}
	lostOutcome := b.Ask(payment, 2, votes...).Receipt()
	b.Now += 5 * second
	b.Amend(chartertest.Amended(c, recovery(2, b.Now), recovery(3, b.Now)))
	for _, s := range []charter.Shard{2, 3} {
		b.Shards[s] = evidencetest.NewUnion(c).Shards[s]
		b.Shards[s].Era = 1
	}
	b.Amend(b.Charter)
	second, third := b.Ask(payment, 2).Receipt(), b.Ask(payment, 3).Receipt()
	b.Ask(payment, 0, second, third, b.Ask(payment, 1, third).Receipt())
	b.Ask(payment, 0, b.Ask(payment, 1, lostOutcome).Receipt())
	b.expectData(key(1), "110")
	b.expectData(key(0), "90")
}
