package gateway_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/export"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/session/batching"
)

// barringFees returns two sets of rules that give no right under fees/. The second gives none to any key that it does not name.
func barringFees() map[string][]charter.Rule {
	all := []string{charter.Everyone}
	return map[string][]charter.Rule{
		"open by default": {{Prefix: "fees/"}},
		"shut by default": {{Prefix: ""}, {Prefix: "acct/", Read: all, Write: all}, {Prefix: "pay/", Read: all, Write: all}, {Prefix: "day", Read: all, Write: all}},
	}
}

func underEachRules(t *testing.T, test func(t *testing.T, rules func(*charter.Draft))) {
	t.Parallel()
	for _, rules := range []uint16{charter.FifthRules, charter.SixthRules} {
		t.Run(fmt.Sprint("rules ", rules), func(t *testing.T) {
			t.Parallel()
			test(t, func(d *charter.Draft) { d.Rules = rules })
		})
	}
}

// repeatAfter has a named batch called denied and short under rules 5, funds its payer, and repeats it after a change.
func repeatAfter(t *testing.T, want string, change func(union, door)) {
	t.Parallel()
	for name, access := range barringFees() {
		t.Run(name, func(t *testing.T) {
			u, g := serving(t, 1, underFifthRules, func(d *charter.Draft) { d.Access = access })
			d := door{t, g}
			d.openTheDay()
			batch := []string{paying("fees/1", "a", "b", 1), paying("pay/1", "a", "b", 500)}
			d.wantOutcomes("denied short", batch, gateway.IdempotencyHeader, "one")
			d.want(200, "PUT", "/v1/kv/acct/a", "1000")
			change(u, d)
			d.wantOutcomes(want, batch, gateway.IdempotencyHeader, "one")
			d.holds("acct/a", "1000")
		})
	}
}

func TestUnderRules5TheRepeatOfANamedBatchPaysNothingAfterAGrant(t *testing.T) {
	repeatAfter(t, "short short", func(u union, d door) {
		d.amend(u, charter.Change{Kind: charter.SetAccess})
		eventually(d.T, "the shard has the amendment", func() bool { return d.send("PUT", "/v1/kv/fees/0", strings.NewReader("x")).code == 200 })
	})
}

// The repeat may not read the first record, and so cannot say that it is unpaid.
func TestTheRepeatOfANamedBatchPaysNothingAfterTheSwitchToRules6(t *testing.T) {
	repeatAfter(t, "unknown short", switchToRules6)
}

func switchToRules6(u union, d door) {
	d.amend(u, charter.Change{Kind: charter.SetTerm, Name: "rules", Term: "6"})
	c, claim := u.Client("c2"), session.Claim([]byte("fees/0"), "probe", []byte("probe"))
	eventually(d.T, "the shard goes by rules 6", func() bool { _, err := c.Txn(labtest.Context(d.T), claim); return err == nil })
}

func TestTheRepeatOfANamedBatchPaysNothingWhoseRecordWasDeleted(t *testing.T) {
	underEachRules(t, func(t *testing.T, rules func(*charter.Draft)) {
		_, g := serving(t, 4, rules)
		d := door{t, g}
		d.openTheDay()
		d.put("pay/3", "void")
		batch := []string{paying("pay/1", "a", "b", 1), paying("pay/2", "a", "b", 2), paying("pay/3", "a", "b", 4)}
		d.wantOutcomes("ok ok conflict", batch, gateway.IdempotencyHeader, "one")
		d.want(200, "DELETE", "/v1/kv/pay/1", "")
		d.want(200, "DELETE", "/v1/kv/pay/3", "")
		d.wantOutcomes("unknown ok unknown", batch, gateway.IdempotencyHeader, "one")
		d.holds("acct/a", "97")
		d.wantOutcomes("ok ok ok", batch, gateway.IdempotencyHeader, "two") // a new call may use those records again
		d.holds("acct/a", "92")
	})
}

func TestTheRepeatOfANamedBatchCallsNoPaymentAConflictWhoseRecordWasReplaced(t *testing.T) {
	underEachRules(t, func(t *testing.T, rules func(*charter.Draft)) {
		_, g := serving(t, 4, rules)
		d := door{t, g}
		d.openTheDay()
		for name, last := range map[string]string{"open": "ok", "closed": "short"} {
			d.put("pay/3"+name, "void")
			amount := map[string]int{"ok": 1, "short": 500}[last]
			batch := []string{paying("pay/1"+name, "a", "b", 1), paying("pay/2"+name, "a", "b", 2), paying("pay/3"+name, "a", "b", 4), paying("pay/4"+name, "a", "b", amount)}
			d.wantOutcomes("ok ok conflict "+last, batch, gateway.IdempotencyHeader, name)
			d.want(200, "PUT", "/v1/kv/pay/1"+name, "settled")
			d.want(200, "DELETE", "/v1/kv/pay/2"+name, "")
			d.put("pay/2"+name, "another")
			d.wantOutcomes("unknown unknown conflict "+last, batch, gateway.IdempotencyHeader, name)
		}
		d.holds("acct/a", "93")
	})
}

