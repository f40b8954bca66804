package reference_test

import (
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/evidence/evidencetest"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/reference/referencetest"
	"quayside.example/ledgerwatch/wire"
)

var payRecord = on(2, "pay/17")

// recorded returns a payment that only a record guards.
func (b bank) recorded(record string, amount int64, waivers ...reference.Comparison) *reference.Txn {
	return b.Sign("c1", reference.Txn{If: append(waivers, isAbsent(record)...), Actions: append(b.payment(amount, 0).Actions, b.Put(record, "paid"))})
}

// losing makes some calls, and then restores shards to what they were before.
func (b bank) losing(calls func(), lost ...charter.Shard) {
	var backups []int
	for _, s := range lost {
		backups = append(backups, len(b.Shards[s].Outcomes))
	}
	calls()
	for i, s := range lost {
		b.restore(s, backups[i])
	}
	b.Wait(time.Minute)
}

func TestAnyShardThatHasKeptItsPartStopsARepeat(t *testing.T) {
	for name, c := range map[string]struct {
		lost         []charter.Shard
		payer, payee string
	}{
		"the record is lost": {[]charter.Shard{2}, "20", "180"}, // and the funds are gone, which must not make it short
		"and the payer":      {[]charter.Shard{2, 0}, "100", "180"},
		"and the payee":      {[]charter.Shard{2, 1}, "20", "100"},
	} {
		t.Run(name, func(t *testing.T) {
			b := newestBank(t)
			b.losing(func() { b.expect(b.Commit(b.recorded(payRecord, 80)), "committed") }, c.lost...)
			b.expect(b.Commit(b.recorded(payRecord, 80)), "aborted denied")
			b.expectData(payer, c.payer)
			b.expectData(payee, c.payee)
			b.expect(b.Commit(b.recorded(on(2, "pay/18"), 1)), "committed")
		})
	}
}

// inElse returns the same payment, made by the second branch.
func (b bank) inElse(record string, amount int64, waivers ...reference.Comparison) *reference.Txn {
	actions := append(b.payment(amount, 0).Actions, b.Put(record, "paid"))
	for i := range actions {
		actions[i].Else = true
	}
	exists := reference.Comparison{Key: []byte(record), Field: reference.FieldCreated, Relation: reference.Greater}
	return b.Sign("c1", reference.Txn{If: append(waivers, exists), Actions: actions})
}

func TestARecordGuardsAPaymentInTheSecondBranchToo(t *testing.T) {
	b := newestBank(t)
	b.losing(func() { b.Commit(b.inElse(payRecord, 10)) }, 2)
	b.expect(b.Commit(b.inElse(payRecord, 10)), "aborted denied")
	b.expect(b.Commit(b.recorded(payRecord, 10)), "aborted denied")
	b.expectData(payer, "90")

	kept := on(2, "pay/18")
	paidAt := b.Commit(b.inElse(kept, 10)).Vote.Revision
	for _, repeat := range []*reference.Txn{b.inElse(kept, 10), b.inElse(kept, 10, reference.Waiver([]byte(kept), paidAt))} {
		if again := b.Commit(repeat); again.Vote.State != reference.Committed || again.Vote.Else {
			t.Errorf("the repeat gets %+v", again.Vote)
		}
	}
	deletedAt := b.Commit(b.txn(reference.Action{Op: reference.Delete, Key: []byte(kept)})).Vote.Revision
	b.Commit(b.inElse(kept, 10, reference.Waiver([]byte(kept), deletedAt)))
	b.expectData(payer, "70")
}

func TestABareClaimNeedsNoRightAndWaitsInNoQueue(t *testing.T) {
	for rules, want := range map[int]reference.State{charter.FifthRules: reference.Aborted, charter.SixthRules: reference.Committed} {
		b := bankUnder(t, rules)
		b.Amend(chartertest.Amended(b.Charter, charter.Change{Kind: charter.SetAccess, Rules: []charter.Rule{{Prefix: payRecord, Write: []string{"c1"}}}}))
		claim := func(name string, bound uint64) *reference.Txn {
			below := reference.Comparison{Key: []byte(payRecord), Relation: reference.Less, Number: bound}
			return b.Sign("c2", reference.Txn{If: []reference.Comparison{below}, Idempotency: reference.NewIdempotency(name)})
		}
		if got := b.Commit(claim("one", 0)).Vote; got.State != want {
			t.Errorf("under rules %d it gets %+v", rules, got)
		}
		b.expect(b.Commit(claim("two", 1)), "aborted denied")
		b.expect(b.Prepare(b.recorded(payRecord, 10), 2), "prepared")
		if got := b.Prepare(claim("three", 0), 2); got.Status != reference.OK || got.Vote.State != reference.Aborted {
			t.Errorf("under rules %d, on a locked key, it gets %v", rules, got.Status)
		}
	}
}

