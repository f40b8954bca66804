package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
)

func (t *trial) export(file string, flags ...string) {
	t.say(append([]string{"export", "--quiet", "--gateway", t.lastGateway().HTTP, "--out", file}, flags...)...)
}

func exportAmidCrash(t *trial) {
	t.pass(8)
	due := len(slices.DeleteFunc(t.record(), func(c *Call) bool { return c.Outcome != wrote || !strings.HasPrefix(c.Key, prefix+"once-") }))
	t.do("kill", "s1")
	t.export("early.export")
	f := t.verifyFile("early.export")
	t.rule(listingTrue, f.Exit == genuine && len(f.Exports) == 1 && f.Exports[0].Records >= due, "of %d records and more, an export amid a crash has %+v: status %d", due, f.Exports, f.Exit)
}

// importElsewhere moves the records to a union with other shards: by a damaged file, by an import that is killed, and by two whole ones.
func importElsewhere(from *trial) {
	from.export("whole.export")
	to := newTrial(from.ctx, scenario{firms: 4, shards: 7}, from.bin, from.path("second"))
	must(os.MkdirAll(to.dir, 0o755))
	defer to.up()()
	defer to.connect()()
	importing := func(file string) *exec.Cmd {
		return from.command("ledgerwatch", "import", file, "--quiet", "--gateway", to.gateways[0].HTTP, "--charter", "charter.json")
	}
	file, err := os.ReadFile(from.path("whole.export"))
	must(err)
	file[len(file)*9/10] ^= 1
	must(os.WriteFile(from.path("damaged.export"), file, 0o644))
	err = importing("damaged.export").Run()
	keys := to.list(true)
	from.rule(imported, err != nil && keys == 0, "the import of a damaged file ended with %v, and left %d keys", err, keys)

	first := importing("whole.export")
	must(first.Start())
	to.reach("the import has begun", func() bool { return to.list(true) > 0 })
	_ = first.Process.Kill() // it may have ended
	from.note("the first import ended with %v, after %d keys", first.Wait(), to.list(true))
	for range 2 {
		said, err := importing("whole.export").CombinedOutput()
		from.rule(imported, err == nil, "%v: %.300s", err, said)
	}
	for _, want := range from.record() {
		if !want.Final || want.Op != "get" || !want.answered() {
			continue
		}
		got, history := to.do1(to.lastGateway(), &Call{Op: "get", Key: want.Key}), to.do1(to.lastGateway(), &Call{Op: "history", Key: want.Key})
		isSame := got.Outcome == want.Outcome && got.Got == want.Got
		from.rule(imported, isSame && history.answered() && len(history.Versions) <= 1, "%v became %v, with %d versions", want, got, len(history.Versions))
	}
}

// exportInParts takes each part of an export amid another fault, and then brings all to one revision, which is after a crash of all.
func exportInParts(t *trial) {
	const parts = 3
	faults := []func(victim string){
		func(s string) { t.do("kill", s) }, func(s string) { t.do("pause", s) }, func(s string) { t.fault("partition", s) },
	}
	eachAmidAFault := func(export func(part int)) {
		for i, part := range t.rng.Perm(parts) {
			faults[i](t.shuffled()[0])
			export(part + 1)
			t.mend()
			t.settle()
		}
	}
	eachAmidAFault(func(part int) {
		t.export(fmt.Sprint("early-", part, ".export"), "--part", fmt.Sprint(part, "/", parts))
	})
	t.restart(t.names()...)
	t.expectService(servesAgain, "a crash of all servers")
	cut := t.say("snapshot", "--gateway", t.lastGateway().HTTP)
	eachAmidAFault(func(part int) {
		t.export(fmt.Sprint("late-", part, ".export"), "--since", fmt.Sprint("early-", part, ".export"), "--revision", cut)
	})
	at, err := strconv.ParseInt(cut, 10, 64)
	must(err)
	t.sequel = func(t *trial) {
		files, err := filepath.Glob(t.path("[el]*-?.export")) // the early ones come first
		must(err)
		verify := []string{"--charter", "charter.json", "--records"}
		lines, _, _ := t.run("ledgerwatch-verify", append(verify, files[:len(files)-1]...)...)
		t.rule(listingTrue, len(lines) == 0, "parts of different revisions gave %d bytes of records", len(lines))
		lines, _, err = t.run("ledgerwatch-verify", append(verify, files...)...)
		t.expectRecordsAt(listingTrue, at, lines, err)
	}
}

// expectRecordsAt holds some lines of JSON against the histories that were read back. The error is only to be shown.
func (t *trial) expectRecordsAt(p promise, at int64, lines []byte, err error) {
	want, got := map[string]string{}, map[string]string{}
	for _, c := range t.record() {
		for _, v := range c.Versions {
			if c.Final && v.Rev <= at {
				want[c.Key] = v.Value
			}
		}
	}
	maps.DeleteFunc(want, func(_, digest string) bool { return digest == "" })
	for line := range bytes.Lines(lines) {
		var record struct {
			speltValue
			KeyText  string `json:"key"`
			KeyOther []byte `json:"key_base64"`
			Deleted  bool
		}
		must(json.Unmarshal(line, &record))
		if key := record.KeyText + string(record.KeyOther); key != "" && !record.Deleted { // a heading has no key
			got[key] = record.digest()
		}
	}
	t.rule(p, maps.Equal(got, want), "at revision %d there were %d records, and the export has %d (%v)", at, len(want), len(got), err)
}

// A speltValue is given as text if it is that.
type speltValue struct {
	Text  string `json:"value"`
	Other []byte `json:"value_base64"`
}

func (v speltValue) digest() string { return digest(append(v.Other, v.Text...)) }
