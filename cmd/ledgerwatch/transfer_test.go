package main

import (
	"testing"

	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/internal/lab/labtest"
)

// gatewayShell returns a shell whose commands call the gateway of a running union, with its charter in union.json.
func gatewayShell(t *testing.T) shell {
	sh, _ := unionShell(t)
	return sh
}

// unionShell also returns the union.
func unionShell(t *testing.T) (shell, *labtest.Local) {
	sh, u := newShell(t), labtest.InProcess(t, 4, 4, 1, 2)
	g, err := gateway.Open(gateway.Config{Charter: u.Charter, Key: chartertest.Key("c1"), Etcd: "127.0.0.1:0", HTTP: "127.0.0.1:0", Timeout: labtest.Patience})
	if err != nil {
		t.Fatal(err)
	}
	labtest.Background(t, g.Run)
	t.Setenv("LEDGERWATCH_GATEWAY", g.HTTPAddress())
	sh.write("union.json", u.Charter.File())
	return sh, u
}

func TestMovingRecordsInBulk(t *testing.T) {
	sh := gatewayShell(t)
	sh.stdin = `{"key": "b", "value": "2"}` + "\n" + `{"key": "a\nz", "value": "1"}`
	sh.want(0, "import -", "Wrote 2 records")
	if listed, rest := sh.ok("list"), sh.ok("list --resume 0:610a7a"); listed != `"a\nz"`+"\nb\n" || rest != "b\n" {
		t.Errorf("the listings are %q and %q", listed, rest)
	}
	sh.want(0, "export --out full", "2 records")
	sh.want(0, "export --out lines --format jsonl --prefix b", "1 records")
	sh.ok("put b 3")
	sh.want(exitError, "export --out full --since full", "another file")
	sh.want(0, "export --out changes --since full", "1 records")
	sh.want(exitConflict, "import full --charter union.json", `["b"]`)
	sh.want(exitError, "import lines --charter union.json", "Nothing was written")
	sh.want(0, "history b --out b.history", "before it was imported")
	sh.want(exitRefused, "list --gateway "+labtest.Address(t), "no gateway")
}

// L2340: a dash means standard input to txn and import, and put stored it.
func TestPutStoresNoDashByAccident(t *testing.T) {
	sh := gatewayShell(t)
	sh.ok("put trade kept")
	sh.stdin = "-"
	sh.want(exitUsage, "put trade -", "standard input")
	sh.want(0, "get trade", "kept")
	sh.ok("put trade")
	sh.want(0, "get trade", "-")
}