// Programs from before the sixth rules cannot decode such a vote, and all must give the same results.
func TestUnderTheFifthRulesAVoteOnALostRecordIsNoReceipt(t *testing.T) {
	b := bankUnder(t, charter.FifthRules)
	fifth := charter.NewChecker(b.Charter)
	b.Amend(chartertest.Amended(b.Charter, setRules(charter.SixthRules)))
	b.losing(func() { b.Commit(b.recorded(payRecord, 10)) }, 2)
	anyProof := func(*charter.Checker, wire.Hash, []byte) (reference.Attestation, error) {
		return reference.Attestation{}, nil
	}
	for record, isLost := range map[string]bool{payRecord: true, on(2, "pay/18"): false} {
		receipt := b.Prepare(b.recorded(record, 1), 1).Receipt()
		if _, result, err := receipt.Open(charter.NewChecker(b.Charter), anyProof); err != nil || result.Vote.HasMetMark() != isLost {
			t.Fatalf("under the sixth rules, the vote on %s is %+v, %v", record, result, err)
		}
		if _, _, err := receipt.Open(fifth, anyProof); (err != nil) != isLost {
			t.Errorf("under the fifth rules, the vote on %s gives %v", record, err)
		}
	}
}

func TestTheFifthRulesKeepNoMark(t *testing.T) {
	b := bankUnder(t, charter.FifthRules)
	b.losing(func() { b.Commit(b.recorded(payRecord, 10)) }, 2)
	b.expect(b.Commit(b.recorded(payRecord, 10)), "committed")
	b.expectData(payer, "80")
}

func TestAMarkBarsNoRecordThatHasSurvivedOrWasDeletedOnPurpose(t *testing.T) {
	b := newestBank(t)
	remove := func() uint64 {
		return b.Commit(b.txn(reference.Action{Op: reference.Delete, Key: []byte(payRecord)})).Vote.Revision
	}
	b.Commit(b.recorded(payRecord, 10))
	first := remove()
	b.expect(b.Commit(b.recorded(payRecord, 10)), "committed") // with no restore it needs no waiver
	b.losing(func() {}, 2)
	if again := b.Commit(b.recorded(payRecord, 10)); again.Vote.State != reference.Committed || !again.Vote.Else {
		t.Fatalf("the repeat gets %+v", again.Vote)
	}
	second := remove()
	b.expect(b.Commit(b.recorded(payRecord, 10, reference.Waiver([]byte(payRecord), first))), "aborted denied")
	b.expect(b.Commit(b.recorded(payRecord, 10, reference.Waiver([]byte(payRecord), second))), "committed")
	b.expectData(payer, "70")
}

func TestAMarkLastsADayFromTheLastPaymentWithItsRecord(t *testing.T) {
	b := newestBank(t)
	b.Commit(b.recorded(payRecord, 10))
	b.Commit(b.txn(reference.Action{Op: reference.Delete, Key: []byte(payRecord)}))
	b.exchangeReports()
	b.live(day / 2)
	b.losing(func() { b.Commit(b.recorded(payRecord, 10)) }, 2)
	b.exchangeReports()
	b.live(day - time.Hour)
	b.expect(b.Commit(b.recorded(payRecord, 10)), "aborted denied")
	b.live(day/8 + 2*time.Hour)
	b.expect(b.Commit(b.recorded(payRecord, 10)), "committed")
}

