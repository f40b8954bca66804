package gateway_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/internal/knownbug"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/internal/session/batching"
	"quayside.example/ledgerwatch/reference"
)

const recordedPayment = `{%s"if": [{"key": "pay/%[2]s", "create_revision": "0"}], "else": [{"get": "pay/%[2]s"}],
	"then": [{"add": "acct/a", "by": "-10", "floor": "0"}, {"add": "acct/b", "by": "10"}, {"put": "pay/%[2]s", "value": "paid"}]}`

func underFifthRules(d *charter.Draft) { d.Rules = charter.FifthRules }

// amend returns once the gateway and the shards go by some changes.
func (d door) amend(u union, changes ...charter.Change) {
	u.Amend(changes...)
	eventually(d.T, "the gateway has the amendment", func() bool { return d.status().Version == u.Charter.Version() })
}

func (d door) consentTo(query, text string) string {
	var given struct{ Consent string }
	must(0, json.Unmarshal([]byte(d.want(200, "POST", gateway.ConsentPath+query, text).body), &given))
	return fmt.Sprintf(`"consents": [%q], `, given.Consent)
}

// outcomes posts a batch, and lists its outcomes.
func (d door) outcomes(transfers []string, headers ...string) string {
	d.Helper()
	var answer gateway.TransfersAnswer
	must(0, json.Unmarshal([]byte(d.want(200, "POST", gateway.TransfersPath, `{"transfers": [`+strings.Join(transfers, ",")+`]}`, headers...).body), &answer))
	var all []string
	for _, r := range answer.Results {
		all = append(all, string(r.Outcome))
	}
	return strings.Join(all, " ")
}

func (d door) wantOutcomes(want string, transfers []string, headers ...string) {
	d.Helper()
	if got := d.outcomes(transfers, headers...); got != want {
		d.Errorf("the outcomes are %q, and should be %q", got, want)
	}
}

// The book's prefix sorts after its sum of issues, so that is the request's lowest key.
func TestAnIssueThatNamesItsSumHasOneIdentity(t *testing.T) {
	t.Parallel()
	everyone := []string{charter.Everyone}
	book := charter.Rule{Prefix: "usd/", Balanced: true, Issuers: []string{"f1"}, Read: everyone, Write: everyone}
	u, g := serving(t, 4, underFifthRules, func(d *charter.Draft) { d.Access = []charter.Rule{book} })
	d := door{t, g}
	d.txn("then", `{"then": [{"put": "usd/a", "value": "0"}, {"put": "usd/reserve", "value": "0"}]}`)
	d.txn("then", `{"then": [{"add": "usd/reserve", "by": "1000"}]}`)
	const either = `{"if": [{"key": "issued:usd/", "value": "1000"}], "then": [{"add": "usd/a", "by": "500"}], "else": [{"add": "usd/reserve", "by": "-500"}, {"add": "usd/a", "by": "500"}]}`
	const gets = `{"then": [{"add": "usd/a", "by": "1"}, {"get": "issued:usd/"}]}`
	revisions := map[string]uint64{}
	for _, text := range []string{either, gets} {
		revisions[text] = d.txn("then", text, gateway.IdempotencyHeader, text[:5]).Revision
		d.repeats(revisions[text], text, text[:5])
	}
	d.amend(u, charter.Change{Kind: charter.SetAccess})
	for text, revision := range revisions {
		d.repeats(revision, text, text[:5])
	}
	d.holds("usd/a", "501")
}

func TestALateCopyOfABatchPaysNothingThatWasCalledShort(t *testing.T) {
	t.Parallel()
	u, d := openAccounts(t, "10")
	late := door{t, open(t, u.config(t, "c5"))}
	batch := []string{paying("{t}1", "a", "b", 5), paying("{t}2", "a", "b", 50), paying("3", "c", "b", 1)}
	d.wantOutcomes("ok short ok", batch, "Ledgerwatch-Request-Id", "one")
	d.want(200, "PUT", "/v1/kv/acct/a", "100")
	late.wantOutcomes("ok short ok", batch, "Ledgerwatch-Request-Id", "one")
	late.wantOutcomes("ok short ok", batch, gateway.IdempotencyHeader, "one", "Ledgerwatch-Request-Id", "other")
	late.wantOutcomes("ok unknown", batch[:2], gateway.IdempotencyHeader, "one")
	d.wantBalances(map[string]string{"a": "100"})
	late.wantOutcomes("ok ok ok", batch, "Ledgerwatch-Request-Id", "two")
	d.wantBalances(map[string]string{"a": "50", "b": "66"})
}

