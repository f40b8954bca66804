package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"time"
)

var doors = []string{"http", "etcd"}

// look times a call that fills in a reading, and keeps that if it is answered.
func (b *bank) look(g *gateway, r *Reading, call func() error) error {
	r.Span = Span{Firm: g.Firm, Start: b.t.now()}
	asked := r.Rev
	err := call()
	if r.End = b.t.now(); err == nil {
		b.keepReading(r)
	}
	b.consider(r.String(), r.Start, asked, err)
	return err
}

func (b *bank) keepReading(r *Reading) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.Readings = append(b.Readings, r)
}

// consider keeps an error that no fault explains. The call asked for a revision, or with 0 for the present.
func (b *bank) consider(call string, began time.Duration, at int64, err error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if errors.Is(err, errOdd) || errors.Is(err, errCompacted) && !b.mayBeCompacted(at, Span{Start: began, End: b.t.now()}) {
		b.surprises = append(b.surprises, fmt.Sprint(call, ": ", err))
	}
}

// mayBeCompacted reports whether a revision can have been older than the history window, or than a recovery, when a call ended.
// It is no older than the start of any payment at or below it.
func (b *bank) mayBeCompacted(at int64, call Span) bool {
	since := call.Start
	if at != 0 {
		since = 0
		for _, a := range b.Attempts {
			if a.Outcome == wrote && a.If != nil && a.Rev <= at { // one with no comparison may be a repeat
				since = max(since, a.Start)
			}
		}
	}
	return b.isRecovering || since < b.recoveredBy || b.Forgetful && call.End-since > shortWindow-time.Second
}

// beginRecovery says that a shard may now lose its old revisions at any moment. The bank may be nil.
func (b *bank) beginRecovery() {
	if b == nil {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.isRecovering = true
}

// endRecovery says that every later revision must be readable again. It does nothing if no recovery has begun.
func (b *bank) endRecovery(now time.Duration) {
	if b == nil {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.isRecovering {
		b.isRecovering, b.recoveredBy = false, now
	}
}

// recent returns an attempt that has ended, and mostly one of the very last.
func (b *bank) recent(rng *rand.Rand) *Attempt {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.Attempts) == 0 {
		return &Attempt{Record: recordPrefix + "0"}
	}
	return pick(rng, b.Attempts[max(0, len(b.Attempts)-pick(rng, []int{5, 5, 400})):])
}

// read reads the accounts in one of the ways that there are. Whatever is answered is kept, so errors need no care here.
func (b *bank) read(_ int, rng *rand.Rand) {
	g, door, a := pick(rng, b.t.gateways), pick(rng, doors), b.recent(rng)
	prefix, limit := pick(rng, []string{accountPrefix, accountPrefix, accountPrefix + tag}), pick(rng, []int{20, 1000})
	switch n := rng.IntN(20); {
	case n < 2:
		_, _ = b.tally(g, door, slices.Compact([]string{pick(rng, hotAccounts), pick(rng, accounts), a.Record})...)
	case n < 4:
		b.listAt(g, door, prefix, 0, limit)
	case n < 6:
		if cut, err := b.snapshot(g); err == nil {
			b.listAt(pick(rng, b.t.gateways), door, prefix, cut, limit)
		}
	case n < 8 && a.Outcome == wrote: // just at a payment, or just before it
		b.listAt(g, door, prefix, a.Rev-rng.Int64N(2), limit)
	case n < 10 && a.Outcome == wrote:
		b.get(g, door, pick(rng, a.keys()), a.Rev-rng.Int64N(2))
	default:
		b.get(g, door, pick(rng, a.keys()), 0)
	}
}

func (b *bank) get(g *gateway, door, key string, at int64) {
	r := &Reading{What: door + " get", Keys: []string{key}, Rev: at, Fresh: at == 0}
	_ = b.look(g, r, func() (err error) {
		if door == "etcd" {
			r.Rev, r.Records, err = g.rangeByEtcd(b.t.ctx, key, "", at, 0)
			return err
		}
		if r.Rev, r.Records, err = g.getByHTTP(b.t.ctx, key, at); err == nil && r.Rev == 0 && slices.Contains(memos, key) {
			return errors.New("a 404 does not say which delete it saw")
		}
		return err
	})
}

func (b *bank) listAt(g *gateway, door, prefix string, at int64, limit int) {
	r := &Reading{What: door + " range", Prefix: prefix, Rev: at, Fresh: at == 0}
	_ = b.look(g, r, func() (err error) {
		if door == "etcd" {
			r.Rev, r.Records, err = g.rangeByEtcd(b.t.ctx, prefix, endOf(prefix), at, limit)
		} else {
			r.Rev, r.Records, err = g.rangeByHTTP(b.t.ctx, prefix, at, limit)
		}
		return err
	})
}

// tally reads some keys in one transaction, and returns those that exist, in the order given.
func (b *bank) tally(g *gateway, door string, keys ...string) ([]Change, error) {
	r := &Reading{What: door + " txn", Keys: keys, Fresh: true}
	var answer txnAnswer
	err := b.look(g, r, func() error {
		answer = g.getAll(b.t.ctx, door, keys)
		r.Rev, r.Records = answer.Rev, inKeyOrder(answer.found)
		switch answer.outcome {
		case wrote:
			return nil
		case refused, unknown:
			return errors.New(answer.note)
		}
		return fmt.Errorf("%w: %s %s", errOdd, answer.outcome, answer.note)
	})
	return answer.found, err
}

func (b *bank) snapshot(g *gateway) (int64, error) {
	r := &Reading{What: "snapshot", Fresh: true, Cut: true}
	err := b.look(g, r, func() error {
		var answer Batch
		err := g.ask(b.t.ctx, "POST", "/v1/snapshot", &answer)
		r.Rev = answer.Rev
		return err
	})
	return r.Rev, err
}

// audit closes the day every few seconds.
func (b *bank) audit(running context.Context, rng *rand.Rand) {
	for sleep(running, 3*time.Second) {
		if cut, err := b.snapshot(pick(rng, b.t.gateways)); err == nil {
			_ = b.export(running, pick(rng, b.t.gateways), accountPrefix, cut) // a fault may stop it
		}
	}
}

// export saves the records at a revision, and keeps what the verifier finds in the file.
func (b *bank) export(ctx context.Context, g *gateway, prefix string, at int64) error {
	r := &Reading{What: "export", Prefix: prefix, Rev: at}
	name := fmt.Sprint("bank-", b.t.now().Milliseconds(), ".export")
	defer os.Remove(b.t.path(name))
	return b.look(g, r, func() error {
		cmd := b.t.command("ledgerwatch", "export", "--quiet", "--gateway", g.HTTP, "--prefix", prefix, "--revision", fmt.Sprint(at), "--out", name)
		var said bytes.Buffer
		cmd.Stderr = &said
		if err := cmd.Start(); err != nil {
			return err
		}
		defer context.AfterFunc(ctx, func() { _ = cmd.Process.Kill() })() // it may have ended
		if err := cmd.Wait(); err != nil {
			return fmt.Errorf("%w: %.400s", err, said.Bytes())
		}
		charter, err := g.fetch(ctx, "/v1/charter")
		if err = errors.Join(err, os.WriteFile(b.t.path("audited.json"), charter, 0o644)); err != nil {
			return err
		}
		lines, exit, err := b.t.run("ledgerwatch-verify", "--charter", "audited.json", "--records", name)
		if exit != genuine {
			return errors.Join(errOdd, err)
		}
		for line := range bytes.Lines(lines) {
			var record Change
			if err := json.Unmarshal(line, &record); err != nil {
				return errors.Join(errOdd, err)
			}
			r.Records = append(r.Records, record)
		}
		r.Records = inKeyOrder(r.Records)
		return nil
	})
}

func (b *bank) keepFeed(f *Feed) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.Feeds = append(b.Feeds, f)
}

