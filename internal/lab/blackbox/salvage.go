package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
)

// A lateDisk is a restore of some shards from backups, after which the disk of one member turns up.
type lateDisk struct {
	mu    sync.Mutex
	acked []batch
}

// A batch is an acknowledged put, or a transaction of three with an idempotency key. Each key is new, and is its own value.
type batch struct {
	keys []string
	via  *gateway
	rev  int64
}

func (b *batch) send(t *trial) txnAnswer {
	var body txn
	for _, key := range b.keys {
		body.Then = append(body.Then, part{"put": key, "value": key})
	}
	return b.via.txn(t.ctx, body, b.keys[0])
}

func (l *lateDisk) write(t *trial, n int, rng *rand.Rand) {
	b := batch{keys: numbered(fmt.Sprint(unrecorded, n, "-"), 1+2*(n%2)), via: pick(rng, t.gateways)}
	if len(b.keys) == 1 {
		if t.statusOf(b.via, "PUT", "/v1/kv/"+b.keys[0]) != 200 {
			return
		}
	} else if answer := b.send(t); answer.outcome == wrote {
		b.rev = answer.Rev
	} else {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.acked = append(l.acked, b)
}

func (l *lateDisk) restore(t *trial) {
	lost := []string{"s1", "s2", "s3"}
	stop := t.together(paced(40, func(n int, rng *rand.Rand) { l.write(t, n, rng) }))
	t.pass(2)
	backedUp := t.now()
	for _, s := range lost {
		t.say("backup", "--data", "data/"+s, "old-"+s)
	}
	t.pass(6)
	t.reach("they share a shard", func() bool { return t.sharedBy(3, lost...) != nil })
	for _, shard := range t.sharedBy(3, lost...) {
		t.forfeit[shard] = backedUp
	}
	t.do("pause", lost...)
	t.do("kill", lost...)
	t.copyDir(t.path("data", "s1"), t.path("old-late"))
	t.loseDisks(true, lost...)
	stop()
	if t.mend(); !t.recoverIfAsked() {
		must(errors.New("no `recover` was needed"))
	}
	t.settle()
	t.do("kill", "s1")
	t.copyDir(t.path("old-late"), t.path("data", "s1"))
	t.do("start", "s1")
	t.settle()
}

// salvage wants each acknowledged write to be served or listed, `torn` to name the transactions that are left in part, their repeats to
// change nothing, and `apply` to bring back each put whose key nobody has written since.
func (l *lateDisk) salvage(t *trial) {
	files, _ := filepath.Glob(t.path("data", "*", "salvage", "*"))
	files = slices.DeleteFunc(files, func(name string) bool { info, err := os.Stat(name); return err != nil || info.IsDir() })
	listed := map[string]bool{}
	for _, name := range files {
		var shown struct{ Writes []struct{ Key []byte } }
		must(json.Unmarshal([]byte(t.say("salvage", "show", "--json", "--charter", "amended.json", name)), &shown))
		for _, w := range shown.Writes {
			listed[string(w.Key)] = true
		}
	}
	before := t.unrecordedKeys()
	var lostPuts []string
	var torn []batch
	for _, b := range l.acked {
		lacking := slices.DeleteFunc(slices.Clone(b.keys), func(key string) bool { return before[key].Rev != 0 })
		for _, key := range lacking {
			t.rule(restored, listed[key], "%s was acknowledged, and is neither served nor in one of %d salvage files", key, len(files))
		}
		if len(b.keys) == 1 {
			lostPuts = append(lostPuts, lacking...)
		} else if len(lacking) > 0 && len(lacking) < len(b.keys) {
			torn = append(torn, b)
		}
	}
	if len(lostPuts) < 2 || len(torn) == 0 {
		must(fmt.Errorf("the restore has lost only %d puts, and torn %d transactions", len(lostPuts), len(torn)))
	}
	t.checkTorn(torn)

	t.reach("a lost key is written anew", func() bool { return t.statusOf(t.lastGateway(), "PUT", "/v1/kv/"+lostPuts[0]) == 200 })
	before = t.unrecordedKeys()
	for range 2 {
		_, exit, err := t.run("ledgerwatch", append([]string{"salvage", "apply", "--charter", "amended.json", "--key", "keys/c2.key"}, files...)...)
		t.rule(restored, exit == 1, "`salvage apply` leaves transactions to a person, and has status %d: %v", exit, err)
		after := t.unrecordedKeys()
		for key, was := range before {
			t.rule(restored, after[key].Rev == was.Rev, "`salvage apply` has made %v of %v", after[key], was)
		}
		for _, key := range lostPuts {
			t.rule(restored, after[key].Value == "1", "after `salvage apply` of %d lost puts, %s is %v", len(lostPuts), key, after[key])
		}
		before = after
	}
}

// checkTorn wants `torn` to name each, and a repeat of each to get the first outcome.
func (t *trial) checkTorn(torn []batch) {
	type named struct {
		Revision int64 `json:",string"`
	}
	var report struct{ Torn []named }
	out, _, err := t.run("ledgerwatch", "torn", "--json", "--charter", "amended.json", "--key", "keys/c2.key")
	t.rule(restored, json.Unmarshal(out, &report) == nil, "`torn` fails: %v", err)
	for _, b := range torn {
		t.rule(restored, slices.Contains(report.Torn, named{b.rev}), "`torn` does not name %v", b.keys)
		var again txnAnswer
		t.within(minute, func() bool { again = b.send(t); return again.outcome != refused && again.outcome != unknown })
		t.rule(paidOnce, again.outcome == wrote && again.Rev == b.rev, "of %d torn transactions, the repeat of that at %d gives %s at %d %s", len(torn), b.rev, again.outcome, again.Rev, again.note)
	}
}

func (t *trial) unrecordedKeys() map[string]Change {
	var records []Change
	t.reach("the keys are listed", func() bool {
		var err error
		_, records, err = t.lastGateway().rangeByHTTP(t.ctx, unrecorded, 0, 1000)
		return err == nil
	})
	byKey := map[string]Change{}
	for _, c := range records {
		byKey[c.Key] = c
	}
	return byKey
}