// The first copy's gateway dies once it has claimed the call.
func TestACopyOfABatchTakesOverButCallsNothingUnpaid(t *testing.T) {
	t.Parallel()
	u, d := openAccounts(t, "10")
	var batch []string
	var transfers []client.Transfer
	for i, amount := range []int{5, 50, 1, 1} {
		record, payee := fmt.Sprint("{t}", i), []string{"b", "b", "b", "shut"}[i]
		batch = append(batch, paying(record, "a", payee, amount))
		transfers = append(transfers, client.Transfer{Record: record, From: "acct/a", To: "acct/" + payee, Amount: int64(amount)})
	}
	first := u.Client("c5")
	batching.Door{Name: "one", Charter: first.Charter, Self: u.Charter.Named("c5").ID, Claim: func(claim client.Txn, _ func(*client.TxnResult, error)) {
		must(first.Txn(labtest.Context(t), claim))
	}}.Start(transfers, nil)
	d.wantOutcomes("ok unknown ok unknown", batch, "Ledgerwatch-Request-Id", "one")
	d.wantOutcomes("ok short ok denied", batch, "Ledgerwatch-Request-Id", "two")
}

func TestAPaidPaymentIsNotCalledDeniedOnceItsRightsAreGone(t *testing.T) {
	t.Parallel()
	everyone := []string{charter.Everyone}
	u, g := serving(t, 4, underFifthRules)
	d := door{t, g}
	d.openTheDay()
	paid, fresh := fmt.Sprintf(recordedPayment, "", "1"), fmt.Sprintf(recordedPayment, "", "2")
	batch := []string{paying("pay/3", "a", "b", 1), paying("pay/4", "a", "b", 1)}
	d.txn("then", paid)
	d.wantOutcomes("ok", batch[:1])
	withRecords := func(records charter.Rule, code int) {
		records.Prefix = "pay/"
		d.amend(u, charter.Change{Kind: charter.SetAccess, Rules: []charter.Rule{{Prefix: "acct/", Read: everyone}, records}})
		eventually(t, "every shard has the amendment", func() bool {
			const touch = `{"then": [{"add": "acct/a", "by": "0"}]}`
			return d.send("POST", gateway.TxnPath, strings.NewReader(touch)).code == 403
		})
		d.want(code, "POST", gateway.TxnPath, paid)
	}
	withRecords(charter.Rule{Read: everyone}, 200)
	d.txn("else", paid)
	d.want(403, "POST", gateway.TxnPath, fresh)
	d.wantOutcomes("ok denied", batch)
	inElse := strings.NewReplacer(`"then"`, `"else"`, `"else"`, `"then"`, `"create_revision"`, `"is": ">", "create_revision"`)
	d.txn("then", inElse.Replace(paid))
	d.want(403, "POST", gateway.TxnPath, inElse.Replace(fresh))

	u.Amend(charter.Change{Kind: charter.RevokeClient, Name: "c1"})
	eventually(t, "the gateway is revoked", func() bool { return strings.Contains(d.send("GET", "/v1/kv/day", nil).body, "revoked") })
	d.want(504, "POST", gateway.TxnPath, paid)
	d.wantOutcomes("unknown unknown", batch)
}

