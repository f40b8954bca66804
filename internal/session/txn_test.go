package session_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// A bank is a world that has an account with 100 on each shard. It watches the steps that its session sends.
type bank struct {
	*world
	steps   []*reference.Step
	stalled map[charter.Shard]bool
}

func newBank(t *testing.T, shards int) *bank {
	b := &bank{world: newWorld(t, shards), stalled: map[charter.Shard]bool{}}
	b.now = 2 * time.Hour
	for shard := range shards {
		b.do(put(b.key(shard, "account"), "100"))
	}
	b.onCalls(func(to charter.ID, calls []frame.Call) bool {
		for _, c := range calls {
			if c.Request.Step != nil {
				b.steps = append(b.steps, c.Request.Step)
			}
		}
		b.serveCalls(to, slices.DeleteFunc(calls, func(c frame.Call) bool { return b.stalled[c.Shard] }))
		return true
	})
	return b
}

func (b *bank) key(shard int, name string) (key string) {
	for n := 0; key == "" || int(b.union.Charter().ShardOf([]byte(key))) != shard; n++ {
		key = fmt.Sprintf("{%d}%s", n, name)
	}
	return key
}

func (b *bank) add(shard int, by int64) session.Action {
	return session.Action{Kind: reference.Add, Key: []byte(b.key(shard, "account")), By: by}
}

// payment moves 1 from the account on shard 0 to that on shard 1.
func (b *bank) payment(recordShard int, name string) session.Txn {
	record := []byte(b.key(recordShard, name))
	return session.Txn{If: []session.Compare{{Key: record}}, Then: []session.Action{b.add(0, -1), b.add(1, 1), {Kind: reference.Put, Key: record}}}
}

type txnOutcome struct {
	outcome
	*session.TxnResult
}

func (b *bank) begin(txn session.Txn) *txnOutcome {
	b.must(txn.Check())
	o, began := new(txnOutcome), b.now
	b.s.StartTxn(txn, timeout, func(r *session.TxnResult, err error) {
		if o.ended {
			b.tb.Error("a transaction ended twice")
		}
		*o = txnOutcome{outcome{nil, err, true, b.now - began}, r}
	})
	return o
}

func (b *bank) end(o *txnOutcome, want error) *txnOutcome {
	b.tb.Helper()
	if b.wait(&o.outcome, want); want == nil {
		_, err := evidence.Judge(b.union.Charter(), o.TxnResult.Receipt())
		b.must(err)
	}
	return o
}

func (b *bank) expectBalances(want ...string) {
	b.tb.Helper()
	for shard := range want {
		if got := b.do(get(b.key(shard, "account"))).Value; string(got) != want[shard] {
			b.tb.Errorf("account %d has %s, and should have %s", shard, got, want[shard])
		}
	}
	if b.s.UnderWay() != 0 {
		b.tb.Errorf("%d calls are left under way", b.s.UnderWay())
	}
}

func (b *bank) attempts() int {
	ids := map[wire.Hash]bool{}
	for _, step := range b.steps {
		ids[step.Txn.ID()] = true
	}
	return len(ids)
}

func TestPaymentsShareAnAccountWithNoSecondAttempt(t *testing.T) {
	b := newBank(t, 4)
	var all []*txnOutcome
	for n := range 40 {
		all = append(all, b.begin(b.payment(n%4, fmt.Sprint("pay", n))))
	}
	for _, o := range all {
		b.end(o, nil)
	}
	if b.expectBalances("60", "140"); b.attempts() != len(all) {
		t.Errorf("%d payments took %d attempts", len(all), b.attempts())
	}
}

