package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// A bank's keys. Memos lie among the accounts and hold nothing, so that ranges and watches meet deletes.
const (
	bankPrefix    = unrecorded + "bank/"
	accountPrefix = bankPrefix + "acct/"
	recordPrefix  = bankPrefix + "pay/"
	slipPrefix    = bankPrefix + "slip/"
	tag           = "{branch}"
)

var (
	hotAccounts    = numbered(accountPrefix+"hot-", 4)
	coldAccounts   = numbered(accountPrefix+"cold-", 40)
	taggedAccounts = numbered(accountPrefix+tag, 3)
	accounts       = slices.Concat(hotAccounts, coldAccounts, taggedAccounts)
	memos          = numbered(accountPrefix+"memo-", 12)
)

const openingBalance = 200 // a payment is of up to 100, so that some are short

// A bank makes payments among accounts on every shard, reads and watches them in every way, and keeps its dealings.
type bank struct {
	t                  *trial
	stop, stopWatching func()

	mu sync.Mutex
	Dealings
	surprises []string // answers to readers that the documents do not allow
	heard     []int64  // the revision that each watcher has reached

	isRecovering bool          // a `recover` is being signed, or its shards have yet to serve
	recoveredBy  time.Duration // when every shard served again after a `recover`
}

// together runs some jobs until the function that it returns is called.
func (t *trial) together(jobs ...func(context.Context, *rand.Rand)) (stop func()) {
	running, cancel := context.WithCancel(t.ctx)
	var wg sync.WaitGroup
	for _, job := range jobs {
		rng := rand.New(rand.NewPCG(t.rng.Uint64(), 0))
		wg.Go(func() { job(running, rng) })
	}
	stop = func() { cancel(); wg.Wait() }
	t.cleanUps = append(t.cleanUps, stop)
	return stop
}

// openAccounts puts them all at one revision.
func (t *trial) openAccounts() (rev int64) {
	var opening txn
	for _, key := range accounts {
		opening.Then = append(opening.Then, part{"put": key, "value": fmt.Sprint(openingBalance)})
	}
	var answer txnAnswer
	t.reach("the accounts are open", func() bool {
		answer = t.lastGateway().txn(t.ctx, opening, "opening")
		return answer.outcome == wrote
	})
	return answer.Rev
}

// openBank puts the accounts, and starts the callers.
func (t *trial) openBank() *bank {
	b, opened := &bank{t: t, Dealings: Dealings{Forgetful: t.forgetful}, heard: make([]int64, 3)}, t.openAccounts()
	for _, key := range accounts {
		b.Opening = append(b.Opening, Change{Key: key, Value: fmt.Sprint(openingBalance), Rev: opened})
	}
	b.stop = t.together(paced(t.payments, b.payUnlessInLull), paced(t.payments/3, b.read), b.audit)
	b.stopWatching = t.together(b.watcher(0, "http", bankPrefix), b.watcher(1, "etcd", bankPrefix), b.watcher(2, "http", accountPrefix+tag), b.glance)
	return b
}

// paced begins a job so many times a second, but lets no more than three seconds' worth be under way.
func paced(rate int, job func(n int, rng *rand.Rand)) func(context.Context, *rand.Rand) {
	return func(running context.Context, rng *rand.Rand) {
		var wg sync.WaitGroup
		var underWay atomic.Int64
		for n, due := 0, time.Now(); sleep(running, time.Until(due)); n, due = n+1, due.Add(time.Second/time.Duration(rate)) {
			if own := rand.New(rand.NewPCG(rng.Uint64(), 0)); underWay.Load() < int64(3*rate) {
				underWay.Add(1)
				wg.Go(func() {
					job(n, own)
					underWay.Add(-1)
				})
			}
		}
		wg.Wait()
	}
}

func pick[T any](rng *rand.Rand, from []T) T { return from[rng.IntN(len(from))] }

// close ends the load, reads back the records and the accounts, and gives the verdicts.
func (b *bank) close() {
	t := b.t
	b.stop()
	if !b.expectUnlocked(minute) {
		return
	}
	b.expectSTM()
	b.readBack()
	counts, first := map[promise]int{}, map[promise]string{}
	found := judgeBooks(&b.Dealings)
	for _, f := range found {
		t.note("breach of %d: %s", f.promise, f.text)
		counts[f.promise], first[f.promise] = counts[f.promise]+1, cmp.Or(first[f.promise], f.text)
	}
	for p, n := range counts {
		t.rule(p, false, "%d breaches, the first: %s", n, first[p])
	}
	outcomes, readings := map[string]int{}, map[string]int{}
	for _, a := range b.Attempts {
		outcomes[a.Outcome]++
	}
	for _, r := range b.Readings {
		readings[r.What]++
	}
	for p, seen := range map[promise]any{paidWhole: len(b.Records), floorsHold: "", paidOnce: "", outcomeTrue: outcomes, serializable: "", snapshotTrue: readings} {
		t.rule(p, true, "%v", seen)
	}
	t.rule(wellFormed, b.surprises == nil, "%.600s", strings.Join(b.surprises, "; "))
	b.checkReceipts()
	if outcomes[wrote] == 0 || outcomes[otherwise] == 0 {
		must(errors.New("no payment was made and repeated, so the record shows too little"))
	}
}

