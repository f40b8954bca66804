package reference_test

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/evidence/evidencetest"
	"quayside.example/ledgerwatch/merkle"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/reference/referencetest"
)

var payer, payee, elsewhere = on(0, "payer"), on(1, "payee"), on(2, "elsewhere")

func get(key string) reference.Action { return reference.Action{Op: reference.Get, Key: []byte(key)} }

func credit(key string, by int64) reference.Action {
	return evidencetest.Add(key, by, reference.NoFloor)
}

func isAbsent(key string) []reference.Comparison {
	return []reference.Comparison{{Key: []byte(key), Field: reference.FieldCreated}}
}

// A bank has 100 in each of two accounts.
type bank struct {
	*testing.T
	*evidencetest.Union
}

func newBank(t *testing.T) bank {
	b := bank{t, evidencetest.NewUnion(founded)}
	b.Commit(b.txn(b.Put(payer, "100"), b.Put(payee, "100")))
	return b
}

func (b bank) txn(actions ...reference.Action) *reference.Txn {
	return b.Sign("c1", reference.Txn{Actions: actions})
}

func (b bank) payment(amount, floor int64) *reference.Txn {
	return b.txn(evidencetest.Add(payer, -amount, floor), credit(payee, amount))
}

// expect compares a vote with its state, and its cause or fault if it has one.
func (b bank) expect(v evidencetest.Voted, want string) {
	b.Helper()
	got := v.Status.String()
	if v.Vote != nil {
		got = strings.ReplaceAll(fmt.Sprintf("%s %s %s", v.Vote.State, v.Vote.Cause, v.Vote.Refusal().Fault), " none", "")
	}
	if got != want {
		b.Fatalf("the shard says %q, and should say %q", got, want)
	}
}

func (b bank) expectData(key, want string) {
	b.Helper()
	if got := b.Data(key); got != want {
		b.Fatalf("%s is %s, and should be %s", key, got, want)
	}
}

func TestADebitIsReservedOnlyIfEveryFloorIsSafe(t *testing.T) {
	b := newBank(t)
	b.expect(b.Prepare(b.payment(40, 20), 0), "prepared")
	b.expect(b.Prepare(b.payment(-50, reference.NoFloor), 0), "prepared")
	b.expect(b.Prepare(b.payment(151, 0), 0), "prepared short")
	b.expect(b.Prepare(b.payment(150, 0), 0), "aborted conflict")
	b.expect(b.Prepare(b.payment(41, reference.NoFloor), 0), "aborted conflict")
	b.expect(b.Prepare(b.payment(40, 0), 0), "prepared")
	b.expect(b.Prepare(b.payment(149-math.MaxInt64, 0), 0), "prepared overflow")
}

func TestAnAccountStaysOpenAcrossACheckpointThoughAllItsAddsAreRefused(t *testing.T) {
	b := newBank(t)
	b.expect(b.Prepare(b.payment(500, 0), 0), "prepared short")
	b.Wait(time.Minute)
	b.expect(b.Commit(b.payment(1, 0)), "committed")
}

func TestARepeatedPaymentHearsThatItWasPaidAndNotThatFundsAreShort(t *testing.T) {
	b := newBank(t)
	record := get(on(2, "settled/17"))
	record.Else = true
	body := reference.Txn{If: isAbsent(string(record.Key)), Actions: append(b.payment(80, 0).Actions, b.Put(string(record.Key), "paid"), record)}
	b.expect(b.Commit(b.Sign("c2", body)), "committed")
	again := b.Commit(b.Sign("c2", body)) // which may only create the record
	if b.expect(again, "committed"); !again.Vote.Else {
		t.Fatal("it took the first branch twice")
	}
	b.expectData(payer, "20")
}

