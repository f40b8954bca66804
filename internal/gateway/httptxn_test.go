package gateway_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/internal/gateway/archive"
	"quayside.example/ledgerwatch/reference"
)

func payment(record, from, to string, amount int) string {
	return fmt.Sprintf(`{"if": [{"key": %[1]q, "create_revision": "0"}], "else": [{"get": %[1]q}],
		"then": [{"add": %[2]q, "by": "-%[4]d", "floor": "0"}, {"add": %[3]q, "by": "%[4]d"}, {"put": %[1]q, "value": "paid"}]}`, record, from, to, amount)
}

// txn posts a transaction that must take a branch.
func (d door) txn(branch, text string, headers ...string) (a gateway.TxnAnswer) {
	d.Helper()
	got := d.want(map[bool]int{false: 200, true: 409}[branch == "short"], "POST", gateway.TxnPath, text, headers...)
	if err := json.Unmarshal([]byte(got.body), &a); err != nil || a.Branch != branch || a.Succeeded != (branch == "then") {
		d.Fatalf("%s should take the branch %s: %.300s (%v)", text, branch, got.body, err)
	}
	return a
}

// holds takes keys and their values in turn.
func (d door) holds(records ...string) {
	d.Helper()
	for i := 0; i < len(records); i += 2 {
		if got := d.want(200, "GET", gateway.KeyPath+records[i], "").body; got != records[i+1] {
			d.Errorf("%s holds %q, and should hold %q", records[i], got, records[i+1])
		}
	}
}

func TestTransactionsOverHTTP(t *testing.T) {
	t.Parallel()
	u, first := serving(t, 8, func(d *charter.Draft) {
		d.Access = []charter.Rule{{Prefix: "theirs/", Read: []string{"f2"}, Write: []string{"f2"}, Credit: []string{"f1"}}}
	})
	cfg := u.config(t, "c5")
	kept := must(archive.Open(t.TempDir(), time.Hour, cfg.Logger))
	t.Cleanup(func() { kept.Close() })
	cfg.Archive = kept
	second, foreign := open(t, cfg), open(t, u.config(t, "c2"))

	for _, tag := range []string{"", "{one shard}"} {
		t.Run("a payment is made once"+tag, func(t *testing.T) { paysOnce(door{t, first}, door{t, second}, u.Charter, tag) })
		t.Run("an idempotency key"+tag, func(t *testing.T) { repeatsATxn(door{t, first}, door{t, second}, tag) })
	}
	t.Run("rival debits keep the floor", func(t *testing.T) { keepsTheFloor(door{t, first}, door{t, second}) })
	t.Run("gets see the actions before them", func(t *testing.T) { getsSeeEarlierActions(door{t, first}) })
	t.Run("receipts are kept", func(t *testing.T) { keepsATxnsReceipt(door{t, second}) })
	t.Run("the right to credit", func(t *testing.T) {
		payer, payee := door{t, first}, door{t, foreign}
		payee.txn("then", `{"then": [{"put": "theirs/a", "value": "5"}, {"put": "ours", "value": "5"}]}`)
		payer.txn("then", payment("credit/1", "ours", "theirs/a", 2))
		for _, theft := range []string{payment("credit/2", "theirs/a", "ours", 1), `{"then": [{"put": "theirs/a", "value": "0"}]}`, `{"then": [{"get": "theirs/a"}]}`} {
			payer.want(403, "POST", gateway.TxnPath, theft)
		}
		payee.holds("theirs/a", "7", "ours", "3")
	})
}

func paysOnce(a, b door, c *charter.Charter, tag string) {
	from, to, text := tag+"acct/f2", tag+"acct/f3", tag+"text"
	a.txn("then", fmt.Sprintf(`{"then": [{"put": %q, "value": "150"}, {"put": %q, "value": "0"}, {"put": %q, "value": "1.5"}]}`, from, to, text))
	paid := a.txn("then", payment(tag+"pay/17", from, to, 100))
	again := b.txn("else", payment(tag+"pay/17", from, to, 100)) // though the funds are now lacking too
	if record := again.Results[0]; string(record.Bytes()) != "paid" || record.Revision != paid.Revision || again.Revision <= paid.Revision {
		a.Errorf("after a payment at %d, its repeat at %d finds %+v", paid.Revision, again.Revision, record)
	}
	answers := []gateway.TxnAnswer{paid, again}
	for says, txn := range map[string]string{
		"less than its floor": payment(tag+"pay/18", from, to, 51), "no such key": payment(tag+"pay/18", from, tag+"nobody", 1), "not a whole number": payment(tag+"pay/18", from, text, 1),
	} {
		short := a.txn("short", txn)
		if answers = append(answers, short); !strings.Contains(short.Reason, says) {
			a.Errorf("the reason should say %q: %s", says, short.Reason)
		}
	}
	for _, answer := range answers {
		if v, err := evidence.Judge(c, answer.Receipt); err != nil || !strings.Contains(v.Text, fmt.Sprint(answer.Revision)) {
			a.Errorf("the receipt of the branch %s at %d: %+v (%v)", answer.Branch, answer.Revision, v, err)
		}
	}
	b.holds(from, "50", to, "100")
	b.want(404, "GET", gateway.KeyPath+tag+"pay/18", "")
}