// unreadable lets the door's firm write under a prefix, and not read there.
func unreadable(prefix string) func(*charter.Draft) {
	return func(d *charter.Draft) {
		d.Access = []charter.Rule{{Prefix: prefix, Read: []string{"f2"}, Write: []string{"f1", "f2"}}}
	}
}

func TestAPayerThatMayNotReadItsRecordsPaysOnceUnderEachName(t *testing.T) {
	underEachRules(t, func(t *testing.T, rules func(*charter.Draft)) {
		u, g := serving(t, 4, rules, unreadable("inbox/"))
		d := door{t, g}
		d.openTheDay()
		d.want(200, "PUT", "/v1/kv/inbox/2", "void")
		batch := []string{paying("inbox/1", "a", "b", 1), paying("inbox/2", "a", "b", 2)}
		d.wantOutcomes("ok unknown", batch, gateway.IdempotencyHeader, "one")
		for _, record := range []string{"inbox/1", "inbox/2"} {
			must(u.Client("c2").Delete(labtest.Context(t), []byte(record)))
		}
		d.wantOutcomes("unknown unknown", batch, gateway.IdempotencyHeader, "one")
		d.holds("acct/a", "99")
		d.wantOutcomes("ok ok", batch, gateway.IdempotencyHeader, "two")
		d.holds("acct/a", "96")
	})
}

// holdFirstCopy begins a named call of two payments. It gives each of its transactions to be sent later, and then its outcomes.
func holdFirstCopy(u union) (held chan func(), ended chan []batching.Outcome) {
	return holdCopy(u, nil)
}

func holdCopy(u union, forbids func(*client.Transfer) error) (held chan func(), ended chan []batching.Outcome) {
	c := u.Client("c5")
	transact := func(txn client.Txn, done func(*client.TxnResult, error)) { c.StartTxn(txn, time.Minute, done) }
	held, ended = make(chan func(), 8), make(chan []batching.Outcome, 1)
	batching.Door{
		Name: "one", Self: u.Charter.Named("c5").ID, Charter: c.Charter, Now: time.Now, Claim: transact, Forbids: forbids,
		Probe:    func(_ []byte, done func(error)) { done(nil) },
		Get:      func(get client.Op, done func(*client.Result, error)) { c.Start(get, time.Minute, done) },
		Transact: func(txn client.Txn, done func(*client.TxnResult, error)) { held <- func() { transact(txn, done) } },
	}.Start([]client.Transfer{{Record: "pay/1", From: "acct/a", To: "acct/b", Amount: 1}, {Record: "pay/2", From: "acct/a", To: "acct/b", Amount: 2}},
		func(outcomes []batching.Outcome) { ended <- outcomes })
	return held, ended
}

func TestUnderRules5NoCopyCallsAPaymentAConflictThatTheFirstMayYetMake(t *testing.T) {
	t.Parallel()
	u, g := serving(t, 4, underFifthRules)
	d := door{t, g}
	d.openTheDay()
	d.put("pay/1", "void")
	held, _ := holdFirstCopy(u)
	<-held
	d.wantOutcomes("unknown ok", []string{paying("pay/1", "a", "b", 1), paying("pay/2", "a", "b", 2)}, gateway.IdempotencyHeader, "one")
}

func TestNoCopyOvertakesOneThatMayNotReadItsRecordsAfterAGrant(t *testing.T) {
	t.Parallel()
	u, g := serving(t, 1, unreadable("pay/"))
	d := door{t, g}
	d.openTheDay()
	held, ended := holdFirstCopy(u)
	late := <-held
	d.amend(u, charter.Change{Kind: charter.SetAccess})
	eventually(t, "the shard has the amendment", func() bool { return d.send("GET", "/v1/kv/pay/1", nil).code == 404 })
	d.wantOutcomes("unknown unknown", []string{paying("pay/1", "a", "b", 1), paying("pay/2", "a", "b", 2)}, gateway.IdempotencyHeader, "one")
	d.holds("acct/a", "100")
	late()
	select {
	case <-held:
		t.Error("the first copy sends another transaction")
	case <-ended:
	}
	d.holds("acct/a", "97")
}

