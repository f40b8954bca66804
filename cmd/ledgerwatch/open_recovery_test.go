package main

import (
	"testing"

	"quayside.example/ledgerwatch/internal/backup"
	"quayside.example/ledgerwatch/internal/knownbug"
)

func TestARefusedDiscardLeavesABackupUsable(t *testing.T) {
	knownbug.Open(t, "L2254", "is damaged")
	sh := newShell(t)
	sh.found()
	sh.serve()
	sh.ok("backup --data s1 copy")
	sh.want(exitError, "discard --data copy 0", "")
	if err := backup.BeginUse("copy"); err != nil {
		t.Fatal(err)
	}
}