func repeatsATxn(a, b door, tag string) {
	const key = gateway.IdempotencyHeader
	x, y := tag+"i/x", tag+"i/y"
	move := func(amount int) string {
		return fmt.Sprintf(`{"then": [{"add": %[1]q, "by": "-%[3]d", "floor": "0"}, {"add": %[2]q, "by": "%[3]d"}, {"get": %[2]q}]}`, x, y, amount)
	}
	a.txn("then", fmt.Sprintf(`{"then": [{"put": %q, "value": "10"}, {"put": %q, "value": "0"}]}`, x, y))
	first, short := a.txn("then", move(4), key, "first"), a.txn("short", move(7), key, "short")
	a.txn("then", fmt.Sprintf(`{"then": [{"add": %q, "by": "100"}, {"add": %q, "by": "100"}]}`, x, y))
	again, stillShort := b.txn("then", move(4), key, "first"), b.txn("short", move(7), key, "short")
	if first.Repeated || !again.Repeated || again.Revision != first.Revision || string(again.Results[2].Bytes()) != "4" || stillShort.Revision != short.Revision {
		a.Errorf("first at %d, and again at %d with %s", first.Revision, again.Revision, again.Results[2].Bytes())
	}
	b.want(422, "POST", gateway.TxnPath, move(5), key, "first")
	a.holds(x, "106", y, "104")
}

func keepsTheFloor(doors ...door) {
	doors[0].txn("then", `{"then": [{"put": "hot/a", "value": "100"}, {"put": "hot/b", "value": "0"}]}`)
	var wg sync.WaitGroup
	var made atomic.Int32
	for n := range 40 { // each of 20 payments goes through both gateways
		wg.Go(func() {
			d := doors[n%2]
			got := d.send("POST", gateway.TxnPath, strings.NewReader(payment(fmt.Sprint("hot/pay/", n/2), "hot/a", "hot/b", 7)))
			if strings.Contains(got.body, `"branch":"then"`) {
				made.Add(1)
			} else if got.code != 200 && got.code != 409 {
				d.Errorf("a payment gets %d %s", got.code, got.body)
			}
		})
	}
	if wg.Wait(); made.Load() != 14 {
		doors[0].Errorf("100 has paid 7 %d times", made.Load())
	}
	doors[0].holds("hot/a", "2", "hot/b", "98")
}

func getsSeeEarlierActions(d door) {
	d.txn("then", `{"then": [{"put": "g/n", "value": "1"}, {"put": "g/d", "value": ""}]}`)
	a := d.txn("then", `{"if": [{"key": "g/n", "is": "<", "value": "2"}, {"key_base64": "/w==", "version": "0"}], "then": [
		{"get": "g/d"}, {"delete": "g/d"}, {"get": "g/d"}, {"delete": "g/none"}, {"add": "g/n", "by": "-3"}, {"get": "g/n"},
		{"put_base64": "/w==", "value_base64": "AP4="}, {"get_base64": "/w=="}, {"put": "g/t", "value": "\ud83d\ude00\ufffd\\ud800"}, {"get": "g/t"}]}`)
	var said []string
	for _, r := range a.Results {
		r.Created, r.Revision = 0, 0
		said = append(said, strings.ReplaceAll(string(must(json.Marshal(r))), `"`, ""))
	}
	const want = `{op:get,key:g/d,found:true,value:,version:1} {op:delete,key:g/d,deleted:true} {op:get,key:g/d,found:false} {op:delete,key:g/none,deleted:false} ` +
		`{op:add,key:g/n} {op:get,key:g/n,found:true,value:-2,version:2} {op:put,key_base64:/w==} {op:get,key_base64:/w==,found:true,value_base64:AP4=,version:1} ` +
		"{op:put,key:g/t} {op:get,key:g/t,found:true,value:\U0001F600\uFFFD\\\\ud800,version:1}"
	if got := strings.Join(said, " "); got != want {
		d.Errorf("the results are\n%s\nand should be\n%s", got, want)
	}
}

func keepsATxnsReceipt(d door) {
	d.txn("then", `{"then": [{"put": "kept/a", "value": "9"}, {"put": "kept/b", "value": "0"}, {"delete": "kept/none"}]}`)
	paid := d.txn("then", payment("kept/pay", "kept/a", "kept/b", 1))
	for key, ops := range map[string]string{"kept/a": "add put ", "kept/b": "add put ", "kept/pay": "put ", "kept/none": ""} {
		var list []gateway.KeptReceipt
		got := ""
		_ = json.Unmarshal([]byte(d.want(200, "GET", gateway.ReceiptsPath+key, "").body), &list)
		for _, r := range list {
			got += r.Op + " "
		}
		if got != ops || len(list) > 0 && string(list[0].Receipt) != string(paid.Receipt) {
			d.Errorf("%s has receipts for %q, and should have them for %q, the payment's first", key, got, ops)
		}
	}
	if got := d.want(200, "GET", gateway.MissingPath, "").body; !strings.Contains(got, `"missing":[]`) {
		d.Errorf("nothing is lost, but: %s", got)
	}
}

