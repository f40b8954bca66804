package session_test

import (
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
)

// foreign returns another client's transaction, whose steps the test takes itself. The shard of its last add decides.
func (b *bank) foreign(compares []reference.Comparison, adds ...session.Action) *reference.Txn {
	c := b.union.Charter()
	t := &reference.Txn{Client: c.Named("c2").ID, Deadline: reference.Time(b.now + time.Second), If: compares}
	b.Random(t.Nonce[:])
	for _, a := range adds {
		t.Actions = append(t.Actions, reference.Action{Op: reference.Add, Key: a.Key, By: a.By})
	}
	t.Birth, t.DecidingKey = t.EarliestBirth(), adds[len(adds)-1].Key
	b.must(t.Close())
	reference.SignTxns(charter.NewSigner(c, chartertest.Key("c2")), []*reference.Txn{t})
	return t
}

// carry takes a step of a foreign transaction at a shard whose clock is ahead by so much, and returns its vote.
func (b *bank) carry(t *reference.Txn, shard charter.Shard, ahead time.Duration, votes ...reference.Receipt) reference.Receipt {
	q, _ := t.Prepare(b.union.Charter(), shard, nil, votes...)
	b.now += ahead
	reply := b.order(frame.Call{Shard: shard, Request: q})
	b.now -= ahead
	return epoch.Carry(b.shards[shard].epoch, reply.Vouches, reply.Answers[0].Encoded, reply.Answers[0].Path)
}

// decide prepares a foreign transaction at its decider, brings that shard its own vote with the others', and returns the outcome.
func (b *bank) decide(t *reference.Txn, ahead time.Duration, votes ...reference.Receipt) reference.Receipt {
	decider := t.Decider(b.union.Charter())
	return b.carry(t, decider, ahead, append(votes, b.carry(t, decider, ahead))...)
}

// pay commits an add to account 0 on shard 1. Shard 0 has prepared it, and learns the outcome when finish is called.
func (b *bank) pay(by int64, ahead time.Duration) (finish func()) {
	t := b.foreign(nil, b.add(0, by), b.add(1, -by))
	outcome := b.decide(t, ahead, b.carry(t, 0, 0))
	return func() { b.carry(t, 0, 0, outcome) }
}

// K6. The account holds 100, 90 and 97 in real time, but 100, 107 and 97 in order of revision.
func TestAGetShowsNoPaymentWithoutOneThatWasSeenBeforeItBegan(t *testing.T) {
	b := newBank(t, 3)
	finishOldest := b.pay(0, 0)
	finishSeen := b.pay(-10, 900*time.Millisecond)
	b.decide(b.foreign(nil, b.add(0, 7)), 0)
	b.run(100 * time.Millisecond)
	last := b.foreign(nil, b.add(0, 0), b.add(2, 0))
	vote := b.carry(last, 0, 0)
	b.run(850 * time.Millisecond) // the payment's revision has passed, so its caller may have heard
	reading := b.start(get(b.key(0, "account")))
	b.run(100 * time.Millisecond)
	finishOldest()
	b.run(100 * time.Millisecond)
	finishSeen()
	b.run(100 * time.Millisecond)
	b.carry(last, 0, 0, b.decide(last, 0, vote))
	if got := b.wait(reading, nil).Value; string(got) != "97" {
		t.Errorf("the get gives %s", got)
	}
}

// W1220. Before rules 3, a step that is sent again marks a key as settled that others hold.
func TestAGetIsNotStaleAfterAStepIsSentAgain(t *testing.T) {
	b := newBank(t, 3)
	own := session.Action{Key: []byte(b.key(0, "own")), By: 1}
	b.do(put(string(own.Key), "0"))
	b.carry(b.foreign(nil, own, b.add(2, 0)), 0, 0)
	waiting := b.foreign([]reference.Comparison{{Key: b.add(0, 0).Key, Relation: reference.Greater}}, own)
	b.decide(waiting, 0)
	finishSeen := b.pay(-10, 0)
	b.carry(waiting, 0, 0)
	reading := b.start(get(b.key(0, "account")))
	b.run(200 * time.Millisecond)
	finishSeen()
	if got := b.wait(reading, nil).Value; string(got) != "90" {
		t.Errorf("under rules %d the payee has the money, and the payer %s", b.union.Charter().Rules(), got)
	}
}