// payInTwoRounds returns a payment whose caller has been answered, and the steps that are still to reach its shards.
func (b *bank) payInTwoRounds() (o *txnOutcome, untold []frame.Call) {
	watch := b.script
	b.onCalls(func(_ charter.ID, calls []frame.Call) bool { untold = append(untold, calls...); return true })
	o = b.begin(b.payment(2, "pay"))
	for range 2 {
		b.settle()
		round := untold
		untold = nil
		b.serveCalls(b.members(2)[0], round)
	}
	if b.settle(); !o.ended {
		b.tb.Fatal("the payment has not been answered after two rounds")
	}
	b.script = watch
	return b.end(o, nil), untold
}

func TestAGetAfterAPaymentWaitsUntilItsShardHasHeard(t *testing.T) {
	b := newBank(t, 3)
	_, untold := b.payInTwoRounds()
	reading := b.start(get(b.key(1, "account")))
	if b.run(100 * time.Millisecond); reading.ended || !b.s.HasUntoldShards() {
		t.Fatalf("the get has given %+v before its shard heard of the payment", reading)
	}
	b.serveCalls(b.members(2)[0], untold)
	if got := b.wait(reading, nil).Value; string(got) != "101" || b.s.HasUntoldShards() {
		t.Errorf("the get gives %s", got)
	}
	b.expectBalances("99", "101")
}

func TestAnAnsweredPaymentEndsOnlyOnceIfAShardNeverHears(t *testing.T) {
	for _, closes := range []bool{false, true} {
		b := newBank(t, 3)
		b.payInTwoRounds()
		if b.stalled[1] = true; closes {
			b.s.Abandon()
		}
		if b.run(2 * timeout); b.s.UnderWay() != 0 || b.s.HasUntoldShards() {
			t.Errorf("closed: %t; %d calls are left under way", closes, b.s.UnderWay())
		}
	}
}

// payEachTick offers so many payments at each of some ticks, to shards that take some ticks over every step. It returns how long those took that were made.
func (b *bank) payEachTick(offered, ticks, stepTicks int) (took []time.Duration) {
	var all []*txnOutcome
	due, tick := map[int][]frame.Call{}, 0
	b.onCalls(func(_ charter.ID, calls []frame.Call) bool {
		due[tick+stepTicks] = append(due[tick+stepTicks], calls...)
		return true
	})
	for slices.ContainsFunc(all, func(o *txnOutcome) bool { return !o.ended }) || tick < ticks {
		for len(all) < offered*min(tick+1, ticks) {
			all = append(all, b.begin(b.payment(2, fmt.Sprint(len(all)))))
		}
		b.settle()
		tick++
		b.run(session.TickEvery)
		for calls := range slices.Chunk(due[tick], 32) {
			b.serveCalls(b.members(2)[0], calls)
		}
	}
	for _, o := range all {
		if o.err == nil {
			took = append(took, o.took)
		}
	}
	return took
}

func TestManyPaymentsTakeTwoRounds(t *testing.T) {
	for _, stepTicks := range []int{2, 4} {
		took := newRichBank(t).payEachTick(16, 40*stepTicks, stepTicks)
		if last, want := took[len(took)-1], time.Duration(2*stepTicks)*session.TickEvery; last != want {
			t.Errorf("with steps of %d ticks a payment took %v, and should take %v", stepTicks, last, want)
		}
	}
}

// H1600. The shards have room for any number, and are offered 2,500 payments a second from one moment to the next.
func TestASuddenLoadThatTheUnionCanCarryIsNotRefused(t *testing.T) {
	const offered, ticks, stepTicks = 50, 40, 2
	took := newRichBank(t).payEachTick(offered, ticks, stepTicks)
	if len(took) != offered*ticks {
		t.Errorf("%d of %d payments were made", len(took), offered*ticks)
	}
}

func newRichBank(t *testing.T) *bank {
	b := newBank(t, 3)
	b.do(put(b.key(0, "account"), "1000000"))
	return b
}

