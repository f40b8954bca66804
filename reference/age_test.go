package reference_test

import (
	"fmt"
	"testing"
	"time"

	"pgregory.net/rapid"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/evidence/evidencetest"
	"quayside.example/ledgerwatch/internal/storage/triewalk"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/reference/referencetest"
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

const day = 24 * time.Hour

// live lets time pass at the pace that the shards ask for, until none asks for any.
func (b bank) live(d time.Duration) {
	for d > 0 {
		step := d
		for _, s := range b.Shards {
			if pace := s.Machine.Pace(); pace != 0 {
				step = min(step, pace)
			}
		}
		b.Wait(step)
		d -= step
	}
}

func (b bank) age(s charter.Shard) time.Duration { return b.Shards[s].Machine.Age() }

func (b bank) horizon(s charter.Shard) reference.Horizon {
	root := b.Shards[s].Machine.Checkpoint()
	return must(reference.ExpiryUnder(b.Shards[s].Nodes(root), trie.Ref{Hash: root.Root})).Horizon
}

// keyedPut is a write to the payer's shard, by a new process each time.
func (b bank) keyedPut(name string) *reference.Result {
	process := referencetest.NewClient(founded, "c1", b.Shards[0].Machine.Point().Index)
	return b.Step(process.Put(on(0, "bill"), "paid", referencetest.Idempotent(name), signedAt(b.Now))).Result
}

// exchangeReports lets each shard forget the commits that have had their term.
func (b bank) exchangeReports() {
	for i := range charter.Shard(shards * shards) {
		b.Ask(nil, i/shards, b.Ask(nil, i%shards).Receipt())
	}
}

// L3000. A leader may also deal a leap out in small steps, which the fourth rules took for time that had passed.
func TestNoLeapEndsAnything(t *testing.T) {
	for name, steps := range map[string]int{"at once": 1, "by the minute": 26 * 60} {
		t.Run(name, func(t *testing.T) {
			b := newestBank(t)
			first, payment := b.keyedPut("once"), b.payment(10, 0)
			b.Commit(payment)
			b.exchangeReports()
			b.Wait(2 * time.Second)
			for range steps {
				b.Now += 26 * hour / reference.Time(steps)
				b.Union.Run(0)
			}
			b.Wait(2 * time.Second)
			if again := b.keyedPut("once"); !again.Repeated || again.Revision != first.Revision {
				t.Errorf("the repeat gives %+v", again)
			}
			b.expect(b.Ask(payment, 0), "committed")
			if h := b.horizon(0); h != (reference.Horizon{}) {
				t.Errorf("history has expired through %+v", h)
			}
		})
	}
}

// H2016.
func TestAPaymentThatALeapOvertookIsLateAndNotUnknown(t *testing.T) {
	b := newestBank(t)
	old := b.payment(1, 0)
	b.Commit(old)
	b.exchangeReports()
	b.live(time.Minute)
	overtaken := b.payment(10, 0)
	b.Now += 8 * hour
	b.live(time.Minute)
	b.expect(b.Prepare(overtaken, 0), "aborted late")
	b.expect(b.Prepare(old, 0), "forgotten")
	b.expectData(payer, "99")
}

func TestAMemoLastsADayOfAgeAndLittleMore(t *testing.T) {
	for rules := charter.FirstRules; rules <= reference.NewestRules; rules++ {
		t.Run(fmt.Sprint("made under rules ", rules), func(t *testing.T) {
			b := newBank(t)
			if rules > charter.FirstRules {
				b.Amend(chartertest.Amended(b.Charter, setRules(rules)))
			}
			b.Union.Run(0)
			first := b.keyedPut("once")
			if rules < reference.NewestRules { // the union has paused for long
				b.Now += 100 * hour
				b.Amend(chartertest.Amended(b.Charter, setRules(reference.NewestRules)))
				b.Wait(time.Second)
			}
			b.exchangeReports()
			b.live(day)
			if again := b.keyedPut("once"); !again.Repeated || again.Revision != first.Revision {
				t.Errorf("after a day the repeat gives %+v", again)
			}
			b.live(day/8 + time.Hour)
			if again := b.keyedPut("once"); again.Repeated || !again.Changed() {
				t.Errorf("in the end the repeat gives %+v", again)
			}
		})
	}
}

func TestAShardWithNothingLeftToExpireAsksForNoStep(t *testing.T) {
	b := newestBank(t)
	b.keyedPut("once")
	b.exchangeReports()
	if pace := b.Shards[2].Machine.Pace(); pace != 0 {
		t.Error("a shard that was never written has the pace", pace)
	}
	newest := b.Shards[0].Machine.Newest().Revision
	for days := 1; days <= 36; days++ {
		b.Wait(day)
		if h := b.horizon(0); days <= 30 && h.Versions != 0 || days == 3 && h.Values < newest {
			t.Errorf("after %d days the horizon is %+v", days, h)
		}
	}
	s := b.Shards[0]
	if pace := s.Machine.Pace(); pace != 0 || b.horizon(0).Versions < newest {
		t.Errorf("the pace is still %v, at the horizon %+v", pace, b.horizon(0))
	}
	must(triewalk.From(s.Nodes(reference.Checkpoint{}), trie.Ref{Hash: s.Machine.Checkpoint().Root}, wire.Hash{}, func(item *trie.Item) bool {
		if kind := item.Key[0] >> 4; kind >= 2 && kind <= 10 {
			t.Errorf("an item of kind %d is left over", kind)
		}
		return true
	}))
}

func TestOneLyingTimerNeitherHastensNorHaltsTheAge(t *testing.T) {
	for seat := range charter.Seats {
		for _, lie := range []time.Duration{1000 * day, -time.Minute, -time.Minute - time.Second} {
			b := newestBank(t)
			first := b.Ask(nil, 0).Receipt()
			b.Pass(time.Minute)
			b.Shards[0].Members[seat].Timer += lie
			if b.Ask(nil, 0, first, b.Ask(nil, 0).Receipt()); b.age(0) != time.Minute {
				t.Errorf("seat %d adds %v, and a minute counts as %v", seat, lie, b.age(0))
			}
		}
	}
}

func TestOnlyTwoReceiptsOfOneEpochAndEraAgeAShard(t *testing.T) {
	for name, spoil := range map[string]func(b bank, first *reference.Receipt){
		"another shard's": func(b bank, first *reference.Receipt) { *first = b.Ask(nil, 1).Receipt() },
		"another epoch's": func(b bank, _ *reference.Receipt) { b.Shards[0].NextEpoch(b.Shards[0].Machine.Point()) },
		"forged":          func(_ bank, first *reference.Receipt) { first.Result[1]++ },
		"another era's": func(b bank, _ *reference.Receipt) {
			b.Amend(chartertest.Amended(b.Charter, recovery(0, b.Now)))
			b.Shards[0].Era = b.Charter.Version()
		},
	} {
		b := newestBank(t)
		first := b.Ask(nil, 0).Receipt()
		spoil(b, &first)
		b.Pass(time.Minute)
		if b.Ask(nil, 0, first, b.Ask(nil, 0).Receipt()); b.age(0) != 0 {
			t.Errorf("a receipt that is %s adds %v", name, b.age(0))
		}
	}
}

// A rogue leader has each member seal when it likes, lies about its own timer, and brings any two receipts at any moment.
func TestNoLeaderEndsAMemoEarly(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		b := newestBank(t)
		members, passed := b.Shards[0].Members, time.Duration(0)
		var receipts []reference.Receipt
		madeAt := map[string]time.Duration{}
		pass := func(r *rapid.T) {
			d := rapid.SampledFrom([]time.Duration{0, time.Minute, 5 * time.Hour, 13 * time.Hour}).Draw(r, "time")
			b.Pass(d)
			passed += d
		}
		ask := func(r *rapid.T) {
			v, early := b.Ask(nil, 0), members[rapid.IntRange(1, 2).Draw(r, "seat")]
			then := early.Timer
			pass(r)
			early.Timer, then = then, early.Timer
			members[0].Timer = time.Duration(rapid.IntRange(0, 100).Draw(r, "lie")) * day
			receipts = append(receipts, v.Receipt())
			early.Timer = then
		}
		ask(r)
		recent := func(r *rapid.T) reference.Receipt {
			return rapid.SampledFrom(receipts[max(0, len(receipts)-4):]).Draw(r, "receipt")
		}
		r.Repeat(map[string]func(*rapid.T){
			"pass": pass, "ask": ask,
			"leap":  func(*rapid.T) { b.Now += 30 * hour },
			"bring": func(r *rapid.T) { b.Ask(nil, 0, recent(r), recent(r)) },
			"step":  func(r *rapid.T) { ask(r); ask(r); b.Ask(nil, 0, receipts[len(receipts)-2:]...) },
			"write": func(*rapid.T) {
				name := fmt.Sprint(len(madeAt))
				madeAt[name] = passed
				b.keyedPut(name)
			},
			"": func(r *rapid.T) {
				for n := range len(madeAt) {
					if since := passed - madeAt[fmt.Sprint(n)]; since <= day && !b.keyedPut(fmt.Sprint(n)).Repeated {
						r.Fatalf("a repeat applies after %v", since)
					}
				}
				if b.age(0) > passed {
					r.Fatalf("the shard has aged by %v in %v", b.age(0), passed)
				}
			},
		})
	})
}

