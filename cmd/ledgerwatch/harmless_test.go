package main

import (
	"bytes"
	"strings"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/internal/keyfile"
	"quayside.example/ledgerwatch/internal/recovery/salvage"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

func TestNoOutputReplacesAFileOfAnotherKind(t *testing.T) {
	sh := gatewayShell(t)
	if err := keyfile.Write("firm.key", keyfile.Generate()); err != nil {
		t.Fatal(err)
	}
	sh.ok("put k v")
	for range 2 { // each replaces its own kind
		sh.ok("export --out saved.export")
		sh.ok("history k --out saved.history")
	}
	for command, other := range map[string]string{"export": "saved.history", "export --format jsonl": "saved.history", "history k": "saved.export"} {
		for _, path := range []string{"firm.key", "union.json", other} {
			before := sh.read(path)
			if sh.want(exitError, command+" --out "+path, "is not replaced"); !bytes.Equal(sh.read(path), before) {
				t.Fatalf("%s has changed %s", command, path)
			}
		}
	}
}

func TestAnImportThatABookForbidsWritesNothing(t *testing.T) {
	sh, u := unionShell(t)
	u.Amend(charter.Change{Kind: charter.SetAccess, Rules: []charter.Rule{{Prefix: "acct/", Balanced: true, Issuers: []string{"f1"}, Read: []string{"*"}, Write: []string{"*"}}}})
	sh.until("status --json", func(text string) bool { return decode[gateway.Status](sh, text).Version == u.Charter.Version() })
	sh.write("lines", []byte(`{"key": "pay/1", "value": "paid"}`+"\n"+`{"key": "acct/a", "value": "5"}`))
	if sh.want(exitError, "import lines", "Nothing was written"); sh.ok("list") != "" {
		t.Error("it has written something")
	}
	sh.write("lines", []byte(`{"key": "acct/a", "value": "0"}`))
	sh.want(0, "import lines", "Wrote 1 records")
}

func TestASalvagedPaymentIsNotShownAsMadeUnlessARecordShowsIt(t *testing.T) {
	c, _ := chartertest.New(4, 4, 1, 1)
	for _, version := range []*reference.Version{nil, {}} {
		lost := salvage.Lost{Request: reference.Request{Op: reference.Add, Client: c.Named("c1").ID}, Txn: wire.Hash{1}, IsConfirmed: true, Version: version}
		if line := listSalvaged([]salvagedWrite{describeLost(c, salvage.Outcome{Lost: lost})}); strings.Contains(line, "MAY NOT") != (version == nil) {
			t.Errorf("with the version %v it says %s", version, line)
		}
	}
}
