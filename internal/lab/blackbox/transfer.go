package main

import (
	"os"
	"os/exec"
	"slices"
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
