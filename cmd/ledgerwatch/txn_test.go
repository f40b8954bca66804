package main

import (
	"strings"

	"quayside.example/ledgerwatch/internal/gateway"
)

func makePayments(sh shell) {
	const payment = `{"if": [{"key": "pay/17", "create_revision": "0"}], "else": [{"get": "pay/17"}],
		"then": [{"add": "acct/a", "by": "-100", "floor": "0"}, {"add": "acct/b", "by": "100"}, {"put": "pay/17", "value": "€100"}]}`
	sh.ok("put acct/a 150")
	sh.ok("put acct/b 0")
	sh.write("pay.json", []byte("\uFEFF"+strings.ReplaceAll(payment, "\n", "\r\n")))
	sh.want(0, "txn pay.json --receipt pay.receipt --idempotency-key once", `"then" happened`)
	sh.want(0, "evidence show --charter union.json pay.receipt", "acct/b")
	if !decode[gateway.TxnAnswer](sh, sh.ok("txn pay.json --idempotency-key once --json")).Repeated {
		sh.Error("a repeat is not said to be one")
	}
	sh.want(exitConflict, "txn pay.json", `"pay/17" is "€100"`)
	sh.stdin = strings.ReplaceAll(payment, "pay/17", "pay/18")
	sh.want(exitShort, "txn", `"acct/a" would have left less than its floor`)
	sh.stdin = strings.ReplaceAll(payment, "floor", "flor")
	sh.want(exitError, "txn -", `line 2, column 44: unknown field "flor"`)
	sh.want(exitError, "txn missing.json", "check the path")
	if a, b := sh.ok("get acct/a"), sh.ok("get acct/b"); a != "50" || b != "100" {
		sh.Errorf("after one payment the accounts hold %s and %s", a, b)
	}
}