func TestARepeatTakesElseThoughItsConsentHasLapsed(t *testing.T) {
	t.Parallel()
	u, g := serving(t, 4, underFifthRules)
	d, f2 := door{t, g}, door{t, open(t, u.config(t, "c2"))}
	d.openTheDay()
	consented := func(record, query string) string {
		return fmt.Sprintf(recordedPayment, f2.consentTo(query, fmt.Sprintf(recordedPayment, "", record)), record)
	}
	paid, unpaid, keyed := consented("1", ""), consented("2", ""), consented("3", "")
	d.txn("then", paid)
	first := d.txn("then", keyed, gateway.IdempotencyHeader, "three")
	d.txn("else", consented("1", "?life=1ns"))
	d.want(403, "POST", gateway.TxnPath, consented("2", "?life=1ns"))

	d.amend(u, charter.Change{Kind: charter.RevokeClient, Name: "c2"})
	d.txn("else", paid)
	d.repeats(first.Revision, keyed, "three")
	d.want(403, "POST", gateway.TxnPath, unpaid)
	d.want(403, "POST", gateway.TxnPath, unpaid, gateway.IdempotencyHeader, "two")
	d.holds("acct/a", "80")
}

// recoverShardOf has a key's shard go through a recovery, which loses nothing.
func (d door) recoverShardOf(u union, key string) {
	u.AwaitHome()
	other, get := u.Client("c2"), client.Op{Kind: client.Get, Key: []byte(key), Ordered: true}
	old := must(other.Do(labtest.Context(d.T), get)).Signed().Epoch
	d.amend(u, charter.Change{Kind: charter.Recover, Shard: old.Shard, Epoch: old.Number, Term: time.Now().UTC().Format(time.RFC3339), Name: u.Charter.Called(old.Leader())})
	eventually(d.T, "the recovery has ended the epoch", func() bool {
		r, err := other.Do(labtest.Context(d.T), get)
		return err == nil && r.Signed().Epoch.Number > old.Number
	})
}

// No answer can tell a record that the recovery has lost from one that was never put.
func TestAnAbsentRecordOnARecoveredShardShowsNothingUnpaid(t *testing.T) {
	t.Parallel()
	u, g := serving(t, 1)
	d, f2 := door{t, g}, door{t, open(t, u.config(t, "c2"))}
	d.openTheDay()
	lapsed := fmt.Sprintf(recordedPayment, f2.consentTo("?life=1ns", fmt.Sprintf(recordedPayment, "", "1")), "1")
	short := []string{paying("pay/2", "a", "b", 5000)}
	d.want(403, "POST", gateway.TxnPath, lapsed)
	d.wantOutcomes("short", short, gateway.IdempotencyHeader, "one")
	d.recoverShardOf(u, "pay/1")
	d.want(504, "POST", gateway.TxnPath, lapsed)
	d.wantOutcomes("unknown", short, gateway.IdempotencyHeader, "one")
	d.wantOutcomes("short", short, gateway.IdempotencyHeader, "two") // its own transaction meets no mark
}

func TestTheRepeatOfANamedBatchCallsNoDeletedRecordShort(t *testing.T) {
	t.Parallel()
	_, d := openAccounts(t, "10")
	batch := []string{paying("pay/1", "a", "b", 5), paying("pay/2", "a", "b", 50)}
	d.wantOutcomes("ok short", batch, gateway.IdempotencyHeader, "one")
	d.send("DELETE", "/v1/kv/pay/1", nil)
	d.wantOutcomes("unknown short", batch, gateway.IdempotencyHeader, "one")
}

func TestTheRepeatOfANamedBatchPaysNothingAfterAGrant(t *testing.T) {
	t.Parallel()
	u, g := serving(t, 1, func(d *charter.Draft) { d.Access = []charter.Rule{{Prefix: "fees/"}} })
	d := door{t, g}
	d.openTheDay()
	mixed, barred := []string{paying("fees/1", "a", "b", 1), paying("pay/1", "a", "b", 500)}, []string{paying("fees/2", "a", "b", 1)}
	d.wantOutcomes("denied short", mixed, gateway.IdempotencyHeader, "mixed")
	d.wantOutcomes("denied", barred, gateway.IdempotencyHeader, "barred")
	d.want(200, "PUT", "/v1/kv/acct/a", "1000")
	d.amend(u, charter.Change{Kind: charter.SetAccess})
	eventually(t, "the shard has the amendment", func() bool { return d.send("PUT", "/v1/kv/fees/0", strings.NewReader("x")).code == 200 })
	d.wantOutcomes("short short", mixed, gateway.IdempotencyHeader, "mixed")
	d.wantOutcomes("short", barred, gateway.IdempotencyHeader, "barred")
	d.holds("acct/a", "1000")
}