func TestAnIdempotencyKeyAppliesATransactionOnce(t *testing.T) {
	b := newBank(t)
	keyed := func(client, body string) *reference.Txn {
		return b.Sign(client, reference.Txn{Actions: b.payment(10, 0).Actions, Idempotency: reference.NewIdempotency("key", []byte(body))})
	}
	first := keyed("c1", "ten")
	b.expect(b.Prepare(first, 1), "prepared")
	b.expect(b.Commit(keyed("c5", "ten")), "aborted conflict")
	made, repeat := b.Commit(first), b.Commit(keyed("c5", "ten"))
	if b.expect(repeat, "aborted repeated"); repeat.Vote.Revision != made.Vote.Revision {
		t.Fatal("the repeat has another revision")
	}
	b.expect(b.Commit(keyed("c1", "other")), "aborted idempotency key reused")
	b.expect(b.Step(referencetest.NewClient(founded, "c1", 1).Put(payee, "0", referencetest.Idempotent("key"))), "idempotency key reused")
	b.expectData(payer, "90")
}

func TestRightsInATransaction(t *testing.T) {
	b := newBank(t)
	b.Amend(chartertest.Amended(founded, charter.Change{Kind: charter.SetAccess, Rules: []charter.Rule{
		{Prefix: "payee", Credit: []string{"c2"}, Write: []string{"c3"}},
	}}))
	above := []reference.Comparison{{Key: []byte(payee), Field: reference.FieldVersion, Relation: reference.Greater, Number: 3}}
	for _, c := range []struct {
		client, want string
		action       reference.Action
		tests        []reference.Comparison
	}{
		{"c2", "committed", credit(payee, 1), nil},
		{"c2", "committed", get(payer), isAbsent(payee)},
		{"c2", "aborted denied", get(payer), above},
		{"c2", "aborted denied", credit(payee, -1), nil},
		{"c2", "aborted denied", get(payee), nil},
		{"c2", "aborted denied", b.Put(payee, "0"), nil},
		{"c2", "aborted denied", credit(payee, math.MaxInt64-50), nil},
		{"c3", "aborted denied", evidencetest.Add(payee, -1, 50), nil},
		{"c3", "committed", credit(payee, -2), nil},
		{"c4", "aborted denied", credit(payee, 1), nil},
	} {
		b.expect(b.Commit(b.Sign(c.client, reference.Txn{If: c.tests, Actions: []reference.Action{c.action}})), c.want)
	}
	b.expectData(payee, "99")

	theirs := b.Preparation(b.txn(get(payer), get(elsewhere)), 0)
	if theirs.Client = founded.Named("c2").ID; len(b.Step(theirs).Vote.Findings) > 0 {
		t.Fatal("a carrier is shown what another client's transaction has found")
	}
}

func TestRevokingAClientTearsNothing(t *testing.T) {
	b := newBank(t)
	pay := b.payment(10, 0)
	outcome := b.Prepare(pay, 1, b.Prepare(pay, 0).Receipt())
	b.Amend(chartertest.Amended(founded, charter.Change{Kind: charter.RevokeClient, Name: "c1"}))
	b.expect(b.Ask(pay, 0, outcome.Receipt()), "committed")
	b.expectData(payer, "90")
}

func TestOnlyAParticipantsGenuineReceiptCounts(t *testing.T) {
	b := newBank(t)
	pay, twin := b.payment(10, 0), b.payment(10, 0)
	own, genuine := b.Prepare(pay, 0).Receipt(), b.Prepare(pay, 1).Receipt()
	b.expect(b.Ask(pay, 0, own, own, b.Prepare(twin, 1).Receipt(), b.Prepare(pay, 2).Receipt()), "prepared")
	for at := range len(genuine.Result) + len(genuine.Proof) {
		bad := slices.Concat(genuine.Result, genuine.Proof)
		bad[at] ^= 1
		b.expect(b.Ask(pay, 0, reference.Receipt{Result: bad[:len(genuine.Result)], Proof: bad[len(genuine.Result):]}), "prepared")
	}
	b.Wait(time.Hour)
	b.expect(b.Ask(pay, 0), "prepared")
	b.expect(b.Ask(pay, 0, genuine), "committed")
}

