package main

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
)

// trueDealings has a pay b 60 at revision 20, and b pay a 10 at revision 30, of which its caller never hears.
func trueDealings() *Dealings {
	during := func(start time.Duration) Span { return Span{"f1", start, start + 1} }
	attempt := func(start time.Duration, record, from, to string, amount int64, outcome string, rev int64) *Attempt {
		return &Attempt{Span: during(start), Record: record, Mark: fmt.Sprint("m", int(start)), From: from, To: to, Amount: amount,
			If: []Change{{Key: record}}, Outcome: outcome, Rev: rev}
	}
	a := []Change{{"acct/a", "100", 10, false}, {"acct/a", "40", 20, false}, {"acct/a", "50", 30, false}}
	b := []Change{{"acct/b", "100", 10, false}, {"acct/b", "160", 20, false}, {"acct/b", "150", 30, false}}
	memo, noMemo := Change{"acct/memo", "0", 20, false}, Change{"acct/memo", "", 30, true}
	first, second := Change{"pay/1", "m2", 20, false}, Change{"pay/3", "m10", 30, false}
	d := &Dealings{
		Opening: []Change{a[0], b[0]},
		Attempts: []*Attempt{
			attempt(2, "pay/1", "acct/a", "acct/b", 60, wrote, 20),
			attempt(4, "pay/1", "acct/a", "acct/b", 60, otherwise, 22),
			attempt(6, "pay/2", "acct/a", "acct/b", 45, short, 24),
			attempt(8, "pay/3", "acct/b", "acct/a", 10, refused, 0),
			attempt(10, "pay/3", "acct/b", "acct/a", 10, unknown, 0),
		},
		Readings: []*Reading{
			{Span: during(4), What: "snapshot", Rev: 21, Fresh: true, Cut: true},
			{Span: during(12), What: "range", Rev: 21, Prefix: "acct/", Records: []Change{a[1], b[1], memo}},
			{Span: during(14), What: "get", Rev: 30, Keys: []string{"pay/3"}, Fresh: true, Records: []Change{second}},
			{Span: during(16), What: "txn", Rev: 35, Keys: []string{"acct/b", "acct/a"}, Fresh: true, Records: []Change{a[2], b[2]}},
			{Span: during(6), What: viaSTM + "read", Rev: 15, Keys: []string{"acct/a"}, Since: 2, Records: a[:1]},
		},
		Feeds: []*Feed{{Prefix: "acct/", After: 10, Batches: []Batch{
			{Rev: 15}, {Rev: 25, Changes: []Change{b[1], a[1], memo}}, {Rev: 40, Changes: []Change{a[2], b[2], noMemo}},
		}}},
		Records:    []Change{first, second},
		Statements: map[string][]Change{"acct/a": a, "acct/b": b},
	}
	d.Attempts[0].Memo, d.Attempts[4].Memo = memo, noMemo
	return d
}