func TestAClientsTinyStepsDoNotCount(t *testing.T) {
	b := bank{t, evidencetest.NewUnion(chartertest.Amended(founded, setRules(reference.NewestRules)))}
	b.keyedPut("once")
	leaders, pace := b.Ask(nil, 0).Receipt(), b.Shards[0].Machine.Pace()
	b.Pass(pace / 4)
	b.Ask(nil, 0, leaders, b.Ask(nil, 0).Receipt())
	b.Pass(pace - pace/4)
	if b.Ask(nil, 0, leaders, b.Ask(nil, 0).Receipt()); b.age(0) != pace {
		t.Errorf("%v counts as %v", pace, b.age(0))
	}
}

func TestATransactionsMemoOutlastsTheSwitch(t *testing.T) {
	for _, rules := range []int{charter.FourthRules - 1, charter.FourthRules} {
		b := bankUnder(t, rules)
		pay := func() *reference.Txn {
			return b.Sign("c1", reference.Txn{Actions: b.payment(10, 0).Actions, Idempotency: reference.NewIdempotency("once")})
		}
		first := b.Commit(pay())
		b.Now += 100 * hour
		b.Amend(chartertest.Amended(b.Charter, setRules(reference.NewestRules)))
		b.Wait(time.Second)
		b.exchangeReports()
		b.live(day)
		if again := b.Commit(pay()); again.Vote.Cause != reference.CauseRepeated || again.Vote.Revision != first.Vote.Revision {
			t.Errorf("the repeat of a payment under rules %d gives %+v", rules, again.Vote)
		}
		b.expectData(payer, "90")
	}
}