// watcher follows a prefix from the bank's opening, and moves to another gateway every few seconds, or when its watch ends.
func (b *bank) watcher(number int, door, prefix string) func(context.Context, *rand.Rand) {
	return func(running context.Context, rng *rand.Rand) {
		f := &Feed{Door: door, Prefix: prefix, After: b.Opening[0].Rev - 1}
		b.keepFeed(f)
		rests := []int{20, 20, 20, 2000}
		if b.Forgetful {
			rests = append(rests, 7500, 11000)
		}
		for sleep(running, time.Duration(pick(rng, rests))*time.Millisecond) {
			g := pick(rng, b.t.gateways)
			stint, cancel := context.WithTimeout(running, time.Duration(200+rng.IntN(8000))*time.Millisecond)
			err := g.watch(stint, door, prefix, f.through(), func(batch Batch) {
				b.mu.Lock()
				defer b.mu.Unlock()
				f.Batches, b.heard[number] = append(f.Batches, batch), batch.Rev
			})
			cancel()
			if b.consider(door+" watch", 0, f.through(), err); !errors.Is(err, errCompacted) {
				continue
			}
			if cut, err := b.snapshot(g); err == nil {
				f = &Feed{Door: door, Prefix: prefix, After: cut}
				b.keepFeed(f)
			}
		}
	}
}

// glance makes one short watch from the present after another. Each must have every write that begins after its first batch.
func (b *bank) glance(running context.Context, rng *rand.Rand) {
	for sleep(running, 300*time.Millisecond) {
		g, f, start := pick(rng, b.t.gateways), &Feed{Door: pick(rng, doors), Prefix: bankPrefix}, b.t.now()
		stint, cancel := context.WithTimeout(running, 1500*time.Millisecond)
		b.consider(f.Door+" watch from now", start, 0, g.watch(stint, f.Door, f.Prefix, 0, func(batch Batch) {
			if f.Batches = append(f.Batches, batch); len(f.Batches) == 1 {
				f.After = batch.Rev
				b.keepFeed(f)
				b.keepReading(&Reading{Span: Span{g.Firm, start, b.t.now()}, What: "start of a watch", Rev: batch.Rev, Cut: true})
			}
		}))
		cancel()
	}
}