func TestJudgeOfBooksFindsWhatIsPlanted(t *testing.T) {
	if found := judgeBooks(trueDealings()); found != nil {
		t.Fatalf("true dealings break %v", found)
	}
	batches := func(d *Dealings) []Batch { return d.Feeds[0].Batches }
	for _, test := range []struct {
		name   string
		broken promise
		plant  func(d *Dealings)
	}{
		{"half a payment", paidWhole, func(d *Dealings) { d.Statements["acct/b"] = d.Statements["acct/b"][:2] }},
		{"money from nothing", paidWhole, func(d *Dealings) { d.Statements["acct/a"][2].Value = "51" }},
		{"halves at two revisions", paidWhole, func(d *Dealings) { d.Statements["acct/a"][2].Rev++ }},
		{"money moves with no record", paidWhole, func(d *Dealings) { d.Records = d.Records[:1] }},
		{"an invented record", paidWhole, func(d *Dealings) { d.Records = append(d.Records, Change{"pay/9", "x", 50, false}) }},
		{"a broken floor", floorsHold, func(d *Dealings) { d.Attempts[0].Floor = 41 }},
		{"short with funds", floorsHold, func(d *Dealings) { d.Attempts[2].Amount = 40 }},
		{"short by an earlier balance", floorsHold, func(d *Dealings) { d.Attempts[2].Span = Span{"f1", 20, 21} }},
		{"short by a later balance", floorsHold, func(d *Dealings) { d.Attempts[2].Span = Span{"f1", 0, 1} }},
		{"short at a revision with funds", floorsHold, func(d *Dealings) { d.Attempts[2].Rev = 31 }},
		{"a repeat has another answer", paidOnce, func(d *Dealings) {
			d.Attempts[2].HasKey = true
			again := *d.Attempts[2]
			again.Rev++
			d.Attempts = append(d.Attempts, &again)
		}},
		{"slips are missing", snapshotTrue, func(d *Dealings) {
			d.Attempts[0].Slips, d.Readings = 2, append(d.Readings, &Reading{Rev: 21, Prefix: slipPrefix})
		}},
		{"paid twice", paidOnce, func(d *Dealings) { d.Attempts[1].Outcome = wrote }},
		{"a repeat hears short", paidOnce, func(d *Dealings) { d.Attempts[1].Outcome = short }},
		{"refused and applied", outcomeTrue, func(d *Dealings) { d.Records[1].Value = "m8" }},
		{"short and applied", outcomeTrue, func(d *Dealings) { d.Attempts[4].Outcome = short }},
		{"acknowledged and lost", outcomeTrue, func(d *Dealings) { d.Attempts[2].Outcome = wrote }},
		{"an odd answer", outcomeTrue, func(d *Dealings) { d.Attempts[3].Outcome = odd }},
		{"the wrong branch", serializable, func(d *Dealings) { d.Attempts[2].Outcome = otherwise }},
		{"a lost update", serializable, func(d *Dealings) { d.Attempts[4].If = []Change{{Key: "acct/a", Rev: 10}} }},
		{"a record, and then balances without it", serializable, func(d *Dealings) { d.Readings[3].Rev, d.Readings[3].Records = 25, d.Readings[1].Records[:2] }},
		{"a payment is seen before it is sent", serializable, func(d *Dealings) { d.Attempts[4].Span = Span{"f1", 30, 31} }},
		{"a get misses an add that is not in flight", serializable, func(d *Dealings) {
			d.Readings = append(d.Readings, &Reading{Span: Span{"f1", 4, 5}, What: "http get", Rev: 10, Keys: []string{"acct/a"}, Fresh: true, Records: d.Opening[:1]})
		}},
		{"STM misses an acknowledged payment", stmWorks, func(d *Dealings) { d.Readings[4].Since = 4 }},
		{"STM reads at another revision", stmWorks, func(d *Dealings) { d.Readings[4].Rev = 20 }},
		{"STM loses an update", stmWorks, func(d *Dealings) {
			d.Attempts[4].Mark, d.Records[1].Value, d.Attempts[4].If = viaSTM, viaSTM, []Change{{Key: "acct/a", Rev: 10}}
		}},
		{"a split range", snapshotTrue, func(d *Dealings) { d.Readings[1].Records[1] = d.Opening[1] }},
		{"a key is left out", snapshotTrue, func(d *Dealings) { d.Readings[1].Records = d.Readings[1].Records[:2] }},
		{"keys out of order", snapshotTrue, func(d *Dealings) { slices.Reverse(d.Readings[1].Records) }},
		{"a stale snapshot", snapshotTrue, func(d *Dealings) { d.Readings[0].Rev = 19 }},
		{"a write falls under a cut-off", snapshotTrue, func(d *Dealings) { d.Readings[0].Span = Span{"f1", 0, 1} }},
		{"a gap", watchTrue, func(d *Dealings) { batches(d)[1].Changes = nil }},
		{"a lost delete", watchTrue, func(d *Dealings) { batches(d)[2].Changes = batches(d)[2].Changes[:2] }},
		{"a repeated batch", watchTrue, func(d *Dealings) { d.Feeds[0].Batches = append(batches(d), batches(d)[2]) }},
		{"a batch's revision runs ahead", watchTrue, func(d *Dealings) { batches(d)[0].Rev = 20 }},
		{"a batch's revision falls", watchTrue, func(d *Dealings) { batches(d)[0].Rev = 9 }},
		{"changes out of order", watchTrue, func(d *Dealings) {
			d.Feeds[0].Batches = []Batch{{Rev: 40, Changes: slices.Concat(batches(d)[2].Changes, batches(d)[1].Changes)}}
		}},
	} {
		d := trueDealings()
		test.plant(d)
		if found := judgeBooks(d); !slices.ContainsFunc(found, func(b breach) bool { return b.promise == test.broken }) {
			t.Errorf("%s must break promise %d, and the judge finds %v", test.name, test.broken, found)
		}
	}
}

