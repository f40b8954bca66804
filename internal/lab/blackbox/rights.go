package main

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"time"
)

var errOverheard = errors.New("changes came after the amendment")

// rights lets f1 pay into an account of f2's that it may not read. It holds transactions and readers against those rules,
// and searches all that f1 is given for the balance and for the name of f2's other account.
func rights(t *trial) {
	const (
		under   = unrecorded + "rights/"
		own     = under + "f1"
		payee   = under + "f2/cash"
		unnamed = under + "sealed/THE-HIDDEN-NAME"
		record  = under + "pay/1"
		balance = 7_364_519_028_000_000
	)
	payer, owner := t.gateways[0], t.gateways[1]
	opening := txn{Then: []part{{"put": own, "value": "100"}, {"put": payee, "value": fmt.Sprint(balance)}, {"put": unnamed, "value": "1"}}}
	opened := t.insist(owner, opening)
	t.rule(rightsBind, opened.outcome == wrote, "opening the accounts: %s", opened.note)

	watching, cancel := context.WithTimeout(t.ctx, minute)
	defer cancel()
	ends := make(chan error, len(doors))
	for _, door := range doors {
		go func() {
			var heard []Change
			err := payer.watch(watching, door, under, opened.Rev, func(b Batch) { heard = append(heard, b.Changes...) })
			if heard != nil {
				err = fmt.Errorf("%w by %s: %v", errOverheard, door, heard)
			}
			ends <- err
		}()
	}
	t.setAccess(fmt.Sprintf(`[{"prefix": "%[1]sf2/", "read": ["f2"], "write": ["f2"], "credit": ["*"]},
		{"prefix": "%[1]ssealed/", "read": ["f2"], "write": ["f2"]}, {"prefix": "%[1]spay/", "read": ["*"], "create": ["*"]}]`, under))

	var given [][]byte
	expect := func(want int, body txn) {
		answer := t.insist(payer, body)
		t.rule(rightsBind, answer.status == want, "%v got %d %s, and not %d", body, answer.status, answer.note, want)
		receipt, _ := base64.StdEncoding.DecodeString(answer.Receipt) // it may have none
		given = append(given, receipt, fmt.Append(nil, answer.note, answer.found))
	}
	debit, credit := part{"add": own, "by": "-1", "floor": "0"}, part{"add": payee, "by": "1"}
	expect(http.StatusOK, txn{If: []part{{"key": record, "create_revision": "0"}}, Then: []part{debit, credit, {"put": record, "value": "paid"}}})
	for _, denied := range []part{
		{"get": payee}, {"put": payee, "value": "0"}, {"delete": payee}, {"add": payee, "by": "-1"}, {"add": payee, "by": "1", "floor": "5"},
		{"add": payee, "by": fmt.Sprint(int64(1) << 62)}, {"put": record, "value": "void"}, {"delete": record}, {"add": unnamed, "by": "1"},
	} {
		expect(http.StatusForbidden, txn{Then: []part{denied}})
		expect(http.StatusForbidden, txn{Then: []part{debit, denied}})
	}
	expect(http.StatusForbidden, txn{Then: []part{debit}, Else: []part{{"get": payee}}})
	expect(http.StatusForbidden, txn{If: []part{{"key": unnamed, "create_revision": "0"}}, Then: []part{debit}})
	for _, field := range []string{"value", "version", "mod_revision"} {
		expect(http.StatusForbidden, txn{If: []part{{"key": payee, "is": ">", field: "1"}}, Then: []part{debit}})
	}
	for _, door := range doors {
		err := <-ends
		t.rule(rightsBind, watching.Err() == nil && !errors.Is(err, errOverheard), "a watch that an amendment forbids ended with: %v", err)
		stint, cancel := context.WithTimeout(t.ctx, 10*time.Second)
		err = payer.watch(stint, door, under, opened.Rev-1, func(b Batch) { given = append(given, fmt.Append(nil, b)) })
		cancel()
		t.rule(rightsBind, errors.Is(err, errDenied), "a forbidden watch by %s ended with: %v", door, err)
	}
	for _, at := range []int64{0, opened.Rev} { // the rules of today bind old revisions too
		var errs [4]error
		_, _, errs[0] = payer.getByHTTP(t.ctx, payee, at)
		_, _, errs[1] = payer.rangeByHTTP(t.ctx, under, at, 1)
		_, _, errs[2] = payer.rangeByEtcd(t.ctx, payee, "", at, 0)
		_, _, errs[3] = payer.rangeByEtcd(t.ctx, under, endOf(under), at, 0)
		t.rule(rightsBind, !slices.ContainsFunc(errs[:], func(err error) bool { return !errors.Is(err, errDenied) }), "forbidden reads at %d got %v", at, errs)
	}
	for _, path := range []string{"/v1/range?readable=true&prefix=" + under, "/v1/history/" + own, "/v1/history/" + record} {
		body, err := payer.fetch(t.ctx, path)
		t.rule(rightsBind, err == nil, "%s: %v", path, err)
		given = append(given, body)
	}
	t.say("export", "--quiet", "--gateway", payer.HTTP, "--prefix", under, "--revision", fmt.Sprint(opened.Rev), "--out", "rights.export")
	export, err := os.ReadFile(t.path("rights.export"))
	must(err)

	// Each of a number's encodings is cut, so that it matches the balance both before and after the payment.
	telltales := [][]byte{[]byte(unnamed), fmt.Append(nil, balance/10), binary.BigEndian.AppendUint64(nil, balance)[1:7],
		binary.AppendUvarint(nil, balance)[1:], binary.AppendVarint(nil, balance)[1:]}
	for i, content := range append(given, export) {
		for _, telltale := range telltales {
			t.rule(rightsBind, !bytes.Contains(content, telltale), "answer %d of %d has %q", i, len(given), telltale)
		}
	}
	left := t.insist(owner, txn{Then: []part{{"get": own}, {"get": payee}, {"get": record}}}).found
	isRight := len(left) == 3 && left[0].balance() == 99 && left[1].balance() == balance+1 && left[2].Value == "paid"
	t.rule(rightsBind, isRight, "after one payment and many denials the keys are %v", left)
	t.setAccess("[]") // so that all can be read back
}

// insist sends a transaction again while it is refused with no effect.
func (t *trial) insist(g *gateway, body txn) (answer txnAnswer) {
	t.within(minute, func() bool {
		answer = g.txn(t.ctx, body, "")
		return answer.outcome != refused
	})
	return answer
}