// No server runs, so whatever is not refused at once would get 503.
func TestABadTransactionIsRefusedWithItsReason(t *testing.T) {
	t.Parallel()
	cfg := silentUnion(t).config(t, "c1")
	cfg.Timeout = 100 * time.Millisecond
	d := door{t, open(t, cfg)}
	then := func(action string) string { return `{"then": [` + action + `]}` }
	many := func(n int, format string) string {
		var actions []string
		for i := range n {
			actions = append(actions, fmt.Sprintf(format, i))
		}
		return then(strings.Join(actions, ","))
	}
	for text, says := range map[string]string{
		"":                              "is empty",
		`{"then": []}`:                  "is empty",
		`{"than": []}`:                  `unknown field "than"`,
		`{"then": [], "then": []}`:      "is repeated",
		`{"if": [{"key": "a"}]}`:        "must compare one thing",
		`{"if": [{"version": "0"}]}`:    "needs one key",
		then(`null`):                    "must do one thing",
		then(`{"get": ""}`):             "the key is empty",
		then(`{"get": "a", "put": ""}`): "must do one thing",
		then(`{"get_base64": "a"}`):     "not in base64",
		then(`{"get": "\ud800"}`):       "surrogate",
		then(`{"put": "a"}`):            "needs one value",
		then(`{"add": "a"}`):            "needs an amount",

		`{"if": [{"key": "a", "version": "0", "is": ">="}]}`:      "cannot compare by",
		then(`{"delete": "a", "value": "1"}`):                     "only a put",
		then(`{"put": "a", "value": "1", "floor": "0"}`):          "only an add",
		then(`{"add": "a", "by": 100}`):                           "double quotes",
		then(`{"add": "a", "by": "1.00"}`):                        "not a whole number",
		then(`{"add": "a", "by": "9223372036854775808"}`):         "not a whole number",
		then(`{"add": "a", "by": "-1", "floor": null}`):           "null is not a string",
		then(`{"add": "a", "by": "-1", "floor": ""}`):             "not a whole number",
		then(`{"add": "a", "by": "-1", "floor": {}}`):             "not a string",
		then(`{"add": "a", "by": "-1"}, {"add": "a", "by": "1"}`): "writes a key twice",
	} {
		if got := d.want(400, "POST", gateway.TxnPath, text).problem().Reason; !strings.Contains(got, says) {
			t.Errorf("%s should be told %q: %s", text, says, got)
		}
	}
	large := strings.Repeat("v", reference.MaxValue)
	for _, text := range []string{
		many(129, `{"get": "%d"}`), many(100, `{"get": "%01000d"}`), many(1, `{"put": "%d", "value": "v`+large+`"}`), many(5, `{"put": "%d", "value": "`+large+`"}`),
	} {
		d.want(413, "POST", gateway.TxnPath, text)
	}
	good := payment("p", "a", "b", 1)
	d.want(400, "POST", gateway.TxnPath+"?dry_run=true", good)
	d.want(400, "POST", gateway.TxnPath, good, "If-Match", `"1"`)
	d.want(403, "POST", gateway.TxnPath, good, "Sec-Fetch-Site", "cross-site")
	d.want(405, "PUT", gateway.TxnPath, good)
	d.want(503, "POST", gateway.TxnPath, good) // and not 504, as it was never sent
}

// W1543: no listing or watch would show such a key.
func TestAKeyThatIsReservedForImportsCannotBePut(t *testing.T) {
	t.Parallel()
	_, g := serving(t, 1)
	d := door{t, g}
	d.want(400, "POST", gateway.TxnPath, `{"then": [{"put": "acct/x\u0000imported ", "value": "0"}]}`)
	d.want(400, "PUT", "/v1/kv/acct/x%00imported%20", "0")
	d.want(400, "PUT", "/v1/kv/acct/x%00imported%20", "0", "If-None-Match", "*", gateway.IdempotencyHeader, "mine")
	d.want(400, "PUT", "/v1/kv/acct/x%00imported%20", "0", "If-Match", fmt.Sprint(uint64(reference.StillAbsent))) // W1706
}

func TestACallersComparisonIsNotTakenForTheGatewaysLabel(t *testing.T) {
	t.Parallel()
	u, g := serving(t, 1)
	made := door{t, g}.txn("then", `{"if": [{"key": "a", "is": "!=", "mod_revision": "-3"}], "then": [{"put": "a", "value": "1"}]}`)
	if said := must(evidence.Judge(u.Charter, made.Receipt)).Text; !strings.Contains(said, "its comparisons held") {
		t.Errorf("the verdict is %s", said)
	}
}
