package gateway_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	etcd "go.etcd.io/etcd/client/v3"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// These tests repeat calls whose first copies went by rules 3. A client sends what a gateway of that time sent, and so leaves the same memos.
// Package reference tests that a memo outlasts the switch.

// upgraded returns a union that was founded under rules 3, with its gateway.
func upgraded(t *testing.T) (union, door) {
	u := union{labtest.InProcess(t, 4, 4, 5, 4, func(d *charter.Draft) { d.Rules = charter.FourthRules - 1 })}
	u.Amend(charter.Change{Kind: charter.SetTerm, Name: "rules", Term: fmt.Sprint(charter.FifthRules)})
	return u, door{t, open(t, u.config(t, "c1"))}
}

// sendChain makes the two tries of a transaction that compares one value, which holds. Gateways since 13fd760d first claimed its lowest key.
func sendChain(t *testing.T, c *client.Client, txn client.Txn, name string, claimed []byte) uint64 {
	return must(c.Txn(labtest.Context(t), beginChain(t, c, txn, name, claimed))).Revision
}

// beginChain makes only the first of those tries, and returns the second.
func beginChain(t *testing.T, c *client.Client, txn client.Txn, name string, claimed []byte) client.Txn {
	day, terms := txn.If[0].Key, wire.Sum(txn.Terms())
	never := []client.Compare{{Key: day, Relation: client.Less}}
	if claimed != nil {
		always := client.Compare{Key: claimed, Relation: client.NotEqual, Number: -1}
		must(c.Txn(labtest.Context(t), client.Txn{
			If: append(never, always), Then: []client.Action{{Kind: client.Delete, Key: day}}, IdempotencyKey: name, IdempotencyBody: append(terms[:], "claim"...),
		}))
	}
	try := client.Txn{If: never, Else: []client.Action{{Kind: client.Get, Key: day}}, IdempotencyKey: name, IdempotencyBody: terms[:]}
	try.Then = []client.Action{{Kind: client.Delete, Key: day}} // never taken; a caller's transaction that only reads would leave no memo
	read := must(c.Txn(labtest.Context(t), try))
	try.If, try.Then = []client.Compare{{Key: day, Number: int64(read.Effects[0].Revision)}}, txn.Then
	try.IdempotencyKey = fmt.Sprint(wire.Sum([]byte(name)), "\n", 1)
	return try
}

// W2209. The old gateway has died between its tries.
func TestAChainThatWasLeftGoesOnOnceAndNotLongAfter(t *testing.T) {
	t.Parallel()
	u, d := upgraded(t)
	d.openTheDay()
	for _, name := range []string{"prompt", "late"} {
		beginChain(t, u.Client("c5"), guarded, name, []byte("acct/a"))
	}
	paid := d.txn("then", guardedPayment, gateway.IdempotencyHeader, "prompt")
	later := time.Now().Add(2 * time.Hour)
	u.Amend(charter.Change{Kind: charter.SetTerm, Name: "start", Term: later.UTC().Format(time.RFC3339)})
	eventually(t, "two hours have passed", func() bool { return d.put("other", "v") > uint64(reference.TimeOf(later.Add(-time.Minute))) })
	for range 2 {
		if got := d.want(503, "POST", gateway.TxnPath, guardedPayment, gateway.IdempotencyHeader, "late"); !strings.Contains(got.body, "left unfinished") {
			t.Error(got.body)
		}
		d.repeats(paid.Revision, guardedPayment, "prompt")
	}
	d.holds("acct/a", "99")
}

// L2500.
func TestARepeatFindsTheMemosOfAnEarlierProgram(t *testing.T) {
	t.Parallel()
	u, d := upgraded(t)
	c := u.Client("c5")
	d.openTheDay()
	older, old := sendChain(t, c, guarded, "older", nil), sendChain(t, c, guarded, "old", []byte("acct/a"))
	for _, day := range []string{"open", "closed"} {
		d.want(200, "PUT", "/v1/kv/day", day)
		d.repeats(older, guardedPayment, "older")
		d.repeats(old, guardedPayment, "old")
	}
	d.holds("acct/a", "98")
}

// L3362.
func TestAnOldGatewaysTxnThatReadsThePastAppliesOnce(t *testing.T) {
	t.Parallel()
	u, d := upgraded(t)
	at := int64(d.put("day", "open"))
	booking := client.Txn{If: guarded.If, Then: []client.Action{{Kind: client.Put, Key: []byte("booked"), Value: []byte("yes")}}}
	for name, claimed := range map[string][]byte{"older": nil, "old": []byte("booked")} {
		first := sendChain(t, u.Client("c5"), booking, name, claimed)
		again := dial(t, d.Gateway, nil).Txn(named(t, name)).If(etcd.Compare(etcd.Value("day"), "=", "open"))
		if uint64(must(again.Then(etcd.OpGet("day", etcd.WithRev(at)), etcd.OpPut("booked", "yes")).Commit()).Header.Revision) != first {
			t.Errorf("the repeat of %q has applied", name)
		}
	}
}

// The first copy's memo stands for the Txn without its reads of the past.
func TestATxnThatReadsThePastIsRepeatedAcrossTheSwitch(t *testing.T) {
	t.Parallel()
	_, d := upgraded(t)
	at, c := int64(d.put("eur", "1.10")), dial(t, d.Gateway, nil)
	first := must(c.Txn(named(t, "once")).Then(etcd.OpPut("trade", "booked")).Commit())
	again := must(c.Txn(named(t, "once")).Then(etcd.OpGet("eur", etcd.WithRev(at)), etcd.OpPut("trade", "booked")).Commit())
	if again.Header.Revision != first.Header.Revision {
		t.Error("the repeat has applied")
	}
}

// W2507. The first copy went as a plain write, on the condition that the key was absent.
func TestABlankPutIsRepeatedAcrossTheSwitch(t *testing.T) {
	t.Parallel()
	u, d := upgraded(t)
	must(u.Client("c5").Do(labtest.Context(t), client.Op{Kind: client.Put, Key: []byte("k"), If: true, IdempotencyKey: "once"}))
	if got := d.want(200, "PUT", "/v1/kv/k", "", gateway.IdempotencyHeader, "once", "Content-Type", "application/json"); got.header.Get(gateway.RepeatedHeader) != "true" {
		t.Errorf("the repeat has %v", got.header)
	}
}
