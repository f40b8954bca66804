package gateway_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	etcd "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/gateway"
)

func TestFirmsSettleTogetherInBalancedBooks(t *testing.T) {
	t.Parallel()
	everyone := []string{charter.Everyone}
	u, g := serving(t, 4, func(d *charter.Draft) {
		d.Rules = charter.FifthRules
		d.Access = []charter.Rule{
			{Prefix: "acct/", Balanced: true, Floor: "0", Issuers: []string{"f1"}},
			{Prefix: "acct/f1", Read: everyone, Write: []string{"f1"}, Credit: everyone},
			{Prefix: "acct/f2", Read: everyone, Write: []string{"f2"}, Credit: everyone},
		}
	})
	f1, f2 := door{t, g}, door{t, open(t, u.config(t, "c2"))}
	denied := func(d door, says, method, path, body string) {
		t.Helper()
		if got := d.want(403, method, path, body); !strings.Contains(got.body, says) {
			t.Errorf("%s %s: %s lacks %q", path, body, got.body, says)
		}
	}
	const issue = `{"then": [{"add": "acct/f1", "by": "100"}, {"add": "acct/f2", "by": "100"}]}`
	denied(f2, "put of 0", "PUT", "/v1/kv/acct/f2", "500")
	f2.want(200, "PUT", "/v1/kv/acct/f2", "0")
	f1.want(200, "POST", gateway.TxnPath, `{"then": [{"put": "acct/f1", "value": "0"}, {"put": "acct/f1-spare", "value": "0"}]}`)
	denied(f2, "come to 200", "POST", gateway.TxnPath, issue)
	for range 2 {
		f1.want(200, "POST", gateway.TxnPath, issue, gateway.IdempotencyHeader, "first issue")
	}
	denied(f2, "put of 0", "PUT", "/v1/kv/acct/f2", "0")
	denied(f2, "put of 0", "DELETE", "/v1/kv/acct/f2", "")
	f2.want(409, "POST", gateway.TxnPath, `{"then": [{"add": "acct/f2", "by": "-101"}, {"add": "acct/f1", "by": "101"}]}`)

	const netting = `{%s"then": [{"add": "acct/f1", "by": "-10"}, {"add": "acct/f2", "by": "-%d"}, {"add": "acct/f1-spare", "by": "%d"}, {"put": "note", "value": "Monday"}]}`
	alone := fmt.Sprintf(netting, "", 20, 30)
	consented := func(query string, debit int) string {
		var given struct{ Consent string }
		must(0, json.Unmarshal([]byte(f2.want(200, "POST", gateway.ConsentPath+query, alone).body), &given))
		return fmt.Sprintf(netting, fmt.Sprintf(`"consents": [%q], `, given.Consent), debit, debit+10)
	}
	f1.want(403, "POST", gateway.TxnPath, alone)
	denied(f1, "another transaction", "POST", gateway.TxnPath, consented("", 21))
	denied(f1, "only the firm", "POST", gateway.TxnPath, consented("?for=f3", 20))
	denied(f1, "expired", "POST", gateway.TxnPath, consented("?life=1ns", 20))
	together := consented("?for=f1", 20)
	var answer gateway.TxnAnswer
	must(0, json.Unmarshal([]byte(f1.want(200, "POST", gateway.TxnPath, together).body), &answer))
	if text := must(evidence.Judge(u.Charter, answer.Receipt)).Text; !strings.Contains(text, "consent: c2 of firm f2") {
		t.Errorf("the receipt does not show who consented:\n%s", text)
	}
	denied(f1, "used already", "POST", gateway.TxnPath, together)
	for key, want := range map[string]string{"acct/f1": "90", "acct/f2": "80", "acct/f1-spare": "30", "issued:acct/": "200"} {
		if got := f1.want(200, "GET", gateway.KeyPath+key, "").body; got != want {
			t.Errorf("%s is %s, and should be %s", key, got, want)
		}
	}

	for _, query := range []string{"?for=", "?for=nobody", "?life=25h", "?life=0s", "?life=soon", "?other=1"} {
		f2.want(400, "POST", gateway.ConsentPath+query, alone)
	}
	f2.want(400, "POST", gateway.ConsentPath, `{"if": [{"key": "note", "value": "x"}], "then": [{"delete": "note"}]}`)
	f1.want(400, "POST", gateway.TxnPath, fmt.Sprintf(netting, `"consents": ["yes"], `, 20, 30))
}

func TestNothingInEtcdsAPIChangesAnAccount(t *testing.T) {
	t.Parallel()
	everyone, ctx := []string{charter.Everyone}, t.Context()
	_, g := serving(t, 2, func(d *charter.Draft) {
		d.Rules = charter.FifthRules
		d.Access = []charter.Rule{{Prefix: "acct/", Balanced: true, Issuers: everyone, Read: everyone, Write: everyone}}
	})
	d, e := door{t, g}, dial(t, g, nil)
	must(e.Put(ctx, "acct/a", "0"))
	must(e.Put(ctx, "acct/b", "0", etcd.WithPrevKV()))
	d.want(200, "POST", gateway.TxnPath, `{"then": [{"add": "acct/a", "by": "7"}]}`)
	lease, holds := must(e.Grant(ctx, 600)).ID, []etcd.Cmp{etcd.Compare(etcd.Value("acct/a"), "=", "7")}
	for i, op := range []etcd.Op{
		etcd.OpPut("acct/a", "8"), etcd.OpPut("acct/a", "0", etcd.WithPrevKV()), etcd.OpDelete("acct/a"), etcd.OpDelete("acct/", etcd.WithPrefix()),
		etcd.OpDelete("issued:", etcd.WithPrefix()), etcd.OpTxn(holds, []etcd.Op{etcd.OpPut("acct/a", "8")}, nil),
		etcd.OpTxn(holds, []etcd.Op{etcd.OpDelete("acct/", etcd.WithPrefix())}, nil), etcd.OpPut("acct/leased", "0", etcd.WithLease(lease)),
	} {
		if _, err := e.Do(ctx, op); status.Code(err) != codes.PermissionDenied {
			t.Errorf("operation %d gets %v", i, err)
		}
	}
	must(e.Revoke(ctx, lease))
	d.wantBalances(map[string]string{"a": "7", "b": "0"})
}