func TestAShardForgetsACommitOnlyOnceTheOthersKnowOfIt(t *testing.T) {
	b := newBank(t)
	b.expect(b.Prepare(b.Sign("c1", reference.Txn{Deadline: b.Now + 3*second, Actions: []reference.Action{get(payer)}}), 0), "unvoted")
	pay, late := b.payment(10, 0), b.payment(10, 0)
	b.expect(b.Prepare(pay, 1, b.Prepare(pay, 0).Receipt()), "committed")
	b.Wait(2 * time.Second)
	b.expect(b.Prepare(late, 0), "aborted late")
	for _, want := range []string{"committed", "forgotten"} {
		b.Wait(time.Hour)
		b.Ask(nil, 1, b.Ask(nil, 0).Receipt())
		outcome := b.Prepare(pay, 1)
		b.expect(outcome, want)
		b.expect(b.Ask(pay, 0, outcome.Receipt()), "committed")
	}
	b.expectData(payee, "110")
}

func TestARecoveredShardDoesNotCallWhatItMayHaveLostAborted(t *testing.T) {
	b := newBank(t)
	lost, r := b.Preparation(b.payment(10, 0), shard), newRig(founded)
	r.amend(recovery(shard, b.Now+3*second))
	if r.ledger.Era = 1; r.call(lost).Vote.State != reference.Forgotten {
		t.Fatal("its coordinator would pay again")
	}
}

func TestAShardOfColludersBreaksNothingOnAnother(t *testing.T) {
	b := newBank(t)
	other := b.Prepare(b.payment(1, 0), 0).Vote.Revision
	for _, c := range []struct {
		amount int64
		want   string
		change func(*reference.Verdict)
	}{
		{500, "aborted conflict", func(v *reference.Verdict) { v.Refusals = [2]reference.Refusal{} }},
		{1, "aborted conflict", func(v *reference.Verdict) { v.Revision = other - 1 }},
		{1, "aborted conflict", func(v *reference.Verdict) { v.Revision = b.Prepare(b.payment(1, 0), 0).Vote.Revision }},
		{1, "aborted conflict", func(v *reference.Verdict) { v.Else = true }},
		{1, "aborted late", func(v *reference.Verdict) { v.Revision += uint64(hour) }},
		{1, "committed", func(*reference.Verdict) {}},
	} {
		pay, colluders := b.payment(c.amount, 0), b.Shards[1]
		lie := b.Prepare(pay, 0).Result
		lie.Vote.State = reference.Committed
		c.change(&lie.Vote.Verdict)
		vouches := colluders.Final(&reference.Outcome{Root: merkle.Leaf(lie.Append(nil))}).Vouches
		b.expect(b.Ask(pay, 0, epoch.Carry(colluders.Epoch, &vouches, lie.Append(nil), merkle.Path{})), c.want)
	}
}

func TestALeaderCannotInventABalance(t *testing.T) {
	b := newBank(t)
	c := b.Preparation(b.payment(500, 0), 0)
	c.Step.Amounts = [][]byte{bytes.Replace(b.Values[must(b.Shards[0].Machine.Lookup([]byte(payer))).Value], []byte("100"), []byte("900"), 1)}
	b.expect(b.Step(c), "busy")
}

func TestCallsOnOneKeyWaitForATransaction(t *testing.T) {
	b, client := newBank(t), referencetest.NewClient(founded, "c1", 1)
	read := func(isFree bool) {
		t.Helper()
		if v := b.Step(client.Get(payer)); (v.Result.Ahead == 0) != isFree {
			t.Fatalf("whether %+v is of a free key should be %t", v.Result, isFree)
		}
	}
	// The payment that is visible on the other shard gets a revision above that of a later one, and so waits for it.
	seen, later, last := b.payment(10, 0), b.payment(1, 0), b.payment(1, 0)
	vote := b.Prepare(seen, 0).Receipt()
	b.Now += 1000
	outcome := b.Prepare(seen, 1, vote).Receipt()
	b.Now -= 1000
	read(false)
	b.Prepare(later, 0)
	b.Ask(seen, 0, outcome)
	b.expectData(payer, "100")
	read(false)
	b.Now += 2000
	b.Prepare(last, 0)
	b.Now -= 2000
	b.Commit(later)
	read(false)
	b.expectData(payer, "89")

	put := client.Put(payer, "0")
	b.expect(b.Step(put), "locked")
	b.Commit(last)
	read(true)
	b.expect(b.Step(put), "ok")
}

