package main

import (
	"fmt"
	"regexp"
	"sync"
	"testing"

	"quayside.example/ledgerwatch/internal/backup"
)

func TestSlipsInASuccessionLoseNothing(t *testing.T) {
	sh := newShell(t)
	c := sh.found()
	stop, kept := sh.serve(), c.Called(c.Home(0)[0])
	sh.ok("put k old")
	receipt := func(to string) string {
		return string(decode[backup.Manifest](sh, sh.ok("backup --json --data %s %s", kept, to)).Shards[0].Receipt)
	}
	for old, n := receipt("last-night"), 0; n == 0 || receipt(fmt.Sprint("unsent-", n)) == old; n++ {
		sh.ok("put k new")
	}
	var stopping sync.WaitGroup
	for _, stop := range stop {
		stopping.Go(stop)
	}
	stopping.Wait()

	for i := 1; i <= 4; i++ {
		sh.ok("charter amend union.json rotate-key k%d %s", i, sh.ok("council init --data new-k%d", i))
	}
	var insteadOf string
	found := func(file, copies, year string) {
		sh.write(file, sh.read("union.json"))
		sh.ok("charter succeed %s %s", file, copies)
		sh.write(file, regexp.MustCompile(`"time": "(\d{4})`).ReplaceAll(sh.read(file), []byte(`"time": "`+year)))
		for _, key := range []string{"f1.key", "f2.key", "f3.key", "f4.key"} {
			sh.ok("charter sign %s --key %s %s", file, key, insteadOf)
		}
		insteadOf = "--instead-of " + decode[readiness](sh, sh.ok("charter found %s --json", file)).Hash
	}
	found("stale.json", "last-night", "$1")
	sh.ok("adopt --charter stale.json --data last-night") // one firm is quicker than the one that finds the slip
	sh.want(exitError, "adopt --charter stale.json --data "+kept, "the successor lacks")
	sh.ok("backup --keep-disk --data %s described", kept)
	found("early.json", "last-night described", "2080")
	sh.want(exitError, "adopt --charter early.json --data "+kept, "never be set back")
	found("sound.json", "last-night described", "$1")
	for _, dir := range []string{kept, "last-night"} {
		if said := sh.ok("adopt --charter sound.json --json --data %s", dir); decode[struct{ Frozen []int }](sh, said).Frozen != nil {
			t.Fatal(said)
		}
	}
}