func TestTheRepeatOfANamedBatchPaysNothingThatAnotherPolicyForbade(t *testing.T) {
	t.Parallel()
	u, d := openAccounts(t, "100")
	payer := newProgram(t, u, `"read": ["acct/a", "pay/"], "add": ["acct/a", "acct/b"], "create": ["pay/"]`)
	batch := []string{paying("pay/1", "a", "c", 1), paying("pay/2", "a", "b", 1)}
	request := must(http.NewRequestWithContext(t.Context(), "POST", "https://"+payer.HTTPAddress()+gateway.TransfersPath, strings.NewReader(`{"transfers": [`+strings.Join(batch, ",")+`]}`)))
	request.Header.Set(gateway.IdempotencyHeader, "one")
	got, err := payer.web.RoundTrip(request)
	if err != nil {
		t.Fatal(err)
	}
	defer got.Body.Close()
	var first gateway.TransfersAnswer
	if must(0, json.NewDecoder(got.Body).Decode(&first)); first.Results[0].Outcome != gateway.Denied || first.Results[1].Outcome != gateway.OK {
		t.Fatalf("the first copy gets %+v", first.Results)
	}
	d.wantOutcomes("short ok", batch, gateway.IdempotencyHeader, "one")
	d.wantBalances(map[string]string{"a": "99"})
}

// payNamed sends a batch of one payment, whose record and idempotency key have a name. It returns the status and the outcome.
func (p *program) payNamed(name string) string {
	got := p.ask("POST "+gateway.TransfersPath+` {"transfers": [`+paying("pay/"+name, "a", "b", 1)+`]}`, gateway.IdempotencyHeader, name)
	if got.code != 200 {
		return fmt.Sprint(got.code)
	}
	var answer gateway.TransfersAnswer
	must(0, json.Unmarshal([]byte(got.body), &answer))
	return string(answer.Results[0].Outcome)
}

// repeatAcrossPolicies has one batch denied and one paid, and repeats each under the other's policy.
func repeatAcrossPolicies(t *testing.T, denying string) {
	u, d := openAccounts(t, "100")
	barred := newProgram(t, u, denying)
	payer := newProgram(t, u, `"read": ["acct/", "pay/"], "add": ["acct/"], "create": ["pay/"]`)
	got := fmt.Sprintln(barred.payNamed("1"), payer.payNamed("1"), payer.payNamed("2"), barred.payNamed("2"))
	if got != "403 short ok unknown\n" {
		t.Fatalf("the answers are %s", got)
	}
	d.wantBalances(map[string]string{"a": "99"})
}

func TestAPolicyThatHidesTheRecordsCallsNoNamedBatchUnpaidFalsely(t *testing.T) {
	t.Parallel()
	repeatAcrossPolicies(t, `"read": ["acct/"]`)
}

func TestAPolicyThatHidesThePayerTooCallsNoNamedBatchUnpaidFalsely(t *testing.T) {
	knownbug.Open(t, "policy-403-leaves-a-batch-unclaimed for a stranger", "the answers are 403 ok ok 403")
	repeatAcrossPolicies(t, `"read": ["other/"]`)
}

func TestARecordThatWasDeletedOnPurposeServesAgainAfterARecovery(t *testing.T) {
	t.Parallel()
	u, g := serving(t, 2)
	d, record := door{t, g}, "1"
	for u.Charter.ShardOf([]byte("pay/"+record)) == u.Charter.ShardOf([]byte("acct/a")) {
		record += "1"
	}
	payment := fmt.Sprintf(recordedPayment, "", record)
	d.openTheDay()
	d.txn("then", payment)
	must(u.Client("c2").Delete(labtest.Context(t), []byte("pay/"+record)))
	d.recoverShardOf(u, "pay/"+record)
	d.txn("then", payment)
	d.txn("else", payment)
	d.holds("acct/a", "80")
}