func TestAddsBehindAStalledOneAreBoundedAndAllApplied(t *testing.T) {
	b := newBank(t)
	stalled := b.payment(1, 0)
	vote := b.Prepare(stalled, 1, b.Prepare(stalled, 0).Receipt()).Receipt()
	var last *reference.Txn
	for range reference.MaxHolders - 1 {
		last = b.txn(credit(payer, 1))
		b.expect(b.Prepare(last, 0), "committed")
	}
	b.expect(b.Prepare(b.txn(credit(payer, 1)), 0), "aborted conflict")
	b.Wait(time.Minute)
	b.Ask(stalled, 0, vote)
	b.expectData(payer, "355")
	for range reference.MaxHolders / 256 {
		replayLast(t, b.Shards[0])
		b.Ask(last, 0)
	}
	if b.expectData(payer, fmt.Sprint(98+reference.MaxHolders)); b.Shards[0].Machine.HasLocks() {
		t.Fatal("a lock is left")
	}
}

func TestAnAccountTakesAddsAllThroughItsNeighboursOutage(t *testing.T) {
	b := newestBank(t)
	stalled := b.Sign("c1", reference.Txn{DecidingKey: []byte(payee), Actions: b.payment(1, 0).Actions})
	votes := []reference.Receipt{b.Prepare(stalled, 0).Receipt(), b.Prepare(stalled, 1).Receipt()}
	b.Pass(time.Second / 2)
	outcome := b.Ask(stalled, 1, votes...).Receipt()
	const adds = reference.MaxHolders + 500
	var last *reference.Txn
	for i := range adds {
		b.Pass(10 * time.Millisecond)
		last = b.txn(evidencetest.Add(payer, int64(3-i%2*4), 0))
		b.expect(b.Ask(last, 0, b.Prepare(last, 0).Receipt()), "committed")
	}
	b.expect(b.Commit(b.txn(evidencetest.Add(payer, -(101+adds), 0))), "committed short")
	unfinished := slices.Clone(b.Shards[0].Machine.Unfinished())
	if len(unfinished) > 60 || b.Shards[0].Machine.Settled() > stalled.Deadline {
		t.Fatalf("%d transactions are unfinished, and the shard is settled through %d", len(unfinished), b.Shards[0].Machine.Settled())
	}
	b.Wait(time.Minute)
	from := len(b.Shards[0].Outcomes)
	b.Ask(stalled, 0, outcome)
	for b.Shards[0].Machine.HasLocks() {
		replayLast(t, b.Shards[0])
		b.expect(b.Commit(b.txn(credit(payer, 0))), "committed")
	}
	b.expectData(payer, fmt.Sprint(99+adds))
	for _, o := range b.Shards[0].Outcomes[from:] {
		for _, c := range o.Changes {
			if c.Record.Revision <= c.Old.Revision {
				t.Fatal("the versions are out of order")
			}
		}
	}
}

func TestAProofHasRoomForAShardThatIsFullOfTransactions(t *testing.T) {
	b := newBank(t)
	var txns []*reference.Txn
	for isFull := false; !isFull; {
		puts, adds := []reference.Action{}, []reference.Action{get(elsewhere)}
		for i := range reference.MaxTxnKeys - 1 {
			key := fmt.Sprint(payer, len(txns), "/", i)
			puts, adds = append(puts, b.Put(key, "0")), append(adds, evidencetest.Add(key, math.MaxInt64, math.MaxInt64))
		}
		b.Prepare(b.txn(puts...), 0)
		txns = append(txns, b.txn(adds...))
		isFull = b.Prepare(txns[len(txns)-1], 0).Vote.State == reference.Aborted
	}
	var calls []referencetest.Call
	for _, txn := range txns[:16] {
		calls = append(calls, b.Preparation(txn, 0, b.Prepare(txn, 2).Receipt()))
	}
	b.Wait(time.Minute)
	if o := b.Union.Run(0, calls...); o.Results[0].Vote.State != reference.Committed || o.Results[15].Status != reference.Busy {
		t.Fatalf("the entry should commit as many as it has room for, and gives %+v", o.Results)
	}
	t.Log(len(txns), "transactions fill the shard, and the proof has", replayLast(t, b.Shards[0]), "bytes")
}