// readBack cancels each payment that is in doubt, as the documents tell a caller to, and then reads all at one cut-off.
func (b *bank) readBack() {
	t, g := b.t, b.t.lastGateway()
	expect := func(p promise, what string, try func() error) {
		var err error
		if !t.within(minute, func() bool { err = try(); return err == nil }) {
			t.rule(p, false, "no %s after 60 s of trying: %v", what, err)
			must(err)
		}
	}
	expect(locksEnd, "end to the payments in doubt", b.cancelDoubts)
	var cut int64
	expect(snapshotTrue, "listing and export at a snapshot", func() (err error) {
		if cut, err = b.snapshot(g); err != nil {
			return err
		}
		_, b.Records, err = g.rangeByHTTP(t.ctx, recordPrefix, cut, 1000)
		return errors.Join(err, b.export(t.ctx, g, bankPrefix, cut))
	})
	b.Statements = map[string][]Change{}
	for _, key := range accounts {
		expect(historyTrue, "history", func() (err error) { b.Statements[key], err = g.statement(t.ctx, key); return err })
	}
	caughtUp := t.within(minute, func() bool {
		b.mu.Lock()
		defer b.mu.Unlock()
		return slices.Min(b.heard) >= cut
	})
	b.stopWatching()
	t.rule(watchTrue, caughtUp, "%d feeds; the watchers reached %v, and the last cut-off is %d", len(b.Feeds), b.heard, cut)
}

// doubts returns the records of the payments that may have been made, or may yet be.
func (b *bank) doubts() (records []string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	isDone := map[string]bool{}
	for _, a := range b.Attempts {
		isDone[a.Record] = isDone[a.Record] || a.Outcome == wrote || a.Outcome == otherwise && len(a.If) == 1
	}
	for _, a := range b.Attempts {
		if a.inDoubt() && !isDone[a.Record] {
			records, isDone[a.Record] = append(records, a.Record), true
		}
	}
	return records
}

func (b *bank) cancelDoubts() error {
	for records := range slices.Chunk(b.doubts(), 64) {
		var wg sync.WaitGroup
		for _, record := range records {
			wg.Go(func() { b.cancel(b.t.lastGateway(), record) })
		}
		wg.Wait()
	}
	if left := b.doubts(); left != nil {
		return fmt.Errorf("%d are left, such as %s", len(left), left[0])
	}
	return nil
}

// expectUnlocked rules on whether every account can be had alone. A transaction locks the keys of both its branches,
// so the probe's deletes, which are in the branch that is not taken, need that and change nothing.
func (b *bank) expectUnlocked(limit time.Duration) bool {
	probe := txn{If: []part{{"key": accounts[0], "create_revision": "0"}}}
	for _, key := range slices.Concat(accounts, memos) {
		probe.Then = append(probe.Then, part{"delete": key})
	}
	var answer txnAnswer
	since := b.t.now()
	ok := b.t.within(limit, func() bool {
		answer = b.t.lastGateway().txn(b.t.ctx, probe, "")
		return answer.outcome == otherwise
	})
	b.t.rule(locksEnd, ok, "a transaction on every account, after %.1f s: %s %s", (b.t.now() - since).Seconds(), answer.outcome, answer.note)
	return ok
}

// checkReceipts wants a receipt with every answer, and has the verifier say what a sample of each outcome did.
func (b *bank) checkReceipts() {
	checked := map[string]int{}
	for _, i := range b.t.rng.Perm(len(b.Attempts)) {
		a := b.Attempts[i]
		if !a.answered() || a.Receipt != "" && checked[a.Outcome] >= 10 {
			continue
		}
		checked[a.Outcome]++
		f := b.t.verify([]byte(a.Receipt))
		b.t.rule(txnReceipts, f.Exit == genuine && a.isToldBy(f.Text), "%v: status %d, %s", a, f.Exit, f.Text)
	}
	b.t.rule(txnReceipts, true, "%v", checked)
}

// isToldBy reports whether the verifier's text says what an attempt did, and that three firms signed for each shard.
func (a *Attempt) isToldBy(text string) bool {
	for line := range strings.Lines(text) {
		firms := map[string]bool{}
		for _, m := range signer.FindAllStringSubmatch(line, -1) {
			firms[m[2]] = true
		}
		if strings.HasPrefix(line, "Servers ") && len(firms) != 3 {
			return false
		}
	}
	text = strings.Join(strings.Fields(text), " ")
	says := func(format string, args ...any) bool { return strings.Contains(text, fmt.Sprintf(format, args...)) }
	moved := func(by int64, key string) bool { return says("did: add %d to %q", by, key) || says("did: put %q", key) }
	isRepeat := (a.If == nil || a.HasKey) && says("FINAL: it did nothing itself, but repeats")
	isFinal := isRepeat || says("FINAL: it was committed")
	if !isFinal || !says("committed at revision %d,", a.Rev) || !says(" of firm %s, at ", a.Firm) || !says("Servers ") {
		return false
	}
	if a.Outcome != wrote || isRepeat {
		return !says("did: add") && !says("did: put") && says("(short)") == (a.Outcome == short)
	}
	return says("did: put %q", a.Record) && (a.From == "" || moved(-a.Amount, a.From) && moved(a.Amount, a.To))
}
