package gateway_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"strings"
	"sync"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/gateway"
)

func paying(record, from, to string, amount int) string {
	return fmt.Sprintf(`{"record": %q, "from": "acct/%s", "to": "acct/%s", "amount": "%d"}`, record, from, to, amount)
}

func (d door) transfer(transfers ...string) []gateway.TransferResult {
	var answer gateway.TransfersAnswer
	must(0, json.Unmarshal([]byte(d.want(200, "POST", gateway.TransfersPath, `{"transfers": [`+strings.Join(transfers, ",")+`]}`).body), &answer))
	return answer.Results
}

func (d door) wantBalances(balances map[string]string) {
	d.Helper()
	for account, want := range balances {
		if got := d.want(200, "GET", "/v1/kv/acct/"+account, "").body; got != want {
			d.Errorf("%s has %s, and should have %s", account, got, want)
		}
	}
}

func openAccounts(t *testing.T, balance string) (union, door) {
	u, g := serving(t, 4, func(d *charter.Draft) { d.Access = []charter.Rule{{Prefix: "acct/shut"}} })
	for _, account := range []string{"a", "b", "c"} {
		door{t, g}.want(200, "PUT", "/v1/kv/acct/"+account, balance)
	}
	return u, door{t, g}
}

func TestEachPaymentInABatchHasItsOwnOutcome(t *testing.T) {
	t.Parallel()
	_, d := openAccounts(t, "100")
	d.transfer(paying("{t}old", "a", "b", 10), paying("{t}other", "a", "b", 10))
	results := d.transfer(
		paying("{t}1", "a", "b", 50), paying("{t}old", "a", "b", 10), paying("{t}other", "a", "c", 10), paying("{t}2", "a", "nobody", 1),
		paying("{t}3", "a", "c", 31), paying("4", "a", "shut", 1), paying("{t}5", "a", "c", 30), paying("6", "b", "c", 7))
	got := ""
	for _, r := range results {
		got += fmt.Sprintf("%s:%v:%v ", r.Outcome, r.Repeated, len(r.Receipt) > 0)
	}
	if want := "ok:false:true ok:true:true conflict:false:true short:false:false short:false:false denied:false:false ok:false:true ok:false:true "; got != want {
		t.Errorf("the outcomes are\n%s, want\n%s", got, want)
	}
	d.wantBalances(map[string]string{"a": "0", "b": "163", "c": "137"})

	one := paying("r", "a", "b", 1)
	for _, bad := range []string{"", one + "," + one, paying("r", "a", "a", 1), paying("r", "a", "b", 0), paying("", "a", "b", 1), `{"record": "r", "floor": null}`} {
		d.want(400, "POST", gateway.TransfersPath, `{"transfers": [`+bad+`]}`)
	}
	d.want(413, "POST", gateway.TransfersPath, `{"transfers": [`+strings.Repeat(one+",", 1024)+one+`]}`)
}

func TestAPaymentAppliesOnceInWhateverBatches(t *testing.T) {
	t.Parallel()
	u, d := openAccounts(t, "1000")
	var all []string
	for i := range 90 {
		all = append(all, paying(fmt.Sprint("{t}", i), "a", "bc"[i%2:][:1], 1))
	}
	var sending sync.WaitGroup
	other := door{t, open(t, u.config(t, "c2"))}
	sending.Go(func() { d.transfer(all[:70]...) })
	sending.Go(func() { other.transfer(all[30:]...) })
	sending.Wait()
	for _, r := range other.transfer(all...) {
		if r.Outcome != gateway.OK || !r.Repeated {
			t.Errorf("a repeat gets %+v", r)
		}
	}
	d.wantBalances(map[string]string{"a": "910", "b": "1045", "c": "1045"})
}

func TestAPaymentsReceiptShowsNoOther(t *testing.T) {
	t.Parallel()
	u, d := openAccounts(t, "10000")
	results := d.transfer(paying("{t}mine", "a", "b", 1234), paying("{t}rival", "a", "c", 4321))
	text := must(evidence.Judge(u.Charter, results[0].Receipt)).Text
	for _, want := range []string{`put "{t}mine"`, `\"amount\":\"1234\"`, `add 1234 to "acct/b"`, "may share an add", fmt.Sprint(results[1].Revision)} {
		if !strings.Contains(text, want) {
			t.Errorf("the receipt lacks %s:\n%s", want, text)
		}
	}
	for _, secret := range []string{"rival", "acct/c", "4321"} {
		if bytes.Contains(results[0].Receipt, []byte(secret)) {
			t.Errorf("the receipt has %s", secret)
		}
	}
}

// A caller who hears "denied" takes a payment for unpaid, and may pay it again under another name.
func TestARepeatInABatchIsNeverToldThatItWasNotPaid(t *testing.T) {
	t.Parallel()
	everyone := []string{charter.Everyone}
	u, g := serving(t, 4, func(d *charter.Draft) {
		d.Access = []charter.Rule{{Prefix: "blind/", Create: everyone}, {Prefix: "acct/a", Read: everyone, Write: []string{"f1"}}}
	})
	d, shutOut := door{t, g}, door{t, open(t, u.config(t, "c2"))}
	for _, account := range []string{"a", "b"} {
		d.want(200, "PUT", "/v1/kv/acct/"+account, "100")
	}
	want := func(d door, want string, records ...string) {
		t.Helper()
		var transfers, got []string
		for _, record := range records {
			transfers = append(transfers, paying(record, "a", "b", 1))
		}
		for _, r := range d.transfer(transfers...) {
			got = append(got, fmt.Sprintf("%s:%v", r.Outcome, r.Repeated))
		}
		if strings.Join(got, " ") != want {
			t.Errorf("%q get %q, want %q", records, got, want)
		}
	}
	want(d, "ok:false ok:false", "paid", "blind/paid")
	want(shutOut, "denied:false ok:true denied:false", "new", "paid", "blind/new") // as after a cut-off
	want(d, "ok:false unknown:false ok:false ok:true", "blind/1", "blind/paid", "blind/2", "paid")
	d.wantBalances(map[string]string{"a": "96", "b": "104"})
}