func TestBodiesBeyondTheLimitsAreRefused(t *testing.T) {
	many := func(n, keySize int, a reference.Action) (list []reference.Action) {
		for i := range n {
			a.Key = fmt.Appendf(nil, "%0*d", keySize, i)
			list = append(list, a)
		}
		return list
	}
	for name, actions := range map[string][]reference.Action{
		"none": nil, "no key": {get("")}, "twice": {credit("k", 1), credit("k", 1)}, "keys": many(129, 3, get("")), "bytes": many(64, 1024, get("")),
		"long key": many(1, 1025, get("")), "operation": many(1, 1, reference.Action{Op: reference.GetHeads}), "values": many(4, 1, reference.Action{Op: reference.Put, Size: 1 << 20}),
	} {
		if (&reference.Txn{Actions: actions}).Close() == nil {
			t.Errorf("%s: it is accepted", name)
		}
	}
	b := newBank(t)
	var gets []reference.Action
	for i := range 5 {
		b.Commit(b.txn(b.Put(fmt.Sprint(payer, i), strings.Repeat("v", reference.MaxValue))))
		gets = append(gets, get(fmt.Sprint(payer, i)))
	}
	b.expect(b.Commit(b.txn(gets[:4]...)), "committed")
	b.expect(b.Commit(b.txn(gets...)), "aborted too large")
}

// underRules runs a test on a bank that goes by each version of the rules. The earlier ones must keep their results for ever.
func underRules(t *testing.T, test func(b bank, isMended bool)) {
	for rules := charter.FirstRules; rules <= reference.NewestRules; rules++ {
		b := newBank(t)
		if rules > charter.FirstRules {
			b.Amend(chartertest.Amended(founded, setRules(rules)))
		}
		test(b, rules >= 3)
	}
}

func TestAStepThatIsSentAgainSettlesNoKeyThatOthersHold(t *testing.T) {
	underRules(t, func(b bank, isMended bool) {
		// The rogue's second add waits behind its first, and has compared the payer's account.
		own := on(0, "own")
		b.Commit(b.txn(b.Put(own, "0")))
		b.Prepare(b.txn(credit(own, 1), get(elsewhere)), 0)
		waiting := b.Sign("c1", reference.Txn{If: []reference.Comparison{{Key: []byte(payer), Relation: reference.Greater}}, Actions: []reference.Action{credit(own, 1)}})
		b.expect(b.Commit(waiting), "committed")

		seen := b.Sign("c1", reference.Txn{DecidingKey: []byte(payee), Actions: b.payment(10, 0).Actions})
		b.expect(b.Ask(seen, 1, b.Prepare(seen, 0).Receipt(), b.Prepare(seen, 1).Receipt()), "committed")
		b.Ask(waiting, 0)
		read := b.Step(referencetest.NewClient(founded, "c2", 1).Get(payer)).Result
		if isSettled := read.Clock >= read.Ahead; isSettled == isMended || read.Ahead == 0 {
			b.Errorf("under rules %d the payee has %s, the payer %s, and a get of that gives %+v", b.Charter.Rules(), b.Data(payee), b.Data(payer), read)
		}
	})
}

func TestARepeatIsNotDeniedForTheKeyThatItHasCreated(t *testing.T) {
	underRules(t, func(b bank, isMended bool) {
		b.Amend(chartertest.Amended(b.Charter, charter.Change{Kind: charter.SetAccess, Rules: []charter.Rule{{Prefix: "voucher", Create: []string{"c1"}}}}))
		keyed := func(client, key string) *reference.Txn {
			return b.Sign(client, reference.Txn{Actions: []reference.Action{credit(payer, 1), b.Put(on(0, "voucher"), "paid")}, Idempotency: reference.NewIdempotency(key)})
		}
		b.expect(b.Commit(keyed("c1", "once")), "committed")
		b.expect(b.Commit(keyed("c1", "once")), map[bool]string{false: "aborted denied", true: "aborted repeated"}[isMended])
		b.expect(b.Commit(keyed("c1", "another")), "aborted denied")
		b.expect(b.Commit(keyed("c5", "once")), b.sinceFourth("aborted repeated", "aborted denied")) // which is of the same firm, and has no right
		b.expect(b.Commit(keyed("c5", "another")), "aborted denied")
		b.expectData(payer, "101")
	})
}