func TestOnlyTheFaultyPaymentsOfABatchFail(t *testing.T) {
	t.Parallel()
	u, d := openAccounts(t, "100")
	d.wantOutcomes("ok invalid invalid invalid invalid ok", []string{
		paying("1", "a", "b", 1), paying("2", "a", "a", 1), paying("3", "a", "b", 0), paying("4", "a", "b", 1), paying("4", "a", "c", 1), paying("5", "a", "b", 1),
	})
	payer := newProgram(t, u, `"read": ["acct/a", "pay/"], "add": ["acct/a", "acct/b"], "create": ["pay/"]`)
	d.wantOutcomes("ok", []string{paying("pay/old", "a", "c", 1)})
	var answer gateway.TransfersAnswer
	batch := []string{paying("pay/1", "a", "b", 1), paying("pay/2", "a", "c", 1), paying("pay/old", "a", "c", 1), paying("1", "a", "b", 1)}
	must(0, json.Unmarshal([]byte(payer.ask(`POST /v1/transfers {"transfers": [`+strings.Join(batch, ",")+`]}`).body), &answer))
	for i, want := range []gateway.Outcome{gateway.OK, gateway.Denied, gateway.OK, gateway.Unknown} {
		if got := answer.Results[i]; got.Outcome != want || want != gateway.OK && len(got.Receipt) > 0 {
			t.Errorf("payment %d gets %s (%s), and should get %s", i+1, got.Outcome, got.Reason, want)
		}
	}
	d.wantBalances(map[string]string{"a": "96"})
}

func TestAProxyIsSentOnWithABatchThatIsRefused(t *testing.T) {
	t.Parallel()
	u, sound := openAccounts(t, "10")
	cfg, cut := u.severable(t, "c5")
	cut(u.Charter.Servers())
	cfg.Timeout = time.Second
	batch := []string{paying("1", "a", "b", 1), paying("2", "c", "b", 1)}
	door{t, open(t, cfg)}.want(503, "POST", gateway.TransfersPath, `{"transfers": [`+strings.Join(batch, ",")+`]}`, "Ledgerwatch-Request-Id", "one")
	sound.wantOutcomes("ok ok", batch, "Ledgerwatch-Request-Id", "one")
}

func TestAPolicyCallsNoPaidPaymentDenied(t *testing.T) {
	t.Parallel()
	u, d := openAccounts(t, "100")
	const keyed = `{"then": [{"add": "acct/a", "by": "-1"}, {"add": "acct/b", "by": "1"}]}`
	const showing = `{"then": [{"add": "acct/a", "by": "-1"}, {"get": "acct/b"}]}`
	d.txn("then", fmt.Sprintf(recordedPayment, "", "1"))
	first := d.txn("then", keyed, gateway.IdempotencyHeader, "paid")
	d.txn("then", showing, gateway.IdempotencyHeader, "shown")
	reader := newProgram(t, u, `"read": ["acct/a", "pay/"]`)
	post := func(code int, text, key string) (a gateway.TxnAnswer) {
		t.Helper()
		request := must(http.NewRequestWithContext(t.Context(), "POST", "https://"+reader.HTTPAddress()+gateway.TxnPath, strings.NewReader(text)))
		request.Header.Set(gateway.IdempotencyHeader, key)
		got, err := reader.web.RoundTrip(request)
		if err != nil {
			t.Fatal(err)
		}
		defer got.Body.Close()
		if must(0, json.NewDecoder(got.Body).Decode(&a)); got.StatusCode != code {
			t.Errorf("%s under %q gets %d %s, and should get %d", text, key, got.StatusCode, a.Reason, code)
		}
		return a
	}
	if again := post(200, fmt.Sprintf(recordedPayment, "", "1"), "new"); again.Branch != "else" {
		t.Errorf("the repeat of a record takes %q", again.Branch)
	}
	if again := post(200, keyed, "paid"); !again.Repeated || again.Revision != first.Revision || again.Branch != "then" {
		t.Errorf("the repeat of an idempotency key gets %+v", again)
	}
	consumed := fmt.Sprintf(recordedPayment, "", "3")
	d.txn("then", consumed, gateway.IdempotencyHeader, "consumed")
	d.want(200, "DELETE", "/v1/kv/pay/3", "")
	post(504, consumed, "consumed") // it has a get, as showing does
	post(504, showing, "shown")
	post(403, fmt.Sprintf(recordedPayment, "", "2"), "new")
	post(403, keyed, "new")
	post(403, strings.Replace(keyed, `"1"`, `"2"`, 1), "paid")
	d.wantBalances(map[string]string{"a": "78", "b": "121"})
}

