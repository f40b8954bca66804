package reference_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/reference/referencetest"
)

// W2440. The record lies on another shard than the account, which the client may not read.
func TestABlindSumDeniesOnlyTheBranchThatIsTaken(t *testing.T) {
	b, account := newestBank(t), on(0, "drop/account")
	b.Commit(b.txn(b.Put(account, "0")))
	for range 1023 {
		b.Prepare(b.Sign("c2", reference.Txn{Actions: []reference.Action{credit(account, 1<<50)}}), 0)
	}
	pay := func(record string) *reference.Txn {
		return b.Sign("c2", reference.Txn{If: isAbsent(on(2, record)), Actions: []reference.Action{credit(account, 1<<50), b.Put(on(2, record), "paid")}})
	}
	b.expect(b.Commit(pay("17")), "committed")
	b.expect(b.Commit(pay("17")), "committed")
	b.expect(b.Commit(pay("18")), "aborted denied")
	b.expectData(account, fmt.Sprint(1<<60))
	b.expectData(on(2, "18"), "absent")
}

// W2443.
func TestGetsAreTooLargeOnlyInTheBranchThatIsTaken(t *testing.T) {
	b := newestBank(t)
	var gets []reference.Action
	for i := range 5 {
		key := on(0, fmt.Sprint("large", i, "/"))
		b.Commit(b.txn(b.Put(key, strings.Repeat("v", reference.MaxValue))))
		gets = append(gets, get(key))
	}
	b.expect(b.Commit(b.Sign("c1", reference.Txn{If: isAbsent(payee), Actions: gets})), "committed")
	b.expect(b.Commit(b.txn(gets...)), "aborted too large")
	b.expect(b.Commit(b.Sign("c1", reference.Txn{If: isAbsent(on(1, "never")), Actions: gets})), "aborted too large") // C2622
}

// W2441.
func TestAShortfallSaysWhetherItWasGuarded(t *testing.T) {
	underRules(t, func(b bank, _ bool) {
		pay := func() reference.Refusal {
			voted := b.Commit(b.Sign("c1", reference.Txn{Actions: b.payment(150, 0).Actions, Idempotency: reference.NewIdempotency("once")}))
			return must(reference.ParseResult(voted.Receipt().Result)).Vote.Refusal()
		}
		want := reference.Refusal{Fault: reference.Short, IsGuarded: b.Charter.Rules() >= charter.FourthRules}
		if first, again := pay(), pay(); first != want || again != want {
			t.Errorf("rules %d give %+v, and then %+v", b.Charter.Rules(), first, again)
		}
	})
}

// H2444.
func TestMemosExpireThoughEntriesAreMinutesApart(t *testing.T) {
	r, c := newRig(founded), referencetest.NewClient(founded, "c1", 0)
	r.amend(setRules(charter.FourthRules))
	r.call(c.Put(keyOf("a"), "1", referencetest.Idempotent("once")))
	for range 25 * 60 {
		r.now += reference.Time(2 * time.Minute)
		r.run()
	}
	if p := r.call(c.Put(keyOf("a"), "1", referencetest.Idempotent("once"))); p.Repeated {
		t.Error("the memo is still there after fifty hours")
	}
}