func TestAReceiptMustSayWhatWasDone(t *testing.T) {
	const text = `Transaction 77 was signed by gateway-f1 of firm f1, at noon by its own clock.
FINAL: it was committed at revision 20, and its comparisons held.
  did:     add -60 to "acct/a", leaving at least 0
  did:     add 60 to "acct/b"
  did:     put "pay/1" (2 bytes)
Servers s3 of firm f3, s4 of firm f4 and s2 of firm f2 signed entry 9 of shard 2, in epoch 1.`
	a := trueDealings().Attempts[0]
	if !a.isToldBy(text) {
		t.Error("a true receipt is rejected")
	}
	for right, wrong := range map[string]string{
		"FINAL": "", "revision 20": "revision 201", "add 60": "add 6", "did:     put": "did not: put", "firm f4": "firm f3", "firm f1": "firm f5",
	} {
		if a.isToldBy(strings.Replace(text, right, wrong, 1)) {
			t.Errorf("a receipt with %q for %q is accepted", wrong, right)
		}
	}
}

// skewedDealings has two payments between different accounts. The second begins after the first is answered, and has the lower revision.
func skewedDealings() *Dealings {
	d := &Dealings{Records: []Change{{"pay/1", "1", 90, false}, {"pay/2", "2", 50, false}}, Statements: map[string][]Change{}, Attempts: []*Attempt{
		{Span: Span{"f1", 2, 3}, Record: "pay/1", Mark: "1", From: "a", To: "b", Amount: 1, Outcome: wrote, Rev: 90},
		{Span: Span{"f1", 4, 5}, Record: "pay/2", Mark: "2", From: "c", To: "d", Amount: 1, Outcome: wrote, Rev: 50},
	}}
	for _, c := range []Change{{"a", "99", 90, false}, {"b", "101", 90, false}, {"c", "99", 50, false}, {"d", "101", 50, false}} {
		opening := Change{c.Key, "100", 10, false}
		d.Opening, d.Statements[c.Key] = append(d.Opening, opening), []Change{opening, c}
	}
	return d
}

func TestJudgeOfBooksHoldsRealTimeAcrossKeys(t *testing.T) {
	// This reader runs beside both payments, and sees only the later. Each key by itself, and the order of revisions, allow that.
	reader := func(d *Dealings) *Reading {
		return &Reading{Span: Span{"f2", 1, 6}, What: "txn", Rev: 60, Keys: []string{"a", "c"}, Fresh: true, Records: []Change{d.Opening[0], d.Statements["c"][1]}}
	}
	// So does this payment, by the order of the versions that it leaves.
	payer := func(d *Dealings) *Attempt {
		a := &Attempt{Span: Span{"f2", 1, 6}, Record: "pay/3", Mark: "3", From: "a", To: "c", Amount: 5, Outcome: wrote, Rev: 60}
		d.Attempts, d.Records = append(d.Attempts, a), append(d.Records, Change{"pay/3", "3", 60, false})
		d.Statements["a"] = []Change{d.Opening[0], {"a", "95", 60, false}, {"a", "94", 90, false}}
		d.Statements["c"] = append(d.Statements["c"], Change{"c", "104", 60, false})
		return a
	}
	for _, test := range []struct {
		name      string
		isAllowed bool
		plant     func(d *Dealings)
	}{
		{"revisions against real time", true, func(*Dealings) {}},
		{"a read at a revision", true, func(d *Dealings) { d.Readings = []*Reading{reader(d)}; d.Readings[0].Fresh = false }},
		{"adds, which commute", true, func(d *Dealings) { payer(d) }},
		{"a transaction that reads a snapshot", false, func(d *Dealings) { d.Readings = []*Reading{reader(d)} }},
		{"a swap that compares one", false, func(d *Dealings) { payer(d).If = []Change{d.Opening[0], {Key: "c", Rev: 50}} }},
	} {
		d := skewedDealings()
		test.plant(d)
		found := judgeBooks(d)
		isCircle := len(found) == 1 && found[0].promise == serializable && strings.Contains(found[0].text, "the last before the first")
		if test.isAllowed && found != nil || !test.isAllowed && !isCircle {
			t.Errorf("%s: the judge finds %v", test.name, found)
		}
	}
}
