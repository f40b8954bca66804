package scenariotest

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
)

// A bank has the mix of payments of the scenario mixed-races, in package blackbox. They come at fixed rates, however slow the answers are.
type bank struct {
	*scene
	chance           *rand.Rand
	hot, cold        [][]byte
	records, running int
	took             []time.Duration
}

const openingBalance = 200

func numbered(prefix string, count int) (keys [][]byte) {
	for i := range count {
		keys = append(keys, fmt.Append(nil, prefix, i))
	}
	return keys
}

func openBank(s *scene) *bank {
	b := &bank{scene: s, chance: rand.New(rand.NewPCG(s.seed, 0)), hot: numbered("hot", 4), cold: numbered("cold", 40)}
	s.mustCommit(b.onAll(session.Action{Kind: reference.Put, Value: fmt.Append(nil, openingBalance)}))
	return b
}

func (b *bank) onAll(action session.Action) (t session.Txn) {
	for _, action.Key = range slices.Concat(b.hot, b.cold) {
		t.Then = append(t.Then, action)
	}
	return t
}

func (b *bank) pick(keys [][]byte) []byte { return keys[b.chance.IntN(len(keys))] }

// start makes a transaction through either client, and then goes on. None may fail.
func (b *bank) start(t session.Txn, then func(*session.TxnResult)) {
	began := b.Wall()
	b.running++
	b.Transact(ids{alice, bob}[b.chance.IntN(2)], t, 10*second, func(r *session.TxnResult, err error) {
		b.running--
		b.took = append(b.took, b.Wall().Sub(began))
		if err != nil {
			b.Error("a transaction fails:", err)
		} else if then != nil {
			then(r)
		}
	})
}

func (b *bank) payment(from, to []byte, amount int64) session.Txn {
	b.records++
	record := fmt.Append(nil, "paid", b.records)
	return session.Txn{If: []session.Compare{{Key: record}}, Then: append(transfer(from, to, amount), session.Action{Kind: reference.Put, Key: record})}
}

// ifUnchanged reads some keys, and then makes a transaction that compares their revisions.
func (b *bank) ifUnchanged(t session.Txn, keys ...[]byte) {
	var read session.Txn
	for _, key := range keys {
		read.Then = append(read.Then, session.Action{Kind: reference.Get, Key: key})
	}
	b.start(read, func(r *session.TxnResult) {
		for i, key := range keys {
			t.If = append(t.If, session.Compare{Key: key, Target: reference.FieldRevision, Number: int64(r.Effects[i].Revision)})
			if a := &t.Then[i]; a.Kind == reference.Put {
				balance, _ := strconv.ParseInt(string(r.Effects[i].Value), 10, 64)
				a.Value = fmt.Append(nil, balance+[]int64{-1, 1}[i])
			}
		}
		b.start(t, nil)
	})
}

// payUsually draws half of its accounts from the hot ones. Some payments between others swap both balances, and some go twice at once.
func (b *bank) payUsually() {
	account := func() []byte { return b.pick([][][]byte{b.hot, b.cold}[b.chance.IntN(2)]) }
	from, to := account(), account()
	for string(from) == string(to) {
		to = account()
	}
	t := b.payment(from, to, 1+b.chance.Int64N(100))
	t.Then[0].Floor = []int64{0, 0, 0, 60, -40}[b.chance.IntN(5)]
	if b.chance.IntN(8) == 0 {
		t.Then = append(t.Then, session.Action{Kind: reference.Put, Key: b.pick(numbered("memo", 12))})
	}
	switch way := b.chance.IntN(10); {
	case way > 6 && (from[0] == 'c' && to[0] == 'c' || b.chance.IntN(10) == 0):
		b.swap(from, to)
	case way == 2:
		b.start(t, nil)
		fallthrough
	default:
		b.start(t, nil)
	}
}

func (b *bank) swap(from, to []byte) {
	t := b.payment(from, to, 0)
	t.Then[0], t.Then[1] = session.Action{Kind: reference.Put, Key: from}, session.Action{Kind: reference.Put, Key: to}
	b.ifUnchanged(t, from, to)
}

// payWithSlips puts up to 124 keys that all such payments share. Half also compare an account.
func (b *bank) payWithSlips(n int) {
	some := b.chance.Perm(len(b.cold))
	t := b.payment(b.cold[some[0]], b.cold[some[1]], 1+b.chance.Int64N(openingBalance))
	for _, slip := range numbered("slip", []int{124, 0, 1, 0, 3, 0, 8, 0, 0, 2, 0, 30}[n%12]) {
		t.Then = append(t.Then, session.Action{Kind: reference.Put, Key: slip})
	}
	if b.chance.IntN(2) == 0 {
		b.ifUnchanged(t, b.pick([][]byte{t.Then[0].Key, b.cold[some[2]], b.hot[0]}))
	} else {
		b.start(t, nil)
	}
}

// run has payments come for some time. Racers are six pairs of accounts that pay each other about all that they have, four times a second.
func (b *bank) run(d time.Duration, hasRacers bool) {
	for n := range int(d * 24 / second) {
		if b.payUsually(); n%3 == 0 {
			b.payWithSlips(n / 3)
		}
		if some := b.chance.Perm(len(b.cold)); n%6 == 3 {
			b.swap(b.cold[some[0]], b.cold[some[1]])
		}
		for i := 0; hasRacers && n%6 == 0 && i < 12; i++ {
			b.start(b.payment(b.cold[i], b.cold[i^1], openingBalance), nil)
		}
		b.Wait(second / 24)
		if b.running > 150 {
			b.Fatal("the backlog is about two seconds' worth")
		}
	}
}

// If rivals take their shards all at once, they abort each other, and the backlog grows until most are refused. The times are simulated.
func TestRacersAtTheirFloorsHoldUpNobodyForLong(t *testing.T) {
	labtest.Thorough(t)
	play(t, sim.Setting{Shards: 16}, func(s *scene) {
		b := openBank(s)
		s.SetLatency(22 * time.Millisecond)
		b.run(2*second, false)
		b.run(8*second, true)
		b.run(2*second, false)
		b.start(b.onAll(session.Action{Kind: reference.Put, Value: fmt.Append(nil, openingBalance)}), nil)
		b.run(2*second, false)
		s.await("all have ended", 21*second, func() bool { return b.running == 0 })
		slices.Sort(b.took)
		median, p99 := b.took[len(b.took)/2], b.took[len(b.took)*99/100]
		if s.Log("of", len(b.took), "the median takes", median, "and the p99", p99); median > 600*time.Millisecond {
			s.Error("the median is too slow")
		}
	})
}
