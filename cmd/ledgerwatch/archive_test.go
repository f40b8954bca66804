package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/internal/recovery/backup"
	"quayside.example/ledgerwatch/internal/transfer"
)

func TestArchivesAnswerWithNoUnion(t *testing.T) {
	sh, u := unionShell(t)
	sh.until("status", says("no archive"))
	sh.ok("put acme/a first") // before there is any archive
	servers := []string{"s1", "s2", "s3", "s4"}
	u.Stop(servers...)
	u.Archives = map[string]string{}
	for _, name := range servers {
		u.Archives[name], _ = filepath.Abs(filepath.Join("archive", name))
	}
	if err := os.Mkdir("archive", 0o700); err != nil {
		t.Fatal(err)
	}
	sh.write("archive/s1", nil) // which is no directory
	u.Start(servers...)
	u.AwaitHome()
	sh.until("status", says("s1 cannot write it"))
	revision := decode[record](sh, sh.ok("put acme/a second --json")).Revision
	sh.ok("put acme/a third")
	sh.ok("put acme/b other")
	if err := os.Remove("archive/s1"); err != nil {
		t.Fatal(err)
	}
	sh.until("status --json", func(text string) bool {
		for _, s := range decode[gateway.Status](sh, text).Servers {
			if s.Archive == nil || s.Archive.Lag > 2 || s.Archive.Behind > 0 || s.Archive.Failure != "" {
				return false
			}
		}
		return true
	})
	sh.until("archive export archive --charter union.json", func(text string) bool { return strings.Contains(text, "third") && strings.Contains(text, "other") })
	sh.want(0, "archive verify archive --charter union.json", "SOUND")
	sh.ok("archive export archive --charter union.json --prefix acme/ --revision %d --out then", revision)
	sh.want(0, "revert --prefix acme/ --export then --apply", "Set 2 keys back")
	sh.want(0, "get acme/a", "second")
	sh.until("archive history acme/a archive --charter union.json", says("4 versions"))
	u.Stop(servers...)

	if shown := sh.ok("archive history acme/a archive --charter union.json --out a.history"); !strings.Contains(shown, "value: first") || !strings.Contains(shown, "c1 of firm f1") {
		t.Errorf("the history is %s", shown)
	}
	if v, err := evidence.Judge(u.Charter, sh.read("a.history")); err != nil || len(v.Timeline.Writes) != 4 {
		t.Errorf("the verdict is %+v, %v", v, err)
	}
	sh.want(exitAbsent, "archive history acme/never archive --charter union.json", "no version")
	sh.want(exitError, "archive export archive --charter union.json --revision 2000000000000000000 --out later", "only through revision")
	sh.want(exitError, "archive verify . --charter union.json", "has no archive")
	sh.want(exitError, "archive verify archive --charter union.json --until 2020-01-01", "no file from that time")
	sh.want(exitUsage, "archive verify archive --charter union.json --shards 0-2", "shards 0 to 1")
	if m := decode[backup.Manifest](sh, sh.ok("archive rebuild archive --charter union.json --server s1 --shards 0-1 --out copy --json")); m.Held() != 2 {
		t.Errorf("the copy has %d shards", m.Held())
	}
	files, _ := filepath.Glob("archive/s2/*/*/000.archive")
	sh.write(files[0], []byte("damaged"))
	sh.want(exitError, "archive verify archive --charter union.json", "DAMAGED: archive/s2")
}

func TestRevertShowsItsChangesFirstAndUndoesNoLaterWrite(t *testing.T) {
	sh := gatewayShell(t)
	for _, line := range []string{"put p/same 1", "put p/changed 1", "put p/deleted 1", "put p/raced 1", "put p/gone 1", "put p/empty --allow-empty", "put q 1"} {
		sh.ok("%s", line)
	}
	then := decode[gateway.Snapshot](sh, sh.ok("snapshot --json")).Revision
	sh.ok("export --out signed")
	sh.ok("export --out narrow --prefix p/c --format jsonl")
	for _, line := range []string{"put p/same 1", "put p/changed 2", "delete p/deleted", "put p/raced 2", "put p/new 2", "delete p/empty", "delete p/gone", "put q 2"} {
		sh.ok("%s", line)
	}
	before := sh.ok("list --values")
	plan := decode[transfer.Reversal](sh, sh.ok("revert --prefix p/ --revision %d --json", then))
	if len(plan.Changes) != 6 || plan.Same != 1 || sh.ok("list --values") != before {
		t.Fatalf("the plan is %+v", plan)
	}
	sh.want(exitError, "revert --prefix p/ --export narrow --apply", "only the keys that begin with")
	sh.want(exitUsage, "revert --prefix p/", "revision")

	sh.ok("put p/raced 3")
	sh.ok("put p/gone 3")
	sh.ok("delete p/gone")
	for range 2 {
		exit, said, _ := sh.try(fmt.Sprintf("revert --prefix p/ --export signed --as-of %d --apply", plan.AsOf))
		if exit != exitConflict || !strings.Contains(said, "LEFT ALONE: p/raced") || !strings.Contains(said, "Set 4 keys back, and left 2 alone") {
			t.Errorf("it ends with %d, and says %s", exit, said)
		}
	}
	if got := strings.Fields(sh.ok("list --values")); strings.Join(got, " ") != `p/changed 1 p/deleted 1 p/empty "" p/raced 3 p/same 1 q 2` {
		t.Errorf("the records are %q", got)
	}
}

func TestRevertLeavesLeasesAloneAndNoOtherKeyWithTheirPrefix(t *testing.T) {
	sh := gatewayShell(t)
	then := decode[gateway.Snapshot](sh, sh.ok("snapshot --json")).Revision
	sh.ok("put ledgerwatch:leases/f1/{leases.0}term/0000000000000001 600")
	sh.ok("put ledgerwatch:leases/contract-7 signed")
	sh.want(0, fmt.Sprintf("revert --prefix l --revision %d --apply", then), "Set 1 keys back, and left 0 alone")
	sh.want(0, "get ledgerwatch:leases/f1/{leases.0}term/0000000000000001", "600")

	sh.write("wanted", []byte(`{"key": "ledgerwatch:leases/never-written", "value": "x"}`))
	sh.want(0, "revert --prefix l --export wanted --apply", "Set 1 keys back, and left 0 alone")
}