// readBusyAccount starts some reads of an account whose first payment ends only after another has begun.
func (b *bank) readBusyAccount(op session.Op, n int) (reads []*outcome, free func()) {
	finishFirst := b.pay(-1, 0)
	for range n {
		reads = append(reads, b.start(op))
	}
	b.run(100 * time.Millisecond)
	free = b.pay(-1, 0)
	finishFirst()
	b.run(100 * time.Millisecond)
	return reads, free
}

func TestGetsOfABusyAccountTakeNoLockAndHaveReceipts(t *testing.T) {
	b := newBank(t, 2)
	reads, free := b.readBusyAccount(get(b.key(0, "account")), 30)
	next := b.pay(-1, 0)
	free()
	for _, o := range reads {
		_, err := evidence.Judge(b.union.Charter(), b.wait(o, nil).Receipt())
		if b.must(err); string(o.Value) != "98" && string(o.Value) != "99" {
			t.Errorf("the get gives %s", o.Value)
		}
	}
	if next(); b.attempts() != 0 {
		t.Errorf("%d gets took %d locks", len(reads), b.attempts())
	}
	b.expectBalances("97", "103")
}

func TestAGetOfABusyAccountGivesTheWholeRecord(t *testing.T) {
	b := newBank(t, 2)
	finish := b.pay(-1, 0)
	o := b.start(get(b.key(0, "account")))
	b.run(500 * time.Millisecond)
	b.pay(-1, 0) // it stays pending
	finish()
	if b.wait(o, nil); string(o.Value) != "99" || !o.Found || o.Version != 2 || o.Revision > o.Index || o.Writer != b.union.Charter().Named("c2").ID || o.Vouches() == nil {
		t.Errorf("the get gives %+v", o.Result)
	}
}

func TestTheHeadsOfABusyAccountAreFresh(t *testing.T) {
	b := newBank(t, 2)
	heads := session.Op{Kind: reference.Get, Key: b.add(0, 0).Key, Heads: true}
	reads, free := b.readBusyAccount(heads, 1)
	got := b.wait(reads[0], nil)
	free()
	if newest := b.do(get(string(heads.Key))); got.Heads.OfKey.Revision <= newest.Created || got.Heads.OfKey.Revision >= newest.Revision || got.Signed() == nil {
		t.Errorf("the heads are %+v, and not those after the payment that was made before the read", got.Heads)
	}
	b.expectBalances("98", "102")
}

func TestAGetTakesNoLockBehindAStalledPayment(t *testing.T) {
	b := newBank(t, 2)
	b.pay(-1, 0)
	if b.wait(b.start(get(b.key(0, "account"))), session.ErrRefused); b.attempts() != 0 {
		t.Error("it has asked for a lock, for which all other payments would wait")
	}
}

func TestGetsThatWaitForAPaymentEndInTimeOrWithTheirSession(t *testing.T) {
	for _, closes := range []bool{false, true} {
		b := newBank(t, 2)
		b.pay(-1, 0)
		account := get(b.key(0, "account"))
		reads := []*outcome{b.start(account), b.start(account), b.start(account)}
		if b.run(200 * time.Millisecond); closes {
			b.s.Abandon()
		} else {
			b.run(timeout)
		}
		for _, o := range reads {
			if !o.ended || b.s.UnderWay() != 0 {
				t.Fatalf("closed: %t; a get has ended: %t; %d are under way", closes, o.ended, b.s.UnderWay())
			}
			b.wait(o, session.ErrRefused)
		}
	}
}