// overtaken makes a named call of two payments. While its transaction is on its way, another copy pays, and a worker deletes the records.
func overtaken(t *testing.T, rules func(*charter.Draft), before func(union, door)) {
	u, g := serving(t, 4, rules)
	d := door{t, g}
	d.openTheDay()
	held, ended := holdFirstCopy(u)
	late := <-held
	before(u, d)
	d.wantOutcomes("ok ok", []string{paying("pay/1", "a", "b", 1), paying("pay/2", "a", "b", 2)}, gateway.IdempotencyHeader, "one")
	d.want(200, "DELETE", "/v1/kv/pay/1", "")
	d.want(200, "DELETE", "/v1/kv/pay/2", "")
	late()
	select {
	case <-held:
		t.Error("the late copy sends another transaction")
	case <-ended:
	}
	d.holds("acct/a", "97")
}

func TestAnOvertakenCopyOfABatchPaysNothingWhoseRecordWasDeleted(t *testing.T) {
	underEachRules(t, func(t *testing.T, rules func(*charter.Draft)) { overtaken(t, rules, func(union, door) {}) })
}

// The other copy then has only the first payment to make, and so sends another transaction.
func payingTheSecond(_ union, d door) { d.wantOutcomes("ok", []string{paying("pay/2", "a", "b", 2)}) }

func TestAnOvertakenCopyOfABatchPaysNothingThoughItIsSplitOtherwise(t *testing.T) {
	t.Parallel()
	overtaken(t, func(*charter.Draft) {}, payingTheSecond)
}

func TestUnderRules5AnOvertakenCopyOfABatchPaysNothingThoughItIsSplitOtherwise(t *testing.T) {
	t.Parallel()
	for name, access := range barringFees() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			overtaken(t, func(d *charter.Draft) { d.Rules, d.Access = charter.FifthRules, access }, payingTheSecond)
		})
	}
}

func TestACopyOfABatchFromBeforeTheSwitchToRules6PaysNothingOnceItIsOvertaken(t *testing.T) {
	t.Parallel()
	overtaken(t, underFifthRules, switchToRules6)
}

// The other copy's gateway forbids the second payment. The first copy must then make that, and only that.
func TestUnderRules5AnOvertakenCopyOfABatchPaysWhatIsLeft(t *testing.T) {
	t.Parallel()
	u, g := serving(t, 4, underFifthRules)
	d := door{t, g}
	d.openTheDay()
	finish := func(held chan func(), ended chan []batching.Outcome) {
		for {
			select {
			case send := <-held:
				send()
			case <-ended:
				return
			}
		}
	}
	held, ended := holdFirstCopy(u)
	late := <-held
	finish(holdCopy(u, func(t *client.Transfer) error { return map[string]error{"pay/2": client.ErrDenied}[t.Record] }))
	d.want(200, "DELETE", "/v1/kv/pay/1", "")
	late()
	finish(held, ended)
	d.holds("acct/a", "97")
}

// Payments with different floors share no transaction, so the first copy uses many turns before it dies.
func TestUnderRules5ALateCopyOfALongBatchSoonFindsItsTurn(t *testing.T) {
	t.Parallel()
	u, g := serving(t, 1, underFifthRules)
	d, c := door{t, g}, u.Client("c5")
	d.openTheDay()
	const all, paidFirst = 40, 21
	transfers := make([]client.Transfer, all)
	for i := range transfers {
		transfers[i] = client.Transfer{Record: fmt.Sprint("pay/", i), From: "acct/a", To: "acct/b", Amount: 1, Floor: int64(i % 2)}
	}
	send := func(most int64) (calls int64) {
		var sent, others atomic.Int64
		ended := make(chan []batching.Outcome, 1)
		batching.Door{
			Name: "one", Self: u.Charter.Named("c5").ID, Charter: c.Charter, Now: time.Now,
			Probe: func(_ []byte, done func(error)) { done(nil) },
			Get: func(get client.Op, done func(*client.Result, error)) {
				others.Add(1)
				c.Start(get, time.Minute, done)
			},
			Claim: func(txn client.Txn, done func(*client.TxnResult, error)) {
				others.Add(1)
				c.StartTxn(txn, time.Minute, done)
			},
			Transact: func(txn client.Txn, done func(*client.TxnResult, error)) {
				if sent.Add(1) > most {
					done(nil, client.ErrRefused)
				} else {
					c.StartTxn(txn, time.Minute, done)
				}
			},
		}.Start(transfers, func(outcomes []batching.Outcome) { ended <- outcomes })
		<-ended
		return others.Load()
	}
	send(paidFirst)
	if calls := send(1 + all - paidFirst); calls > 4*all {
		t.Errorf("the repeat takes %d gets and claims", calls)
	}
	d.holds("acct/a", "60")
}