// A busy client hears a batch of answers, begins what its callers have started meanwhile, and only then sends.
func TestAPaymentDoesNotQueueBehindStepsThatAreAboutToLeave(t *testing.T) {
	b := newBank(t, 3)
	var waiting []frame.Call
	b.onCalls(func(_ charter.ID, calls []frame.Call) bool { waiting = append(waiting, calls...); return true })
	const earlier = 50
	for n := range earlier {
		b.begin(b.payment(2, fmt.Sprint(n)))
	}
	b.settle()
	b.s.Start(put(b.key(2, "last"), ""), timeout, func(*session.Result, error) { b.begin(b.payment(2, "next")) })
	b.settle()
	b.serveCalls(b.members(2)[0], waiting)
	waiting = nil
	if b.settle(); !slices.ContainsFunc(waiting, func(c frame.Call) bool { return c.Shard == 2 }) {
		t.Error("the next payment has not left")
	}
}

func TestRivalCopiesOfAPaymentApplyOnce(t *testing.T) {
	b := newBank(t, 3)
	first, second := b.begin(b.payment(2, "pay")), b.begin(b.payment(2, "pay"))
	if b.end(first, nil).Branch != session.Then || b.end(second, nil).Branch != session.Else {
		t.Errorf("the copies took the branches %v and %v", first.Branch, second.Branch)
	}
	b.expectBalances("99", "101")
}

func TestReceiptsGrowOnlyWithTheNumberOfShards(t *testing.T) {
	const shards = 24
	b, txn := newBank(t, shards), session.Txn{}
	for shard := range shards {
		txn.Then = append(txn.Then, b.add(shard, 1))
	}
	b.end(b.begin(txn), nil)
	receipts := 0
	for _, step := range b.steps {
		receipts += len(step.Receipts)
	}
	if b.expectBalances(slices.Repeat([]string{"101"}, shards)...); receipts > 2*shards {
		t.Errorf("%d shards were brought %d receipts", shards, receipts)
	}
}

func TestAStalledRecordHoldsNoAccount(t *testing.T) {
	b := newBank(t, 4)
	b.stalled[3] = true
	sent := b.begin(b.payment(3, "sent"))
	b.run(time.Second)
	unsent := b.begin(b.payment(3, "unsent"))
	b.end(b.begin(b.payment(2, "other")), nil)
	if took := b.do(put(b.key(0, "account"), "7")).took; took > 0 {
		t.Errorf("a put of the account waited for %v", took)
	}
	b.end(sent, session.ErrRefused)
	b.end(unsent, session.ErrRefused)
	b.expectBalances("7", "101")
}

func TestAPaymentOutlastsAShortStall(t *testing.T) {
	for shard := range charter.Shard(3) {
		b := newBank(t, 3)
		b.stalled[shard] = true
		o := b.begin(b.payment(2, "pay"))
		b.run(3 * time.Second)
		clear(b.stalled)
		b.end(o, nil)
		b.expectBalances("99", "101")
	}
}

// Were it tried again, the caller could pay twice.
func TestATransactionThatItsShardHasForgottenIsUnknown(t *testing.T) {
	b, ended := newBank(t, 1), false
	watch := b.script
	b.onCalls(func(_ charter.ID, calls []frame.Call) bool { b.order(calls...); return true }) // every answer is lost
	b.s.StartTxn(session.Txn{Then: []session.Action{b.add(0, -1)}}, time.Minute, func(_ *session.TxnResult, err error) {
		if ended = true; !errors.Is(err, session.ErrUnknown) {
			t.Errorf("it ends with %v", err)
		}
	})
	b.runAging(0, 20*time.Second)
	b.script = watch
	if b.run(10 * time.Second); !ended {
		t.Error("it has not ended")
	}
	b.expectBalances("99")
}

func TestAClientWithAWrongClockStillPays(t *testing.T) {
	for _, skew := range []time.Duration{-time.Hour, -time.Second, time.Second, 5 * time.Second, time.Hour} {
		b := newBank(t, 3)
		b.skew = skew
		b.restart(nil)
		b.end(b.begin(b.payment(2, "pay")), nil)
		b.end(b.begin(session.Txn{Then: []session.Action{b.add(0, -9)}}), nil)
		b.expectBalances("90", "101")
	}
}

