package reference_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/reference/referencetest"
)

var quotaOfOneMiB = charter.Change{Kind: charter.SetTerm, Name: "quota-mib", Term: "1"}

// underEachQuota runs a test under the rules that free a quota by the shard's clock, and under those that free it by age.
func underEachQuota(t *testing.T, test func(t *testing.T, rules int)) {
	for _, rules := range []int{charter.FifthRules, reference.NewestRules} {
		t.Run(fmt.Sprint("rules ", rules), func(t *testing.T) { test(t, rules) })
	}
}

// K18. Two values of one key use it up.
func TestAFirmThatHasUsedItsQuotaAddsNothing(t *testing.T) { underEachQuota(t, useUpAQuota) }

func useUpAQuota(t *testing.T, rules int) {
	b, large := bankUnder(t, rules), strings.Repeat("v", 600<<10)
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
	b.live(2 * time.Hour)
	b.expect(b.Step(own.Put(key, "v")), "ok")
}

// K18.
func TestFutileWritesLeaveOnlySoMuch(t *testing.T) {
	for name, isAtQuota := range map[string]bool{"no right": false, "no room": true} {
		t.Run(name, func(t *testing.T) {
			r, key := newRig(founded), keyOf("own/")
			if r.amend(setRules(charter.FourthRules)); isAtQuota {
				r.amend(quotaOfOneMiB)
				key = keyOf("absent")
			}
			process := func(n uint64) *referencetest.Client { return referencetest.NewClient(founded, "c2", n) }
			r.call(process(1000).Put(keyOf("large"), strings.Repeat("v", reference.MaxValue)))
			flood := func(first uint64) int {
				for n := range uint64(300) {
					r.call(process(first + n).Delete(key))
				}
				return r.items()
			}
			if before, after := flood(0), flood(300); after > before {
				t.Errorf("the state has grown from %d items to %d", before, after)
			}
			if p := r.call(process(1001).Put(key, "v")); p.Status != reference.Unheeded {
				t.Error("a denial that is not remembered is", p.Status)
			}
			if p := r.call(process(1002).Delete(keyOf("large"))); p.Revision == 0 {
				t.Error("a delete is", p.Status)
			}
		})
	}
}

// H3101, H3103. A firm's large record is deleted while the quota is lifted, or is from before the quota.
func TestAQuotaCountsOnlyWhatAFirmHasAddedAndKeeps(t *testing.T) { underEachQuota(t, setAQuotaLate) }

func setAQuotaLate(t *testing.T, rules int) {
	for _, isLifted := range []bool{true, false} {
		b, own, key := bankUnder(t, rules), referencetest.NewClient(founded, "c1", 0), on(0, "large")
		setQuota := func(mib string) {
			b.Amend(chartertest.Amended(b.Charter, charter.Change{Kind: charter.SetTerm, Name: "quota-mib", Term: mib}))
		}
		if isLifted {
			setQuota("1")
		}
		b.expect(b.Step(own.Put(key, strings.Repeat("v", reference.MaxValue))), "ok")
		setQuota(map[bool]string{true: "0", false: "1"}[isLifted])
		if b.expect(b.Step(own.Delete(key)), "ok"); isLifted {
			b.live(2 * time.Hour)
			setQuota("1")
		}
		b.expect(b.Step(own.Put(key, "v")), "ok")
	}
}
