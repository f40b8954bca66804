package reference_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/reference/referencetest"
	"quayside.example/ledgerwatch/trie"
)

func TestAnyNumberOfProcessesWriteWithOneKey(t *testing.T) {
	r, key := newRig(founded), keyOf("a")
	lasting := referencetest.NewClient(founded, "c1", 0)
	write := lasting.Put(key, "first")
	first := r.call(write)
	for session := range uint64(1000) {
		if p := r.call(referencetest.NewClient(founded, "c1", 1+session).Put(key, "")); !p.Changed() {
			t.Fatalf("session %d: %+v", session, p)
		}
	}
	r.now += 1000 * hour
	if o := r.run(write); o.Results[0].Revision != first.Revision || len(o.Changes) != 0 {
		t.Errorf("a copy of the oldest session's write gives %+v", o)
	}
	if p := r.call(lasting.Put(key, "second")); !p.Changed() {
		t.Errorf("its next write gives %+v", p)
	}
}

func TestASessionKeepsOnlyWhatItMayAskFor(t *testing.T) {
	r, c := newRig(founded), referencetest.NewClient(founded, "c1", 0)
	for range 2 * reference.Window {
		r.run(c.Put(keyOf("a"), ""))
	}
	const others = 3 // the header, the record and the session
	if n := r.items(); n != others+reference.Window {
		t.Errorf("%d items with a full window", n)
	}
	for range reference.Window / 2 {
		r.run(c.Put(keyOf("a"), "", referencetest.Alone))
	}
	if n := r.items(); n != others+1 {
		t.Errorf("%d items with one write open", n)
	}
}

func TestADeniedWriteNeverAppliesLater(t *testing.T) {
	r, c := newRig(founded), referencetest.NewClient(founded, "c2", 0)
	kept := c.Put(keyOf("own/a"), "kept by the leader")
	before := r.call(kept)
	r.amend(charter.Change{Kind: charter.SetAccess, Rules: founded.Access()[1:]})
	if after, fresh := r.call(kept), r.call(c.Put(keyOf("own/a"), "")); before.Status != reference.Denied || after.Status != reference.Denied || !fresh.Changed() {
		t.Errorf("it was %v and then %v, and a new write is %v", before.Status, after.Status, fresh.Status)
	}
}

func TestAResultShowsNothingOfAKeyThatMayNotBeRead(t *testing.T) {
	r, key := newRig(founded), keyOf("drop/a")
	r.run(referencetest.NewClient(founded, "c1", 0).Put(key, "secret"))
	c := referencetest.NewClient(founded, "c2", 0)
	for _, p := range r.run(c.Get(key), c.Heads(key), c.Put(key, "", referencetest.If(0)), c.Put(key, "")).Results {
		if p != (reference.Result{Request: p.Request, Status: p.Status, Clock: p.Clock, Revision: p.Revision}) {
			t.Errorf("it shows %+v", p)
		}
	}
}

func TestHeadsLeadThroughEveryVersion(t *testing.T) {
	r, c := newRig(founded), referencetest.NewClient(founded, "c1", 0)
	o := r.run(c.Put(keyOf("a"), "1"), c.Put(keyOf("b"), "2"), c.Delete(keyOf("a")), c.Put(keyOf("b"), "3"), c.Heads(keyOf("a")))
	follow := func(l reference.Link, next func(*reference.Version) reference.Link) (positions string) {
		for ; l.Revision != 0; l = next(must(l.Open(o.Changes[l.Position].Version))) {
			positions += fmt.Sprint(l.Position)
		}
		return positions
	}
	heads := o.Results[4].Heads
	ofKey := follow(heads.OfKey, func(v *reference.Version) reference.Link { return v.OfKey })
	ofShard := follow(heads.OfShard, func(v *reference.Version) reference.Link { return v.OfShard })
	if ofKey != "20" || ofShard != "3210" {
		t.Errorf("the key's versions are %s, and the shard's %s", ofKey, ofShard)
	}
}

func setRules(rules int) charter.Change {
	return charter.Change{Kind: charter.SetTerm, Name: "rules", Term: fmt.Sprint(rules)}
}

func TestIdempotencyKeysLastTheirTimeAndThenLeaveNothing(t *testing.T) {
	for i, life := range []reference.Time{hour, 24 * hour, 24 * hour, 24*hour + hour/6} { // later rules go by age
		r, key := newRig(founded), keyOf("a")
		if i > 0 {
			r.amend(setRules(charter.FirstRules + i))
		}
		pay := func(c *referencetest.Client, n int) reference.Result {
			return r.call(c.Put(key, "100", referencetest.Alone, referencetest.Idempotent(fmt.Sprint("payment ", n))))
		}
		one, other := referencetest.NewClient(founded, "c1", 0), referencetest.NewClient(founded, "c5", 0)
		first := pay(one, 0)
		for n := range 300 {
			pay(one, 1+n)
		}
		end := r.now + life
		for r.now += 30 * second; r.now < end && r.ledger.Charter.Rules() >= charter.FourthRules; r.now += 30 * second { // a leap would not count
			r.run()
		}
		r.now = end
		if p := pay(other, 0); !p.Repeated || p.Revision != first.Revision {
			t.Errorf("after %d, a repeat gives %+v", life, p)
		}
		others := 6 // the header, the record, and two sessions with a decision each
		if charter.FirstRules+i >= charter.FourthRules {
			others += 4 // the horizon, and the queue with a visit to each session
		}
		if n := r.items(); n <= others || n >= others+2*301 {
			t.Errorf("one entry leaves %d items: it must forget some keys, and not all", n)
		}
		for range 4 {
			r.run()
		}
		if n, p := r.items(), pay(other, 0); n != others || p.Repeated || !p.Changed() {
			t.Errorf("in the end there are %d items, and a repeat gives %+v", n, p)
		}
	}
}