// Only the payee's shard is left, and a payment is repeated apart from its batch.
func TestAPayeesShardMarksTheRecordsBeforeItsCredit(t *testing.T) {
	b := newestBank(t)
	neighbour, other := on(0, "neighbour"), on(2, "pay/18")
	b.Commit(b.txn(b.Put(neighbour, "0")))
	b.losing(func() {
		b.expect(b.Commit(b.Sign("c1", reference.Txn{If: slices.Concat(isAbsent(other), isAbsent(payRecord)), Actions: []reference.Action{
			evidencetest.Add(payer, -11, 0), b.Put(other, "paid"), credit(neighbour, 1), b.Put(payRecord, "paid"), credit(payee, 10),
		}})), "committed")
	}, 0, 2)
	b.expect(b.Commit(b.recorded(payRecord, 10)), "aborted denied")
	b.expect(b.Commit(b.recorded(other, 1)), "committed")
}

func TestAConsentCoversItsTransactionWithWaiversAndNoOtherComparison(t *testing.T) {
	b := newBooks(t)
	body := reference.Txn{If: isAbsent(payRecord), Actions: append(b.consented(10).Actions, b.Put(payRecord, "paid"))}
	body.Consents = b.consented(10, func(c *reference.Consent) { c.Terms = b.Sign("c3", body).Terms() }).Consents
	with := func(key string) *reference.Txn {
		waived := body
		waived.If = slices.Concat([]reference.Comparison{reference.Waiver([]byte(key), 7)}, body.If)
		return b.Sign("c3", waived)
	}
	b.expect(b.Commit(with(elsewhere)), "aborted denied")
	b.expect(b.Commit(with(payRecord)), "committed")
}

func TestTwoRequestsUnderOneIdempotencyKeyChangeNoKeyInCommon(t *testing.T) {
	b := newestBank(t)
	lower, higher := on(2, "a"), on(2, "b")
	b.Commit(b.txn(b.Put(lower, "0"), b.Put(higher, "0")))
	pay := func(from, to string) *reference.Txn {
		return b.Sign("c1", reference.Txn{Actions: []reference.Action{credit(from, -1), credit(to, 1)}, Idempotency: reference.NewIdempotency("once", []byte(from+to))})
	}
	b.expect(b.Commit(pay(payer, lower)), "committed")
	b.expect(b.Commit(pay(payer, higher)), "aborted idempotency key reused")
	b.expect(b.Step(referencetest.NewClient(founded, "c1", 1).Put(payer, "0", referencetest.Idempotent("once"))), "idempotency key reused")
	b.expect(b.Commit(pay(payee, higher)), "committed")
	b.expectData(payer, "99")
}

// The transaction has locked only its first memo, and the second is another request's.
func TestATransactionThatSpansTheSwitchEndsNoOthersMemo(t *testing.T) {
	b := bankUnder(t, charter.FifthRules)
	put := func(session int) evidencetest.Voted {
		return b.Step(referencetest.NewClient(founded, "c1", uint64(session)).Put(payer, "100", referencetest.Idempotent("once")))
	}
	put(1)
	payment := b.Sign("c1", reference.Txn{Actions: b.payment(10, 0).Actions, Idempotency: reference.NewIdempotency("once")})
	b.expect(b.Prepare(payment, 0), "prepared")
	b.Amend(chartertest.Amended(b.Charter, setRules(charter.SixthRules)))
	b.expect(b.Commit(payment), "committed")
	if again := put(2); !again.Repeated {
		t.Errorf("the put's repeat gets %v", again.Status)
	}
}

func TestASpentConsentIsNotCalledShort(t *testing.T) {
	b := newBooks(t)
	body := b.consented(80)
	b.expect(b.Commit(b.Sign("c3", body)), "committed")
	b.expect(b.Commit(b.Sign("c3", body)), "aborted denied")
}

func TestTheConsentOfARevokedClientCountsThoughItLendsNothingOnlyUnderTheFifthRules(t *testing.T) {
	for rules, want := range map[int]string{charter.FifthRules: "committed", charter.SixthRules: "aborted denied"} {
		b := bankUnder(t, rules)
		body := reference.Txn{Actions: b.payment(10, 0).Actions}
		body.Consents = b.consented(1, func(c *reference.Consent) { c.Terms = b.Sign("c1", body).Terms() }).Consents
		b.Amend(chartertest.Amended(b.Charter, charter.Change{Kind: charter.RevokeClient, Name: "c2"}))
		b.expect(b.Commit(b.Sign("c1", body)), want)
	}
}