func TestTheBooksBindABranchThatAComparedValueDoesNotTake(t *testing.T) {
	t.Parallel()
	everyone := []string{charter.Everyone}
	u, g := serving(t, 2, func(d *charter.Draft) {
		d.Access = []charter.Rule{{Prefix: "acct/", Balanced: true, Issuers: []string{"f2"}, Read: everyone, Write: everyone}}
	})
	d := door{t, g}
	d.want(200, "PUT", "/v1/kv/day", "open")
	const text = `{"if": [{"key": "day", "value": "open"}], "then": [{"put": "x", "value": "1"}], "else": [%s]}`
	const issue = `{"add": "acct/a", "by": "5"}`
	for _, broken := range []string{issue, `{"put": "acct/a", "value": "5"}`, `{"delete": "acct/a"}`} {
		d.want(403, "POST", gateway.TxnPath, fmt.Sprintf(text, broken))
	}
	d.txn("then", fmt.Sprintf(text, issue+`, {"add": "acct/b", "by": "-5"}, {"put": "acct/c", "value": "0"}`))
	door{t, open(t, u.config(t, "c2"))}.txn("then", fmt.Sprintf(text, issue))
}

func TestAnotherBatchUnderOneIdempotencyKeyPaysNothing(t *testing.T) {
	t.Parallel()
	_, d := openAccounts(t, "0")
	batch := []string{paying("pay/1", "a", "b", 1), paying("pay/2", "a", "b", 1)}
	d.wantOutcomes("short short", batch, gateway.IdempotencyHeader, "one")
	d.want(200, "PUT", "/v1/kv/acct/a", "100")
	d.wantOutcomes("unknown", batch[1:], gateway.IdempotencyHeader, "one")
	d.wantBalances(map[string]string{"a": "100"})
}

func TestAConsentOutlastsAJumpOfTheUnionsTime(t *testing.T) {
	knownbug.Open(t, "a jump ends a consent", "a consent has expired")
	u, g := serving(t, 1)
	d, f2 := door{t, g}, door{t, open(t, u.config(t, "c2"))}
	d.openTheDay()
	payment := fmt.Sprintf(recordedPayment, f2.consentTo("", fmt.Sprintf(recordedPayment, "", "1")), "1")
	later := time.Now().Add(2 * time.Hour)
	u.Amend(charter.Change{Kind: charter.SetTerm, Name: "start", Term: later.UTC().Format(time.RFC3339)})
	eventually(t, "the time has jumped", func() bool { return d.put("other", "v") > uint64(reference.TimeOf(later.Add(-time.Minute))) })
	d.want(200, "POST", gateway.TxnPath, payment)
}

func TestReceiptsShowNoMoreThanWasCredited(t *testing.T) {
	knownbug.Open(t, "records that share a credit", "both records have receipts")
	u, _ := openAccounts(t, "500")
	record := (&client.Transfer{From: "acct/a", To: "acct/b", Amount: 100}).Value()
	made := must(u.Client("c2").Txn(labtest.Context(t), client.Txn{Then: []client.Action{
		{Kind: client.Add, Key: []byte("acct/a"), By: -100}, {Kind: client.Add, Key: []byte("acct/b"), By: 100},
		{Kind: client.Put, Key: []byte("pay/1"), Value: record}, {Kind: client.Put, Key: []byte("pay/2"), Value: record},
	}}))
	_, first := evidence.Judge(u.Charter, made.PartialReceipt([]byte("pay/1"), []byte("acct/b")))
	_, second := evidence.Judge(u.Charter, made.PartialReceipt([]byte("pay/2"), []byte("acct/b")))
	if first == nil && second == nil {
		t.Error("both records have receipts")
	}
}