// No key below the accounts may be named, so the copies cannot take turns.
func TestUnderRules5OnlyTheFirstCopyPaysIfTheyCannotTakeTurns(t *testing.T) {
	t.Parallel()
	access := []charter.Rule{{Prefix: ""}}
	for _, prefix := range []string{"acct/a", "acct/b", "pay/", "day"} {
		access = append(access, charter.Rule{Prefix: prefix, Read: []string{charter.Everyone}, Write: []string{charter.Everyone}})
	}
	u, g := serving(t, 4, underFifthRules, func(d *charter.Draft) { d.Access = access })
	d := door{t, g}
	d.openTheDay()
	held, ended := holdFirstCopy(u)
	late := <-held
	batch := []string{paying("pay/1", "a", "b", 1), paying("pay/2", "a", "b", 2)}
	d.wantOutcomes("unknown unknown", batch, gateway.IdempotencyHeader, "one")
	d.holds("acct/a", "100")
	late()
	<-ended
	d.wantOutcomes("ok ok", batch, gateway.IdempotencyHeader, "one")
	d.holds("acct/a", "97")
}

func TestAnInvalidPaymentLeavesANamedBatchsOthersShort(t *testing.T) {
	t.Parallel()
	_, d := openAccounts(t, "10")
	batch := []string{paying("pay/1", "a", "b", 50), strings.ReplaceAll(paying("pay/"+export.Reserved, "a", "b", 1), `\x00`, `\u0000`)}
	d.wantOutcomes("short invalid", batch, gateway.IdempotencyHeader, "one")
}

func TestWhereAllIsShutAnotherBatchUnderOneIdempotencyKeyPaysNothing(t *testing.T) {
	t.Parallel()
	_, g := serving(t, 1, underFifthRules, func(d *charter.Draft) { d.Access = barringFees()["shut by default"] })
	d := door{t, g}
	d.openTheDay()
	d.wantOutcomes("short", []string{paying("pay/1", "a", "b", 500)}, gateway.IdempotencyHeader, "one")
	d.wantOutcomes("unknown", []string{paying("pay/2", "a", "b", 1)}, gateway.IdempotencyHeader, "one")
	d.holds("acct/a", "100")
}

func TestUnderRules5TheRepeatOfABatchWithNoRightToAnyRecordPaysNothingAfterAGrant(t *testing.T) {
	t.Parallel()
	repeatAfterEveryGrant(t, barringFees()["shut by default"], "denied", "short", "100")
}

// Any right to the account lets a firm store that it was denied.
func TestUnderRules5TheRepeatOfABatchThatMayOnlyCreditItsPayerPaysNothingAfterAGrant(t *testing.T) {
	t.Parallel()
	others := []string{"f2"}
	repeatAfterEveryGrant(t, []charter.Rule{{Prefix: "acct/", Read: others, Write: others, Credit: []string{charter.Everyone}}}, "denied", "short", "100")
}

// Rules 5 store nothing for such a firm, so its repeat is a first copy.
func TestUnderRules5ABatchWithNoRightToItsPayerIsNotCalledUnpaid(t *testing.T) {
	t.Parallel()
	for _, prefix := range []string{"", "acct/"} {
		t.Run("shut "+prefix, func(t *testing.T) {
			others := []string{"f2"}
			repeatAfterEveryGrant(t, []charter.Rule{{Prefix: prefix, Read: others, Write: others}}, "unknown", "ok", "99")
		})
	}
}

func repeatAfterEveryGrant(t *testing.T, access []charter.Rule, first, again, left string) {
	u, g := serving(t, 1, underFifthRules, func(d *charter.Draft) { d.Access = access })
	d, batch := door{t, g}, []string{paying("fees/1", "a", "b", 1)}
	door{t, open(t, u.config(t, "c2"))}.openTheDay()
	d.wantOutcomes(first, batch, gateway.IdempotencyHeader, "one")
	d.amend(u, charter.Change{Kind: charter.SetAccess})
	eventually(t, "the shard has the amendment", func() bool {
		return d.send("POST", gateway.TxnPath, strings.NewReader(`{"then": [{"put": "acct/probe", "value": "x"}, {"put": "fees/0", "value": "x"}]}`)).code == 200
	})
	d.wantOutcomes(again, batch, gateway.IdempotencyHeader, "one")
	d.holds("acct/a", left)
}
