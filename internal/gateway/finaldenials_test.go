package gateway_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/internal/knownbug"
)

// lateAfterAGrant has some copies of a write denied behind a proxy, gives its firm every right, and then delivers a copy.
func lateAfterAGrant(t *testing.T, rules func(*charter.Draft), copies int, barred, method, path, body string) {
	u, g := serving(t, 4, rules, func(d *charter.Draft) { d.Access = []charter.Rule{{Prefix: barred}} })
	d := door{t, g}
	d.openTheDay()
	for range copies {
		d.want(403, method, path, body, "Ledgerwatch-Request-Id", "one")
	}
	d.amend(u, charter.Change{Kind: charter.SetAccess})
	eventually(t, "another call may make it", func() bool { return d.send(method, path, strings.NewReader(body)).code == 200 })
	d.want(200, "DELETE", "/v1/kv/"+barred+"1", "")
	if got := d.send(method, path, strings.NewReader(body), "Ledgerwatch-Request-Id", "one"); got.code != 403 {
		t.Errorf("the late copy gets %d %s", got.code, got.body)
	}
	d.want(404, "GET", "/v1/kv/"+barred+"1", "")
}

func TestALateCopyOfADeniedPaymentPaysNothing(t *testing.T) {
	underEachRules(t, func(t *testing.T, rules func(*charter.Draft)) {
		for copies := 1; copies <= 2; copies++ {
			t.Run(fmt.Sprint(copies, " denied"), func(t *testing.T) {
				lateAfterAGrant(t, rules, copies, "pay/", "POST", gateway.TxnPath, fmt.Sprintf(recordedPayment, "", "1"))
			})
		}
	})
}

func TestALateCopyOfADeniedPutPutsNothing(t *testing.T) {
	t.Parallel()
	lateAfterAGrant(t, func(*charter.Draft) {}, 2, "pay/", "PUT", "/v1/kv/pay/1", "x")
}

func TestUnderRules5ALateCopyOfADeniedPutPutsNothing(t *testing.T) {
	knownbug.Open(t, "a late copy after a denial under rules 5", "the late copy gets 200")
	lateAfterAGrant(t, underFifthRules, 2, "pay/", "PUT", "/v1/kv/pay/1", "x")
}

func TestALateCopyOfAPutThatAPolicyDeniedPutsNothing(t *testing.T) {
	knownbug.Open(t, "a late copy after a policy's denial", "got 200")
	u, g := serving(t, 1)
	reader := newProgram(t, u, `"read": ["other/"]`)
	request := must(http.NewRequestWithContext(t.Context(), "PUT", "https://"+reader.HTTPAddress()+"/v1/kv/pay/1", strings.NewReader("x")))
	request.Header.Set("Ledgerwatch-Request-Id", "one")
	got, err := reader.web.RoundTrip(request)
	if err != nil {
		t.Fatal(err)
	}
	if got.Body.Close(); got.StatusCode != 403 {
		t.Fatalf("the first copy has the status %d", got.StatusCode)
	}
	door{t, g}.want(403, "PUT", "/v1/kv/pay/1", "x", "Ledgerwatch-Request-Id", "one") // a gateway whose policy allows it
}

// atQuota returns a door whose firm has used up its quota on the union's one shard.
func atQuota(t *testing.T, rules func(*charter.Draft)) (union, door) {
	u, g := serving(t, 1, rules)
	d := door{t, g}
	d.openTheDay()
	d.amend(u, charter.Change{Kind: charter.SetTerm, Name: "quota-mib", Term: "1"})
	eventually(t, "the quota is used up", func() bool {
		return d.send("PUT", "/v1/kv/filler", strings.NewReader(strings.Repeat("x", 1<<19))).code == 403
	})
	return u, d
}

func TestALateCopyOfAPaymentThatAQuotaDeniedPaysNothing(t *testing.T) {
	underEachRules(t, func(t *testing.T, rules func(*charter.Draft)) {
		u, d := atQuota(t, rules)
		payment := fmt.Sprintf(recordedPayment, "", "1")
		d.want(403, "POST", gateway.TxnPath, payment, "Ledgerwatch-Request-Id", "one")
		d.amend(u, charter.Change{Kind: charter.SetTerm, Name: "quota-mib", Term: "100"})
		eventually(t, "the quota has room", func() bool { return d.send("PUT", "/v1/kv/other", strings.NewReader("x")).code == 200 })
		d.want(403, "POST", gateway.TxnPath, payment, "Ledgerwatch-Request-Id", "one")
		d.holds("acct/a", "100")
		d.txn("then", payment, "Ledgerwatch-Request-Id", "two")
	})
}

func TestAFreshConsentIsNotCalledUsedAtAQuota(t *testing.T) {
	t.Parallel()
	u, d := atQuota(t, func(*charter.Draft) {})
	const payment = `{%s"then": [{"add": "acct/a", "by": "-1"}, {"add": "acct/b", "by": "1"}]}`
	consent := door{t, open(t, u.config(t, "c2"))}.consentTo("", fmt.Sprintf(payment, ""))
	if said := d.want(403, "POST", gateway.TxnPath, fmt.Sprintf(payment, consent)).body; strings.Contains(said, "has happened") || !strings.Contains(said, "quota") {
		t.Errorf("a payment that was never made gets %s", said)
	}
}
