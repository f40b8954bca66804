package main

import (
	"slices"
	"strings"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/export"
	"quayside.example/ledgerwatch/replica"
)

// Package transfer has the hard cases.
func TestListExportAndImport(t *testing.T) {
	sh := newShell(t)
	sh.found()
	sh.serve()
	sh.want(0, "list", "")
	for _, key := range []string{"a/1", "a/\x01", "b/1"} {
		sh.ok("put %s old", key)
	}
	if keys := slices.Sorted(strings.FieldsSeq(sh.ok("list --prefix a/"))); !slices.Equal(keys, []string{`"a/\x01"`, "a/1"}) {
		t.Errorf("it lists %q", keys)
	}
	sh.want(0, "list --prefix b --json", `{"key":"b/1","key_base64":"Yi8x"}`)
	sh.want(exitUsage, "list --resume there", "as the interrupted listing printed it")
	sh.want(0, "export --out first --prefix a/", "NOT across shards")
	sh.want(exitError, "export --out first", "never overwritten")
	sh.want(exitError, "export --out second --resume", "nothing to resume")
	sh.want(exitError, "export --out second --since union.json", "not a Ledgerwatch export")
	sh.ok("put a/1 new")
	sh.want(0, "export --out second --since first --json", `"records":1`)

	// Into the union that it came from, as when records are restored.
	sh.want(exitError, "import second", "Nothing was written")
	sh.want(exitConflict, "import first --charter union.json", `LEFT ALONE: 1 keys that hold something else, among them ["a/1"]`)
	sh.want(0, "import first --overwrite", "Wrote 1 records")
	sh.want(0, "get a/1", "old")
	sh.ok("import second")
	sh.want(0, "import second", "imported already")
	sh.want(0, "get a/1", "new")
	sh.want(0, "history a/1 --out history", "Before it was imported")
	if keys := strings.Fields(sh.ok("list")); len(keys) != 3 {
		t.Errorf("it lists %q", keys)
	}
}

// No rule keeps the gateway's firm from writing under .imported/, though it may not write the key.
func TestHistoryListsNoVersionsThatAnotherFirmHasPlanted(t *testing.T) {
	sh := newShell(t)
	sh.draft()
	d := decode[charter.Draft](sh, string(sh.read("union.json")))
	d.Access = []charter.Rule{{Prefix: "f2/", Read: []string{charter.Everyone}, Write: []string{"f2"}}}
	sh.write("union.json", d.Encode())
	for i := 1; i <= 3; i++ {
		sh.ok("charter sign union.json --key f%d.key", i)
	}
	sh.serve()
	key := []byte("f2/debt")
	invented := export.PastVersion{Version: &replica.Version{Revision: 7, Write: replica.Request{Op: replica.Delete, Client: 1, Key: key, Signature: make([]byte, 65)}}, Writer: "c2", Firm: "f2"}
	sh.stdin = string(export.Imported{{Name: "old", Versions: []export.PastVersion{invented}}}.File())
	sh.ok("put %s", export.HistoryKey(key))
	if said := sh.ok("history %s --json", key); strings.Contains(said, `"imported"`) {
		t.Errorf("it lists versions that only firm f1 knows of:\n%s", said)
	}
	sh.want(0, "history f2/debt --out history", "c1 has written")
}
