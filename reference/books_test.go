package reference_test

import (
	"fmt"
	"math"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/reference/referencetest"
)

const issued = charter.IssuedPrefix + "acct/"

var ofF2, ofF3, unopened = on(0, "acct/f2/"), on(1, "acct/f3/"), on(2, "acct/f2/new")

// newBooks has 100 in an account of each of f2 and f3. Only f1 may issue.
func newBooks(t *testing.T) bank {
	b := newestBank(t)
	b.Commit(b.txn(b.Put(ofF2, "100"), b.Put(ofF3, "100"), b.Put(issued, "0")))
	everyone := []string{charter.Everyone}
	b.Amend(chartertest.Amended(b.Charter, charter.Change{Kind: charter.SetAccess, Rules: []charter.Rule{
		{Prefix: "acct/", Balanced: true, Floor: "0", Opening: "200", Issuers: []string{"f1"}},
		{Prefix: "acct/f2/", Read: []string{"f2"}, Write: []string{"f2"}, Credit: everyone},
		{Prefix: "acct/f3/", Read: []string{"f3"}, Write: []string{"f3"}, Credit: everyone, Floor: "-50"},
	}}))
	return b
}

func (b bank) by(client string, actions ...reference.Action) *reference.Txn {
	return b.Sign(client, reference.Txn{Actions: actions})
}

func opening(b bank, key string) reference.Action {
	a := reference.Action{Op: reference.Put, Key: []byte(key)}
	a.SetValue(reference.OpeningValue())
	b.Values[a.Value] = reference.OpeningValue()
	return a
}

func TestNoTransactionChangesTheTotalOfABook(t *testing.T) {
	b := newBooks(t)
	otherwise := credit(ofF3, 1)
	otherwise.Else = true
	for name, actions := range map[string][]reference.Action{
		"a credit alone":          {credit(ofF3, 1)},
		"a debit alone":           {credit(ofF2, -1)},
		"in the other branch":     {credit(ofF2, -1), credit(ofF3, 1), otherwise},
		"a sum that wraps round":  {credit(ofF2, math.MaxInt64), credit(on(1, "acct/f2/b"), math.MaxInt64), credit(unopened, 2)},
		"a debit outside":         {credit(payer, -1), credit(ofF2, 1)},
		"an issue by no issuer":   {credit(ofF2, 1), credit(issued, 1)},
		"a put":                   {b.Put(unopened, "5")},
		"an opening of an opened": {opening(b, ofF2)},
		"a delete":                {{Op: reference.Delete, Key: []byte(ofF2)}},
		"a put of the issues":     {b.Put(issued, "5")},
	} {
		if v := b.Commit(b.by("c2", actions...)); v.Vote.State != reference.Aborted || v.Vote.Cause != reference.CauseDenied {
			t.Errorf("%s: %+v", name, v.Vote.Verdict)
		}
	}
	b.expect(b.Commit(b.by("c1", credit(ofF2, 7))), "aborted denied")
	b.expect(b.Commit(b.by("c1", credit(issued, 7))), "aborted denied")
	b.expect(b.Commit(b.by("c1", credit(ofF2, 7), credit(issued, 7))), "committed")
	b.expect(b.Commit(b.by("c2", opening(b, unopened))), "committed")
	b.expect(b.Commit(b.by("c2", credit(ofF2, -7), credit(unopened, 7))), "committed")
	for key, want := range map[string]string{ofF2: "100", ofF3: "100", unopened: "7", issued: "7"} {
		b.expectData(key, want)
	}
}

func TestASingleWriteOnlyOpensAnAccount(t *testing.T) {
	b := newBooks(t)
	c := referencetest.NewClient(b.Charter, "c2", 1)
	opens := func(w *referencetest.Call) {
		w.Beside = reference.OpeningValue()
		w.SetValue(w.Beside)
	}
	for i, call := range []referencetest.Call{c.Put(unopened, "5"), c.Put(ofF2, "5"), c.Put(ofF2, "0", opens), c.Delete(ofF2), c.Delete(issued), c.Put(issued, "0", opens)} {
		if got := b.Union.Run(call.Shard(b.Charter), call).Results[0].Status; got != reference.Denied {
			t.Errorf("write %d: %v", i, got)
		}
	}
	if got := b.Union.Run(2, c.Put(unopened, "0", opens)).Results[0].Status; got != reference.OK {
		t.Errorf("the opening: %v", got)
	}
}

