package reference_test

import (
	"strings"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/reference/referencetest"
)

var quotaOfOneMiB = charter.Change{Kind: charter.SetTerm, Name: "quota-mib", Term: "1"}

// K18. Two values of one key use it up.
func TestAFirmThatHasUsedItsQuotaAddsNothing(t *testing.T) {
	b, large := newestBank(t), strings.Repeat("v", 600<<10)
	b.Amend(chartertest.Amended(b.Charter, quotaOfOneMiB))
	own, other, key := referencetest.NewClient(founded, "c1", 0), referencetest.NewClient(founded, "c2", 0), on(0, "large")
	pay := func(record string) *reference.Txn {
		return b.Sign("c5", reference.Txn{If: isAbsent(on(2, record)), Actions: append(b.payment(10, 0).Actions, b.Put(on(2, record), "paid"))})
	}
	b.expect(b.Commit(pay("17")), "committed")
	b.expect(b.Step(own.Put(key, large)), "ok")
	b.expect(b.Step(own.Put(key, large, referencetest.Idempotent("once"))), "ok")

	b.expect(b.Step(own.Put(key, "v")), "denied")
	b.expect(b.Step(own.Delete(on(0, "never"), referencetest.If(reference.StillAbsent))), "denied")
	b.expect(b.Commit(pay("18")), "aborted denied")
	b.expect(b.Commit(pay("17")), "committed")
	b.expect(b.Step(own.Put(key, large, referencetest.Idempotent("once"))), "ok")
	b.expect(b.Step(own.Put(elsewhere, "v")), "ok")
	b.expect(b.Step(other.Put(on(0, "theirs"), "v")), "ok")
	b.expectData(payer, "90")

	b.expect(b.Step(own.Delete(key)), "ok")
	b.expect(b.Step(own.Put(key, "v")), "denied")
	b.Wait(2 * time.Hour)
	b.expect(b.Step(own.Put(key, "v")), "ok")
}

// K18.
func TestDeniedWritesLeaveNoMoreThanTheQuota(t *testing.T) {
	r := newRig(founded)
	r.amend(setRules(charter.FourthRules), quotaOfOneMiB)
	flood := func(first uint64) int {
		for session := range uint64(100) {
			r.call(referencetest.NewClient(founded, "c2", first+session).Put(keyOf("own/"), "v"))
		}
		return r.items()
	}
	if before, after := flood(0), flood(100); after > before {
		t.Errorf("the state has grown from %d items to %d", before, after)
	}
}
