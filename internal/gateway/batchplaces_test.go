package gateway_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/internal/session/batching"
)

// setAccess returns once the only shard has some rules, as the status of a get under fees/ shows.
func (d door) setAccess(u union, rules []charter.Rule, status int) {
	d.amend(u, charter.Change{Kind: charter.SetAccess, Rules: rules})
	eventually(d.T, "the shard has the amendment", func() bool {
		return d.send("POST", gateway.TxnPath, strings.NewReader(`{"then": [{"put": "fees/0", "value": "x"}]}`)).code == status
	})
}

// payTwoCalls has one named call paid and one called short. It then takes away all that would stop new calls from paying both.
func (d door) payTwoCalls() (repeat func(want string)) {
	send := func(want string) {
		d.Helper()
		paid, short, _ := strings.Cut(want, " ")
		d.wantOutcomes(paid, []string{paying("pay/1", "a", "b", 1)}, gateway.IdempotencyHeader, "one")
		d.wantOutcomes(short, []string{paying("pay/2", "a", "b", 500)}, gateway.IdempotencyHeader, "two")
	}
	send("ok short")
	d.want(200, "DELETE", "/v1/kv/pay/1", "")
	d.want(200, "PUT", "/v1/kv/acct/a", "1000")
	return func(want string) {
		d.Helper()
		send(want)
		d.holds("acct/a", "1000")
	}
}

func TestANamedBatchStaysWhereItBeganOnceItsUsualPlaceIsOpenAgain(t *testing.T) {
	t.Parallel()
	for name, reopen := range map[string]func(union, door){"switch": switchToRules6, "grant": func(u union, d door) { d.setAccess(u, nil, 200) }} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u, g := serving(t, 1, underFifthRules)
			d := door{t, g}
			d.openTheDay()
			d.setAccess(u, barringFees()["shut by default"], 403)
			repeat := d.payTwoCalls()
			reopen(u, d)
			repeat("unknown short")
		})
	}
}

// Another client of the gateway's firm may read every key.
func TestANamedBatchStaysWhereItBeganThoughItsFirmMayUseTheUsualPlace(t *testing.T) {
	t.Parallel()
	access := barringFees()["shut by default"]
	access[0].Read = []string{"c5"}
	u, g := serving(t, 1, underFifthRules, func(d *charter.Draft) { d.Access = access })
	d := door{t, g}
	d.openTheDay()
	repeat := d.payTwoCalls()
	door{t, open(t, u.config(t, "c5"))}.wantOutcomes("short", []string{paying("pay/2", "a", "b", 500)}, gateway.IdempotencyHeader, "two")
	switchToRules6(u, d)
	repeat("unknown short")
}

func TestTheRepeatOfANamedBatchFindsItAtAPlaceThatWasShutSince(t *testing.T) {
	t.Parallel()
	u, g := serving(t, 1, underFifthRules)
	d := door{t, g}
	d.openTheDay()
	kept := []string{paying("pay/3", "a", "b", 1)}
	d.wantOutcomes("ok", kept, gateway.IdempotencyHeader, "three")
	repeat := d.payTwoCalls()
	for _, change := range []func(){func() { d.setAccess(u, barringFees()["shut by default"], 403) }, func() { switchToRules6(u, d) }} {
		change()
		repeat("unknown short")
		d.wantOutcomes("ok", kept, gateway.IdempotencyHeader, "three")
		d.wantOutcomes("unknown", []string{paying("pay/4", "a", "b", 1)}, gateway.IdempotencyHeader, "three")
	}
}

func TestACopyOfABatchThatHasMissedAnAmendmentDoesNotBeginItAgain(t *testing.T) {
	t.Parallel()
	u, g := serving(t, 1, underFifthRules)
	d, c, before := door{t, g}, u.Client("c5"), u.Charter
	d.openTheDay()
	d.setAccess(u, barringFees()["shut by default"], 403)
	switchToRules6(u, d)
	d.payTwoCalls()
	transact := func(txn client.Txn, done func(*client.TxnResult, error)) { c.StartTxn(txn, time.Minute, done) }
	ended := make(chan []batching.Outcome, 1)
	batching.Door{
		Name: "two", Self: before.Named("c5").ID, Charter: func() *charter.Charter { return before }, Now: time.Now, Claim: transact, Transact: transact,
		Probe: func(_ []byte, done func(error)) { done(nil) },
		Get:   func(get client.Op, done func(*client.Result, error)) { c.Start(get, time.Minute, done) },
	}.Start([]client.Transfer{{Record: "pay/2", From: "acct/a", To: "acct/b", Amount: 500}}, func(outcomes []batching.Outcome) { ended <- outcomes })
	if o := (<-ended)[0]; o.State != batching.Short {
		t.Errorf("its outcome is %v: %v", o.State, o.Err)
	}
	d.holds("acct/a", "1000")
}

