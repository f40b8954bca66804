package reference_test

import (
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/reference/referencetest"
)

func rigUnder(rules uint16) (*rig, *referencetest.Client) {
	c, _ := chartertest.New(4, 4, 5, shards, func(d *charter.Draft) { d.Rules = rules })
	return newRig(c), referencetest.NewClient(c, "c1", 0)
}

func floor(t reference.Time) referencetest.Edit { return func(w *referencetest.Call) { w.Time = t } }

func (r *rig) key() string { return referencetest.Key(r.ledger.Charter, shard, "a") }

func TestARevisionExceedsItsFloorItsEntrysTimeAndTheLast(t *testing.T) {
	r, c := rigUnder(charter.FifthRules)
	for _, write := range []struct{ entry, floor, above reference.Time }{
		{entry: second, floor: 5 * second, above: 5 * second},
		{entry: 7 * second, floor: 6 * second, above: 7 * second},
		{entry: second, floor: second, above: 7*second + 1},
	} {
		r.now = write.entry
		last := r.Clock()
		got := reference.Time(r.call(c.Put(r.key(), "", floor(write.floor))).Revision)
		if got <= max(last, write.above) || got > max(last, write.above)+shards || r.Clock() != got {
			t.Errorf("%+v gets the revision %d, and leaves the clock at %d", write, got, r.Clock())
		}
	}
}

func TestAFloorMeansNothingUnderEarlierRules(t *testing.T) {
	r, c := rigUnder(charter.FourthRules)
	if p := r.call(c.Put(r.key(), "", floor(5*second))); !p.Changed() || reference.Time(p.Revision) > second+shards {
		t.Errorf("the write gives %+v", p)
	}
}

func TestAWriteThatChangesNothingLeavesItsFloorOutOfTheClock(t *testing.T) {
	r, c := rigUnder(charter.FifthRules)
	if p := r.call(c.Put(r.key(), "", floor(5*second), referencetest.If(7))); p.Status != reference.Conflict || r.Clock() != second {
		t.Errorf("the write gives %+v, and leaves the clock at %d", p, r.Clock())
	}
}

func TestAFloorAtTheEndOfTimeChangesNothing(t *testing.T) {
	r, c := rigUnder(charter.FifthRules)
	if p := r.call(c.Put(r.key(), "", floor(reference.EndOfTime-1))); p.Changed() || r.Clock() != second {
		t.Errorf("the write gives %+v, and leaves the clock at %d", p, r.Clock())
	}
}

func TestAShardInheritsItsClockWheneverTimeStartsAnew(t *testing.T) {
	r, _ := rigUnder(charter.FourthRules)
	start := charter.Change{Kind: charter.SetTerm, Name: "start", Term: hour.Wall().Format(time.RFC3339)}
	for _, change := range []charter.Change{setRules(charter.FifthRules), start} {
		r.now += 2 * hour
		before := r.run().Clock
		expect := func(when string, m *reference.Machine) {
			if m.Inherited() != before {
				t.Errorf("%s %q, it has inherited %d, and its clock was %d", when, change.Name, m.Inherited(), before)
			}
		}
		r.amend(change)
		expect("before its ledger names", r.Machine)
		r.now += hour
		r.run()
		expect("once its ledger names", r.Machine)
		r.amend(charter.Change{Kind: charter.SetTerm, Name: "retention", Term: time.Duration(r.now).String()})
		r.now += hour
		expect("from a checkpoint after", r.open(r.state, r.run().Checkpoint))
	}
}

func TestAShardInheritsTheRevisionOfATransactionOfEarlierRules(t *testing.T) {
	b := bankUnder(t, charter.FourthRules)
	txn := b.payment(10, 0)
	behind := b.Prepare(txn, 1).Receipt()
	b.Now += second / 100
	votes := []reference.Receipt{b.Prepare(txn, 0).Receipt(), behind}
	answered := b.Ask(txn, 0, votes...)
	b.expect(answered, "committed")
	b.Now -= second / 100
	b.Amend(chartertest.Amended(b.Charter, setRules(charter.FifthRules)))
	b.expect(b.Ask(txn, 1, votes...), "committed")
	if got := b.Shards[1].Machine.Inherited(); uint64(got) != answered.Vote.Revision {
		t.Errorf("it has inherited %d, and the transaction's revision is %d", got, answered.Vote.Revision)
	}
}

// A rogue leader dates its entries below the stamps on which a transaction commits.
func TestACommitRaisesTheClockOfEachShard(t *testing.T) {
	b := bankUnder(t, charter.FifthRules)
	txn, ahead := b.txn(b.Put(payer, "1"), b.Put(payee, "2")), b.Now+second/10
	b.stamp(1, ahead, ahead, ahead)
	first := b.Commit(txn)
	b.expect(first, "committed")
	for _, key := range []string{payer, payee} {
		if later := b.Commit(b.txn(b.Put(key, "3"))); later.Vote.Revision <= first.Vote.Revision {
			t.Errorf("the revision %d follows the transaction's, %d", later.Vote.Revision, first.Vote.Revision)
		}
	}
}
