package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"
)

const (
	theRogue      = "s1"
	theAccomplice = "s2"
	minute        = 60 * time.Second // the brief's one bound on time
)

// A trial is one run of a scenario, on a union of its own.
type trial struct {
	scenario
	recorder
	ctx      context.Context
	bin, dir string
	rng      *rand.Rand
	planted  bool
	cpus     []string // that the union runs on
	gateways []*gateway
	bank     *bank // if the scenario has payments

	ailing                     map[string]string // the last fault made on each node
	lostDisk, mayStop, evicted map[string]bool
	setbacks                   map[int]setback       // by shard
	forfeit                    map[int]time.Duration // by shard: since when no disk has its writes
	stillAtWork                bool                  // a rogue that cannot be proven goes on until all has been read back
	cleanUps                   []func()
	leads                      map[string]int // before any fault
	events                     []string
	verdicts                   map[promise]verdict
}

type verdict struct {
	broken bool
	text   string
}

// rule gives a verdict. The first that finds a promise broken stands.
func (t *trial) rule(p promise, held bool, format string, args ...any) {
	if !t.verdicts[p].broken {
		t.verdicts[p] = verdict{!held, fmt.Sprintf(format, args...)}
	}
}

// play runs the scenario under load, ends its faults, and judges what was seen.
func (t *trial) play() (err error) {
	defer func() {
		if r := recover(); r != nil {
			a, ok := r.(aborted)
			if err = a.error; !ok {
				panic(r)
			}
		}
	}()
	must(os.MkdirAll(t.dir, 0o755))
	defer t.readLogs()
	defer t.up()()
	defer func() {
		for _, cleanUp := range t.cleanUps {
			cleanUp()
		}
	}()
	defer t.connect()()
	if t.elsewhere != "" {
		t.survey()
	}
	stop := t.load(t.ctx, t.gateways, t.shards, t.mix, rand.New(rand.NewPCG(t.rng.Uint64(), 0)))
	defer t.judgeRecord()
	defer stop()
	t.note("%d firms, %d servers, %d shards, %s; load %+v", t.firms, t.servers, t.shards, t.flags, t.mix)
	t.pass(4)
	t.reach("every shard is at home", func() bool {
		v := t.view()
		t.leads = leads(v)
		return v.AtHome == t.shards && t.unwell(v) == ""
	})
	if t.payments > 0 {
		t.bank = t.openBank()
		t.pass(2)
	}
	t.script(t)
	if t.ruinous {
		stop()
		t.checkEvidence()
		return nil
	}
	t.list(false)
	t.recovery()
	stop()
	t.note("the load has ended")
	if t.bank != nil {
		t.bank.close()
	}
	t.readBack()
	t.checkRevisionsRise()
	t.checkEvidence()
	t.checkReceipts()
	if t.stillAtWork {
		t.stillAtWork = false
		t.fault("rogue", theRogue, "honest")
		if t.rogue == "wrong-clock" { // a process's earliest never falls, so it stays an hour wrong until it restarts
			t.do("stop", theRogue)
			t.do("start", theRogue)
		}
		t.settle()
	}
	if t.sequel != nil {
		t.sequel(t)
	}
	return nil
}

// do1 makes one plain call, by HTTP unless it says otherwise.
func (t *trial) do1(g *gateway, c *Call) *Call {
	c.Door, c.IfRev = cmp.Or(c.Door, "http"), always
	return t.recorder.do(t.ctx, g, c, nil)
}

var ended = regexp.MustCompile(`ended by itself" name=(\S+) how="(.*?)"`)

// readLogs looks for crashes and values.
func (t *trial) readLogs() {
	files, _ := filepath.Glob(t.path("logs", "*.log"))
	for _, name := range append(files, t.path("lab.log")) {
		log, _ := os.ReadFile(name)
		t.rule(noValuesLogged, !bytes.Contains(log, []byte(marker)), "in %d logs", len(files))
		for line := range strings.Lines(string(log)) {
			m := ended.FindStringSubmatch(line)
			unexpected := m != nil && t.honest(m[1]) && !t.evicted[m[1]] && (!t.mayStop[m[1]] || m[2] != "exit status 1")
			panicked := strings.HasPrefix(line, "panic: ") || strings.HasPrefix(line, "fatal error: ")
			if unexpected || panicked && t.honest(strings.TrimSuffix(filepath.Base(name), ".log")) {
				t.rule(noCrash, false, "%s: %.400s", filepath.Base(name), strings.TrimSpace(line))
			}
		}
	}
	t.rule(noCrash, true, "")
}

// judgeRecord gives the verdicts that rest on the calls alone.
func (t *trial) judgeRecord() {
	calls := t.record()
	found := judgeAround(calls, t.setbacks)
	key, canPlant := sample(calls, t.setbacks)
	isRight := len(found) == 0
	if t.planted && canPlant {
		for _, p := range plants {
			found = append(found, judgeAround(p.spoil(key), t.setbacks)...)
		}
	}
	counts, first := map[promise]int{}, map[promise]string{}
	for _, b := range found {
		t.note("breach of %d: %s", b.promise, b.text)
		if wrong := b.promise == survives || b.promise == linearizable; wrong && t.disks != 0 {
			counts[t.disks], first[t.disks] = counts[t.disks]+1, cmp.Or(first[t.disks], b.text)
		}
		counts[b.promise], first[b.promise] = counts[b.promise]+1, cmp.Or(first[b.promise], b.text)
	}
	tally := map[string]int{}
	for _, c := range calls {
		if c.Op != "list" {
			tally[c.Outcome]++
		}
		if c.Outcome == odd {
			t.rule(wellFormed, false, "%v", c)
		}
	}
	readBack := slices.ContainsFunc(calls, func(c *Call) bool { return c.Final })
	for _, p := range []promise{survives, linearizable, notInvented, final, refusedNoTrace, atMostOnce, conditions, wellFormed, historyTrue, listingTrue, t.disks} {
		switch {
		case counts[p] > 0:
			t.rule(p, false, "%d breaches, the first: %s", counts[p], first[p])
		case p == linearizable:
			t.rule(p, true, "%v", tally)
		case p != 0 && readBack:
			t.rule(p, true, "")
		}
	}
	if counts[undecided] > 0 {
		must(fmt.Errorf("%d keys are undecided, the first: %s", counts[undecided], first[undecided]))
	}
	if isRight && canPlant {
		if missed := missedPlants(key, t.setbacks); missed != nil {
			must(fmt.Errorf("the judge misses what was planted: %q", missed))
		}
	} else if isRight && readBack {
		must(errors.New("no key was put twice and read back, so the record shows too little"))
	}
}

// save leaves the record, the events and the logs, and drops the disks.
func (t *trial) save() (err error) {
	var record bytes.Buffer
	for _, c := range t.record() {
		err = errors.Join(err, json.NewEncoder(&record).Encode(c))
	}
	if t.bank != nil {
		dealings, failure := json.Marshal(&t.bank.Dealings)
		err = errors.Join(err, failure, os.WriteFile(t.path("dealings.json"), dealings, 0o644))
	}
	old, _ := filepath.Glob(t.path("old-*"))
	exports, _ := filepath.Glob(t.path("*.export"))
	for _, name := range append(slices.Concat(old, exports), t.path("data"), t.path("second", "data")) {
		os.RemoveAll(name)
	}
	return errors.Join(err, os.WriteFile(t.path("record.jsonl"), record.Bytes(), 0o644),
		os.WriteFile(t.path("events.txt"), []byte(strings.Join(t.events, "\n")+"\n"), 0o644))
}