func TestThePartOfABatchPaysNothingAgainFromAnAccountThatAnAmendmentOpened(t *testing.T) {
	t.Parallel()
	u, g := serving(t, 1, underFifthRules)
	d := door{t, g}
	d.setAccess(u, slices.DeleteFunc(barringFees()["shut by default"], func(r charter.Rule) bool { return r.Prefix == "acct/" }), 403)
	switchToRules6(u, d)
	d.setAccess(u, nil, 200)
	d.openTheDay()
	batch := []string{paying("pay/1", "a", "b", 1), paying("pay/2", "a", "b", 2), paying("pay/3", "a", "b", 500)}
	d.wantOutcomes("ok ok short", batch, gateway.IdempotencyHeader, "one")
	d.want(200, "DELETE", "/v1/kv/pay/2", "")
	d.want(200, "PUT", "/v1/kv/acct/a", "1000")
	d.wantOutcomes("unknown unknown", batch[1:], gateway.IdempotencyHeader, "one")
	d.holds("acct/a", "1000")
}

func TestAFirstClaimThatIsHeldAcrossTwoAmendmentsFindsTheCopyThatCameBetween(t *testing.T) {
	t.Parallel()
	u, g := serving(t, 1, underFifthRules)
	d, c, before := door{t, g}, u.Client("c5"), u.Charter
	d.openTheDay()
	transact := func(txn client.Txn, done func(*client.TxnResult, error)) { c.StartTxn(txn, time.Minute, done) }
	var held func()
	ended := make(chan []batching.Outcome, 1)
	batching.Door{
		Name: "two", Self: before.Named("c5").ID, Charter: c.Charter, Now: time.Now, Transact: transact,
		Claim: func(txn client.Txn, done func(*client.TxnResult, error)) {
			if held == nil {
				held = func() { transact(txn, done) }
			} else {
				transact(txn, done)
			}
		},
		Probe: func(_ []byte, done func(error)) { done(nil) },
		Get:   func(get client.Op, done func(*client.Result, error)) { c.Start(get, time.Minute, done) },
	}.Start([]client.Transfer{{Record: "pay/2", From: "acct/a", To: "acct/b", Amount: 500}}, func(outcomes []batching.Outcome) { ended <- outcomes })
	d.setAccess(u, barringFees()["shut by default"], 403)
	d.payTwoCalls()
	d.setAccess(u, nil, 200)
	held()
	if o := (<-ended)[0]; o.State != batching.Short {
		t.Errorf("its outcome is %v: %v", o.State, o.Err)
	}
	d.holds("acct/a", "1000")
}

// The first copy's transaction asks only that the records are absent, and so would pay once the first is deleted.
func TestNoCopyCallsAPaymentAConflictWhileOneThatSeesNoDeleteIsUnderWay(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		founding  func(*charter.Draft)
		meanwhile func(union, door)
	}{
		"it pays alone":              {unreadable("pay/2"), func(union, door) {}},
		"it is from before a switch": {underFifthRules, switchToRules6},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u, g := serving(t, 1, c.founding)
			d := door{t, g}
			d.openTheDay()
			d.put("pay/1", "void")
			d.put("pay/2", "void")
			held, _ := holdFirstCopy(u)
			<-held
			c.meanwhile(u, d)
			batch := []string{paying("pay/1", "a", "b", 1), paying("pay/2", "a", "b", 2)}
			d.wantOutcomes("unknown unknown", batch, gateway.IdempotencyHeader, "one")
			for range 2 { // a call whose first copy has ended keeps its conflict
				if got := d.outcomes(batch, gateway.IdempotencyHeader, "two"); !strings.HasPrefix(got, "conflict ") {
					t.Errorf("another call's outcomes are %q", got)
				}
			}
		})
	}
}

func TestThePartOfABatchThatIsSentAgainUnderItsKeyIsNotCalledUnpaid(t *testing.T) {
	t.Parallel()
	u, g := serving(t, 1)
	d := door{t, g}
	d.openTheDay()
	held, ended := holdFirstCopy(u)
	late, rest := <-held, []string{paying("pay/2", "a", "b", 2)}
	d.wantOutcomes("unknown", rest, gateway.IdempotencyHeader, "one")
	late()
	<-ended
	d.wantOutcomes("ok", rest, gateway.IdempotencyHeader, "one")
	d.want(200, "PUT", "/v1/kv/pay/2", "settled")
	d.wantOutcomes("unknown", rest, gateway.IdempotencyHeader, "one")
	d.want(200, "DELETE", "/v1/kv/pay/2", "")
	d.wantOutcomes("unknown", rest, gateway.IdempotencyHeader, "one")
	d.holds("acct/a", "97")
}