func TestAnUnknownCharterOrRulesChangeNothing(t *testing.T) {
	r, write := newRig(founded), referencetest.NewClient(founded, "c1", 0).Put(keyOf("a"), "")
	entryBy := func(c *charter.Charter) *reference.Entry {
		return (&referencetest.Ledger{Charter: c, Shard: shard}).Append(hour, write)
	}
	ahead := chartertest.Amended(founded, setRules(reference.NewestRules+1))
	r.checker.Learn(ahead)
	for name, c := range map[string]struct {
		entry *reference.Entry
		want  error
	}{
		"a later version":                {entryBy(amended), reference.ErrUnknownCharter},
		"another version of that number": {entryBy(amended.At(1)), reference.ErrUnknownCharter},
		"later rules":                    {entryBy(ahead), reference.ErrUnknownRules},
		"a gap":                          {&reference.Entry{Index: 2}, reference.ErrOutOfOrder},
	} {
		if _, err := r.Run(c.entry); !errors.Is(err, c.want) || c.entry.KnownTo(ahead) == errors.Is(err, reference.ErrUnknownCharter) {
			t.Errorf("%s: %v", name, err)
		}
	}
	if r.run(write).Root != newRig(founded).run(write).Root {
		t.Error("the machine has changed")
	}
}

func TestAnEntryThatAServerMayTakeBeginsItsEra(t *testing.T) {
	for version := range amended.Version() + 1 {
		r := newRig(amended)
		r.ledger.Charter, r.ledger.Era = amended.At(version), 3
		e := r.ledger.Append(1)
		if o := must(r.Run(e)); e.KnownTo(amended) != (r.Era() == 3 && o.Clock == recoveredAt) {
			t.Errorf("by version %d the era is %d, and the clock %d", version, r.Era(), o.Clock)
		}
	}
}

func TestAMachineThatLacksStateGivesNoResult(t *testing.T) {
	r, c := newRig(founded), referencetest.NewClient(founded, "c1", 0)
	for i := range 40 {
		r.run(c.Put(keyOf(fmt.Sprint(i)), ""))
	}
	r.items()
	recorder := trie.RecordOpened(r.state)
	r.open(recorder, r.Checkpoint())
	for _, call := range []referencetest.Call{c.Get(keyOf("1")), c.Put(keyOf("1"), "", referencetest.If(0))} {
		m, ledger := r.open(must(trie.Open(recorder.ProofNodes())), r.Checkpoint()), r.ledger
		for _, e := range []*reference.Entry{ledger.Append(0, call), ledger.Append(0)} {
			if o, err := m.Run(e); o != nil || !errors.Is(err, trie.ErrMissing) {
				t.Errorf("after a %v, entry %d gives %+v, %v", call.Op, e.Index, o, err)
			}
		}
	}
	if _, err := reference.Open(r.checker, shard, r.state, reference.Checkpoint{Index: 7, Root: r.Checkpoint().Root}, epoch.Notarize); err == nil {
		t.Error("a root opens at another index")
	}
}

func TestNoRevisionPassesTheEndOfTime(t *testing.T) {
	r := newRig(founded)
	r.now = reference.EndOfTime - 1
	if p := r.call(referencetest.NewClient(founded, "c1", 0).Put(keyOf("a"), "")); p.Status != reference.Busy {
		t.Errorf("got %+v", p)
	}
}

// BenchmarkRun runs four gets to each put, on 20,000 records, with hashing and checkpoints. The signatures
// have been checked already, as a server does that on other cores.
func BenchmarkRun(b *testing.B) {
	r, c, n := newRig(founded), referencetest.NewClient(founded, "c1", 0), 0
	const records = 20_000
	next := func() referencetest.Call {
		n++
		key := keyOf(fmt.Sprintf("%029d", n*7919%records))
		if n <= records || n%5 == 0 {
			return c.Put(key, "", referencetest.Alone)
		}
		return c.Get(key)
	}
	for n < records {
		r.run(batch(c, next)...)
	}
	r.items()
	var calls []referencetest.Call
	for range 128 {
		calls = append(calls, batch(c, next)...)
	}
	for _, size := range []int{1, 16} {
		b.Run(fmt.Sprint("requests=", size), func(b *testing.B) {
			for b.Loop() {
				m, ledger := r.open(r.state, r.Checkpoint()), r.ledger
				for some := range slices.Chunk(calls, size) {
					must(m.Run(ledger.Append(0, some...)))
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(calls)), "ns/request")
		})
	}
}
