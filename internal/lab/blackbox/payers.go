package main

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

// drawPayment draws one among the hot accounts, among all, or within one shard.
func drawPayment(n int, rng *rand.Rand) Attempt {
	p := Attempt{Record: fmt.Sprint(recordPrefix, n), Amount: 1 + rng.Int64N(100), Floor: pick(rng, []int64{0, 0, 0, 60, -40})}
	payers, payees := pick(rng, [][]string{hotAccounts, accounts}), pick(rng, [][]string{hotAccounts, accounts})
	if rng.IntN(10) == 0 {
		p.Record, payers, payees = fmt.Sprint(recordPrefix, tag, n), taggedAccounts, taggedAccounts
	}
	for p.From == p.To {
		p.From, p.To = pick(rng, payers), pick(rng, payees)
	}
	switch rng.IntN(16) {
	case 0:
		p.Memo = Change{Key: pick(rng, memos), Value: "0"}
	case 1:
		p.Memo = Change{Key: pick(rng, memos), Deleted: true}
	}
	return p
}

// pay makes a payment in one of the ways that the documents describe. After every eighth, etcd's STM makes another.
func (b *bank) pay(n int, rng *rand.Rand) {
	if n%8 == 0 {
		defer func() { _ = b.payBySTM(fmt.Sprint(n), pick(rng, isolations), rng) }() // its calls are kept
	}
	p := drawPayment(n, rng)
	gateways := slices.Clone(b.t.gateways)
	rng.Shuffle(len(gateways), func(i, j int) { gateways[i], gateways[j] = gateways[j], gateways[i] })
	isHot := slices.Contains(hotAccounts, p.From) || slices.Contains(hotAccounts, p.To)
	switch way := rng.IntN(10); {
	case way > 6 && (!isHot || rng.IntN(10) == 0): // the documents advise against that on a busy account
		b.swap(gateways[0], p, rng.IntN(2) == 0)
	case way == 1:
		b.payWithKey(gateways[0], p)
	case way == 2: // through two firms at once
		var wg sync.WaitGroup
		for _, g := range gateways[:2] {
			wg.Go(func() { b.unlessRecorded(g, p) })
		}
		wg.Wait()
	default:
		for i, g := range gateways[:3] {
			a := b.unlessRecorded(g, p)
			if way == 3 && a.inDoubt() {
				b.cancel(gateways[i+1], p.Record)
			}
			if repeatsAnyway := way == 4; a.answered() && !repeatsAnyway {
				return
			}
		}
	}
}

// newMark returns a value for a record that no other attempt has.
func (b *bank) newMark(g *gateway, record string) string {
	return fmt.Sprint(marker, " ", record[len(recordPrefix):], " ", g.Firm, " ", b.t.now().Nanoseconds())
}

func (b *bank) cancel(g *gateway, record string) { b.unlessRecorded(g, Attempt{Record: record}) }

func (b *bank) unlessRecorded(g *gateway, a Attempt) *Attempt {
	a.Mark, a.If = b.newMark(g, a.Record), []Change{{Key: a.Record}}
	body := txn{If: []part{{"key": a.Record, "create_revision": "0"}}, Then: a.actions(), Else: []part{{"get": a.Record}}}
	a.Span = Span{Firm: g.Firm, Start: b.t.now()}
	return b.keepAttempt(a, g.txn(b.t.ctx, body, ""))
}

// payWithKey sends a payment with no condition until it has two answers. Only its idempotency key keeps it from applying twice.
func (b *bank) payWithKey(g *gateway, a Attempt) {
	a.Mark = b.newMark(g, a.Record)
	a.Span = Span{Firm: g.Firm, Start: b.t.now()} // a repeat's answer is that of an earlier copy
	for tries, answers := 0, 0; tries < 4 && answers < 2; tries++ {
		if b.keepAttempt(a, g.txn(b.t.ctx, txn{Then: a.actions()}, digest([]byte(a.Mark)))).answered() {
			answers++
		} else {
			sleep(b.t.ctx, time.Second)
		}
	}
}

func (a *Attempt) actions() []part {
	all := []part{{"put": a.Record, "value": a.Mark}}
	if a.From != "" {
		all = append(all, part{"add": a.From, "by": fmt.Sprint(-a.Amount), "floor": fmt.Sprint(a.Floor)}, part{"add": a.To, "by": fmt.Sprint(a.Amount)})
	}
	for _, slip := range numbered(slipPrefix, a.Slips) {
		all = append(all, part{"put": slip, "value": a.Mark})
	}
	switch {
	case a.Memo.Deleted:
		all = append(all, part{"delete": a.Memo.Key})
	case a.Memo.Key != "":
		all = append(all, part{"put": a.Memo.Key, "value": a.Memo.Value})
	}
	return all
}

// swap pays as etcd's STM does: it reads both balances, and puts new ones if they have not changed.
func (b *bank) swap(g *gateway, a Attempt, byValue bool) {
	balances, err := b.tally(g, "etcd", a.From, a.To)
	if err != nil || len(balances) != 2 || balances[0].balance()-a.Amount < a.Floor {
		return
	}
	a.Mark, a.Memo, a.ByValue, a.If = b.newMark(g, a.Record), Change{}, byValue, append(balances, Change{Key: a.Record})
	puts := []Change{
		{Key: a.From, Value: fmt.Sprint(balances[0].balance() - a.Amount)},
		{Key: a.To, Value: fmt.Sprint(balances[1].balance() + a.Amount)},
		{Key: a.Record, Value: a.Mark},
	}
	a.Span = Span{Firm: g.Firm, Start: b.t.now()}
	b.keepAttempt(a, g.txnByEtcd(b.t.ctx, etcdSwap(a.If, byValue, puts)))
}

// keepAttempt keeps an attempt with its answer, and what it read if a comparison failed.
func (b *bank) keepAttempt(a Attempt, answer txnAnswer) *Attempt {
	a.End, a.Outcome, a.Rev, a.Note, a.Receipt = b.t.now(), answer.outcome, answer.Rev, answer.note, answer.Receipt
	if a.Outcome == otherwise && !a.IsBlind {
		what := "else"
		if a.isOfSTM() {
			what = viaSTM + what
		}
		b.keepReading(&Reading{Span: a.Span, What: what, Rev: a.Rev, Keys: a.shown(), Fresh: true, Records: inKeyOrder(answer.found)})
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.Attempts = append(b.Attempts, &a)
	return &a
}

func inKeyOrder(records []Change) []Change {
	return slices.SortedFunc(slices.Values(records), func(a, b Change) int { return cmp.Compare(a.Key, b.Key) })
}
