package main

import (
	"bytes"
	"fmt"
	"os"
	"strings"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/wire"
)

func TestRevertDeletesNothingThatTheReaderOfItsLinesCouldNotSee(t *testing.T) {
	sh, u := unionShell(t)
	allow := func(reader string) {
		u.Amend(charter.Change{Kind: charter.SetAccess, Rules: []charter.Rule{{Prefix: "doc/secret/", Read: []string{reader}, Write: []string{"*"}}}})
		sh.until("status --json", func(text string) bool { return decode[gateway.Status](sh, text).Version == u.Charter.Version() })
	}
	sh.ok("put doc/shared good")
	sh.ok("put doc/secret/a hidden")
	allow("f2")
	sh.ok("export --prefix doc/ --format jsonl --out morning")
	allow("f1")
	sh.ok("put doc/shared bad")
	sh.ok("put doc/new bad")
	exit, said, _ := sh.try("revert --prefix doc/ --export morning --apply")
	if got := strings.Fields(sh.ok("list --values")); exit != exitConflict || strings.Join(got, " ") != "doc/secret/a hidden doc/shared good" {
		t.Errorf("it ends with %d, leaves %q, and says %s", exit, got, said)
	}
}

// This union's rules say nothing of what that one's hid.
func TestRevertDeletesNothingForTheLinesOfAnotherUnion(t *testing.T) {
	sh, u := unionShell(t)
	sh.ok("put doc/shared good")
	sh.ok("export --prefix doc/ --format jsonl --out lines")
	lines, err := os.ReadFile("lines")
	if err == nil {
		err = os.WriteFile("lines", bytes.ReplaceAll(lines, []byte(u.Charter.Union().String()), []byte(wire.Sum(nil).String())), 0o600)
	}
	if err != nil {
		t.Fatal(err)
	}
	sh.ok("put doc/secret hidden")
	sh.ok("put doc/shared bad")
	exit, said, _ := sh.try("revert --prefix doc/ --export lines --apply")
	if got := strings.Fields(sh.ok("list --values")); exit != exitConflict || strings.Join(got, " ") != "doc/secret hidden doc/shared good" {
		t.Errorf("it ends with %d, leaves %q, and says %s", exit, got, said)
	}
}

func TestARepeatedRevertNamesTheKeysThatAreBadAgain(t *testing.T) {
	sh := gatewayShell(t)
	snapshot := func() uint64 { return decode[gateway.Snapshot](sh, sh.ok("snapshot --json")).Revision }
	spoil := func() {
		sh.ok("put p/changed bad")
		sh.ok("put p/new bad")
	}
	sh.ok("put p/changed good")
	good := snapshot()
	spoil()
	line := fmt.Sprintf("revert --prefix p/ --revision %d --as-of %d --apply", good, snapshot())
	sh.want(0, line, "Set 2 keys back")
	spoil()
	if exit, said, _ := sh.try(line); exit != exitConflict || !strings.Contains(said, "Set 0 keys back, and left 2 alone") {
		t.Errorf("it ends with %d, and says %s", exit, said)
	}
}

func TestRevertBringsBackNoKeyThatHadALease(t *testing.T) {
	sh, u := unionShell(t)
	lock := session.Leased(client.Action{Kind: client.Put, Key: []byte("jobs/lock")}, 7)
	if _, err := u.Client("c1").Txn(labtest.Context(t), client.Txn{Then: []client.Action{lock}}); err != nil {
		t.Fatal(err)
	}
	held := decode[gateway.Snapshot](sh, sh.ok("snapshot --json")).Revision
	sh.ok("export --out signed")
	sh.ok("export --format jsonl --out lines")
	sh.ok("delete jobs/lock")
	for _, source := range []string{fmt.Sprint("--revision ", held), "--export signed", "--export lines"} {
		if exit, said, _ := sh.try("revert --prefix jobs/ --apply " + source); exit != exitConflict || !strings.Contains(said, "had a lease") || sh.ok("list") != "" {
			t.Fatalf("with %s it ends with %d, and says %s", source, exit, said)
		}
	}
}

func TestAKeyThatHasGainedOrLostALeaseIsNotTheSame(t *testing.T) {
	sh, u := unionShell(t)
	lease := func(key string) {
		put := session.Leased(client.Action{Kind: client.Put, Key: []byte(key), Value: []byte("v")}, 7)
		if _, err := u.Client("c1").Txn(labtest.Context(t), client.Txn{Then: []client.Action{put}}); err != nil {
			t.Fatal(err)
		}
	}
	sh.ok("put gained/k v")
	lease("lost/k")
	then := decode[gateway.Snapshot](sh, sh.ok("snapshot --json")).Revision
	lease("gained/k")
	sh.ok("put lost/k v")

	sh.ok("export --out own")
	sh.want(0, "import own", "Wrote 0 records")
	sh.ok("export --format jsonl --out lines --prefix gained/")
	sh.write("earlier", bytes.ReplaceAll(sh.read("lines"), []byte(`"leased":true,`), nil))
	sh.want(0, "revert --prefix gained/ --export earlier --apply", "Set 0 keys back, and left 0 alone")
	for _, value := range []string{"v", "another"} {
		sh.write("by-hand", []byte(`{"key": "gained/k", "value": "`+value+`"}`))
		if exit, said, _ := sh.try("revert --prefix gained/ --export by-hand --apply"); exit != exitConflict || !strings.Contains(said, "with a lease") {
			t.Errorf("the revert to a hand-written %q ends with %d, and says %s", value, exit, said)
		}
	}
	for _, keys := range []int{1, 0} {
		sh.want(0, fmt.Sprintf("revert --prefix gained/ --revision %d --apply", then), fmt.Sprintf("Set %d keys back", keys))
	}
	if exit, said, _ := sh.try(fmt.Sprintf("revert --prefix lost/ --revision %d --apply", then)); exit != exitConflict || !strings.Contains(said, "had a lease") {
		t.Errorf("the revert ends with %d, and says %s", exit, said)
	}
}

func TestARevertRefusesARevisionThatLacksADigit(t *testing.T) {
	sh := gatewayShell(t)
	sh.ok("put p/1 v")
	revision := decode[gateway.Snapshot](sh, sh.ok("snapshot --json")).Revision
	sh.want(exitError, fmt.Sprintf("revert --prefix p/ --revision %d --apply", revision/10), "check its digits")
	sh.ok("get p/1")
}
