package main

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"regexp"
	"sync"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/internal/recovery/backup"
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

// L1521. The charter has a restore from the older backup, and no copy shows whether that took effect.
func TestASuccessionAsksWhetherARestoreHasServed(t *testing.T) {
	sh, u := newShell(t), labtest.InProcess(t, 4, 4, 1, 1)
	c, caller := u.Charter, u.Client("c1")
	backUpAbove := func(index uint64, dir string) (base backup.Base) {
		u.Await(func(client.Status) error {
			if _, err := caller.Put(labtest.Context(t), []byte("k"), []byte(dir)); err != nil {
				return err
			}
			_ = os.RemoveAll(dir)
			m := decode[backup.Manifest](sh, sh.ok("backup --json --data %s %s", u.DataDir(c.Called(c.Home(0)[0])), dir))
			_, bases, err := backup.Bases(c, []*backup.Manifest{&m})
			if err != nil || bases[0].Index <= index {
				return errors.Join(err, errors.New("no newer receipt comes"))
			}
			base = bases[0]
			return nil
		})
		return base
	}
	older := backUpAbove(0, "older")
	newer := backUpAbove(older.Index+1, "newer")
	const neverReached = 1000 // a later epoch on a copy would prove the restore void
	restore := charter.Change{Kind: charter.Recover, Epoch: neverReached, Term: time.Now().Format(time.RFC3339), Seats: []string{"s1", "s2", "s3"}, Base: older.Base()}
	u.Amend(restore)
	sh.write("union.json", u.Charter.File())
	for _, id := range c.Councillors() {
		sh.ok("charter amend union.json rotate-key %s %s", c.Called(id), sh.ok("council init --data new-%d", id))
	}
	unproposed := sh.read("union.json")

	const succeed = "charter succeed union.json older newer "
	for flags, says := range map[string]string{
		"":                   "--served 0/1  if the restore in amendment 1",
		"--accept-revived 1": "--served 0/1",
		"--served 1":         "write --served SHARD/AMENDMENT",
		"--served 0/2":       "amendment 2 does not restore shard 0",
		"--served 0/1,0/2":   "named twice",
	} {
		if sh.want(exitError, succeed+flags, says); !bytes.Equal(sh.read("union.json"), unproposed) {
			t.Fatalf("with %q it refuses, but changes the file", flags)
		}
	}
	for flags, want := range map[string]backup.Base{"--served 0/1": older, "--accept-revived 0": newer} {
		sh.write("union.json", unproposed)
		sh.ok("%s", succeed+flags)
		if got := decode[charter.Draft](sh, string(sh.read("union.json"))).Pending.Succession.Bases[0]; got != want.Base() {
			t.Errorf("with %s the base is %s, and should be %s", flags, got, want.Base())
		}
	}
}