func TestATransactionThatNeverGetsItsLockIsRefused(t *testing.T) {
	b := newBank(t, 3)
	b.stalled[2] = true
	b.begin(session.Txn{Then: []session.Action{{Kind: reference.Delete, Key: b.add(2, 0).Key}, {Kind: reference.Delete, Key: b.add(1, 0).Key}}}) // shard 2 decides
	b.settle()
	b.end(b.begin(session.Txn{Then: []session.Action{b.add(0, -1), b.add(1, 1)}}), session.ErrRefused)
}

// The record's shard is idle. Those of the accounts answer 6 steps in a tick, which make 2 payments, and are offered 6 payments.
func TestAnExcessOfPaymentsIsRefusedBeforeItBegins(t *testing.T) { overloadAccounts(t, 2, 6) }

// H1341. No shard has more than a step or two at a time, and yet together they are overloaded.
func TestAnExcessOfPaymentsAmongManyShardsIsRefusedToo(t *testing.T) { overloadAccounts(t, 600, 6) }

// H1601. Even the few payments that a gate lets through at first are more than the shards can end in time.
func TestPaymentsGoOnAmongSlowShards(t *testing.T) { overloadAccounts(t, 600, 3) }

// H1602. Nearly every step is overdue, and copies of them would crowd out the rest.
func TestPaymentsGoOnAmongVerySlowShards(t *testing.T) {
	overloadAccounts(t, 600, 2)
}

func overloadAccounts(t *testing.T, accounts, capacity int) {
	const ticks, offered = 600, 6
	b := newBank(t, accounts+1)
	record, adds := b.key(accounts, ""), make([]session.Action, accounts)
	for i := range adds {
		adds[i] = b.add(i, int64(i%2*2-1))
	}
	var queue []frame.Call
	reads := 0
	b.onCalls(func(to charter.ID, calls []frame.Call) bool {
		for _, c := range calls {
			if c.Request.IsRead() {
				reads++
			}
			if int(c.Shard) == accounts {
				b.serveCalls(to, []frame.Call{c})
			} else {
				queue = append(queue, c)
			}
		}
		return true
	})
	var all []*txnOutcome
	for len(all) < ticks*offered || b.s.UnderWay() > 0 {
		for range min(offered, ticks*offered-len(all)) {
			key, from := fmt.Append(nil, record, len(all)), 2*len(all)%accounts
			payment := session.Txn{If: []session.Compare{{Key: key}}, Then: []session.Action{adds[from], adds[from+1], {Kind: reference.Put, Key: key}}}
			all = append(all, b.begin(payment))
		}
		b.run(session.TickEvery)
		n := min(len(queue), capacity)
		b.serveCalls(b.members(2)[0], queue[:n])
		queue = queue[n:]
	}
	made, inDoubt := 0, 0
	for _, o := range all {
		if o.err == nil {
			made++
		} else if !errors.Is(o.err, session.ErrRefused) {
			inDoubt++
		}
	}
	if t.Logf("%d were made, and %d left in doubt", made, inDoubt); made < ticks*capacity/6 || inDoubt > 0 {
		t.Error("at least half of the capacity should make payments, and the rest should be refused")
	}
	if t.Logf("%d clocks were read", reads); reads > made/20 {
		t.Error("clocks should not be read for payments that are then refused (H1601)")
	}
}

// H3223. The shard has had no time when it is asked for its clock.
func TestTheFirstTransactionOfAUnionIsNotBackdated(t *testing.T) {
	b := &bank{world: newWorld(t, 1)}
	b.now = 2 * time.Hour
	b.end(b.begin(session.Txn{Then: []session.Action{{Kind: reference.Put, Key: []byte("first")}}}), nil)
}