func TestNoDebitPassesTheChartersFloor(t *testing.T) {
	b := newBooks(t)
	b.expect(b.Commit(b.by("c2", credit(ofF2, -101), credit(ofF3, 101))), "committed short")
	b.expect(b.Commit(b.by("c3", credit(ofF3, -151), credit(ofF2, 151))), "committed short")
	b.expect(b.Commit(b.by("c3", credit(ofF3, -150), credit(ofF2, 150))), "committed")
	b.expect(b.Commit(b.by("c2", credit(ofF2, -1), credit(ofF3, 1))), "committed")
	b.expectData(ofF3, "-49")
}

// consented returns a body that debits f2 and f3, with the consent of c2 after some edits.
func (b bank) consented(amount int64, edits ...func(*reference.Consent)) reference.Txn {
	body := reference.Txn{Actions: []reference.Action{credit(ofF2, -amount), credit(ofF3, amount)}}
	c := reference.Consent{Terms: b.Sign("c3", body).Terms(), Expires: b.Now + reference.Time(reference.LongestConsent)}
	copy(c.Nonce[:], fmt.Sprint(len(b.Shards[0].Outcomes)))
	for _, edit := range edits {
		edit(&c)
	}
	c.Sign(referencetest.NewClient(b.Charter, "c2", 0).Signer)
	body.Consents = []reference.Consent{c}
	return body
}

func TestAConsentAppliesOnce(t *testing.T) {
	b := newBooks(t)
	body := b.consented(10)
	rival := b.Sign("c4", body)
	votes := []reference.Receipt{b.Prepare(rival, 0).Receipt(), b.Prepare(rival, 1).Receipt()}
	b.expect(b.Commit(b.Sign("c3", body)), "committed")
	outcome := b.Ask(rival, 0, votes...)
	b.expect(outcome, "aborted denied")
	b.expect(b.Ask(rival, 1, outcome.Receipt()), "aborted denied")
	for range 30 {
		b.expect(b.Commit(b.Sign("c3", body)), "aborted denied")
		b.Wait(time.Hour)
	}
	b.expectData(ofF2, "90")
	b.expectData(ofF3, "110")
}

func TestAConsentOutlastsAShortfall(t *testing.T) {
	b := newBooks(t)
	body := b.consented(120)
	b.expect(b.Commit(b.Sign("c3", body)), "committed short")
	b.expect(b.Commit(b.by("c3", credit(ofF3, -20), credit(ofF2, 20))), "committed")
	b.expect(b.Commit(b.Sign("c3", body)), "committed")
	b.expectData(ofF2, "0")
}

func TestAConsentIsForOneTransactionSenderTimeAndEra(t *testing.T) {
	for name, spoil := range map[string]func(bank) reference.Txn{
		"another amount": func(b bank) reference.Txn {
			return reference.Txn{Actions: b.consented(11).Actions, Consents: b.consented(10).Consents}
		},
		"another decider": func(b bank) reference.Txn {
			body := b.consented(10)
			body.DecidingKey = []byte(ofF3)
			return body
		},
		"a forgery": func(b bank) reference.Txn {
			body := b.consented(10)
			body.Consents[0].Nonce[15]++
			return body
		},
		"another firm": func(b bank) reference.Txn { return b.consented(10, func(c *reference.Consent) { c.For = "f4" }) },
		"too long ago": func(b bank) reference.Txn {
			return b.consented(10, func(c *reference.Consent) { c.Expires = b.Now - 1 })
		},
		"too far ahead": func(b bank) reference.Txn {
			return b.consented(10, func(c *reference.Consent) { c.Expires += 3600 * second })
		},
		"a revoked client": func(b bank) reference.Txn {
			b.Amend(chartertest.Amended(b.Charter, charter.Change{Kind: charter.RevokeClient, Name: "c2"}))
			return b.consented(10)
		},
		"a recovery that lost its use": func(b bank) reference.Txn {
			body, backup := b.consented(10), len(b.Shards[0].Outcomes)
			b.expect(b.Commit(b.Sign("c3", body)), "committed")
			b.restore(0, backup)
			b.Wait(time.Minute)
			return body
		},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBooks(t)
			b.expect(b.Commit(b.Sign("c3", spoil(b))), "aborted denied")
			b.expectData(ofF2, "100")
		})
	}
}

func TestAConsentLendsNoGet(t *testing.T) {
	b := newBooks(t)
	body := reference.Txn{Actions: []reference.Action{get(ofF2), b.Put(elsewhere, "x")}}
	body.Consents = b.consented(1, func(c *reference.Consent) { c.Terms = b.Sign("c3", body).Terms() }).Consents
	b.expect(b.Commit(b.Sign("c3", body)), "aborted denied")
}
