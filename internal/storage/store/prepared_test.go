package store_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/evidence/evidencetest"
	"quayside.example/ledgerwatch/internal/storage/store"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/reference/referencetest"
)

func TestAPreparedTransactionOutlivesItsEntry(t *testing.T) {
	c, _ := chartertest.New(4, 4, 1, 2, func(d *charter.Draft) { d.Limits.History = charter.Duration(history) })
	union := evidencetest.NewUnion(c)
	u := truthOf(union)
	pass := func() { u.passCheckpoint(union) }
	key := func(i int) string { return referencetest.Key(c, 0, keyOf(i)) }
	account, other := key(-1), reference.Action{Op: reference.Get, Key: []byte(referencetest.Key(c, 1, "other"))}
	union.Commit(union.Sign("c1", reference.Txn{Actions: []reference.Action{union.Put(account, "0")}}))
	pass()
	old := u.newServer().follow(u.last())

	var txns []*reference.Txn
	var outcomes []reference.Receipt
	for i := range 300 { // more than one reply holds, by number and by size
		data := strings.Repeat("v", max(i, reference.MaxValue-i*100_000))
		txn := union.Sign("c1", reference.Txn{Actions: []reference.Action{union.Put(key(i), data), evidencetest.Add(account, 1, 0), other}})
		txns, outcomes = append(txns, txn), append(outcomes, union.Prepare(txn, 1, union.Prepare(txn, 0).Receipt()).Receipt())
	}
	pass()
	first, filled, absent := u.newServer().follow(u.last()), u.newServer(), u.newServer().follow(u.last())
	first.tidy()
	filled.fill(first)
	old.fill(filled)
	for i := range txns {
		union.Ask(txns[len(txns)-1-i], 0, outcomes[len(txns)-1-i])
	}
	union.Ask(txns[len(txns)-1], 0)
	pass()
	absent.fill(first.follow(u.last()))
	u.ledger = referencetest.Ledger{Charter: c, Head: u.point(u.last())}

	for i, s := range []*server{first, filled, old, absent} {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			s.commit()
			s.crash()
			s.follow(u.last())
			for i := -1; i < len(txns); i++ {
				if got := s.Value(new(must(s.Records().Lookup([]byte(key(i)))))); got == nil || string(got.Data()) != union.Data(key(i)) {
					t.Fatalf("%s has %.20q", key(i), got.Data())
				}
			}
			s.checkNothingLeaks(t)
		})
	}
}

func TestATransactionIsNotReadAgainUntilItIsOverdue(t *testing.T) {
	t.Parallel()
	c, _ := chartertest.New(4, 4, 1, 2)
	union := evidencetest.NewUnion(c)
	other := reference.Action{Op: reference.Get, Key: []byte(referencetest.Key(c, 1, "other"))}
	for i := range 2 * (16 << 20) / reference.MaxValue { // which fill two segments
		put := union.Put(referencetest.Key(c, 0, keyOf(i)), strings.Repeat("v", reference.MaxValue-i))
		union.Prepare(union.Sign("c1", reference.Txn{Actions: []reference.Action{put, other}}), 0)
	}
	u := truthOf(union)
	u.takeIn(union)
	s := u.newServer().follow(u.last())
	first := s.Records().Unfinished()[0].Proposal
	isInMemory := func() bool {
		once, again := s.Txn(first), s.Txn(first)
		return once == again
	}
	if !isInMemory() {
		t.Error("it is decoded each time")
	}
	u.passCheckpoint(union)
	if s.follow(u.last()); isInMemory() {
		t.Error("it stays in memory for ever")
	}
}

func TestAFinishedTransactionLeavesMemoryWithoutAnotherCheckpoint(t *testing.T) {
	t.Parallel()
	c, _ := chartertest.New(4, 4, 1, 2)
	union := evidencetest.NewUnion(c)
	other := reference.Action{Op: reference.Get, Key: []byte(referencetest.Key(c, 1, "other"))}
	var txns []*reference.Txn
	var outcomes []reference.Receipt
	for i := range (16 << 20) / reference.MaxValue { // which fill one segment
		put := union.Put(referencetest.Key(c, 0, keyOf(i)), strings.Repeat("v", reference.MaxValue-i))
		txn := union.Sign("c1", reference.Txn{Actions: []reference.Action{put, other}})
		txns, outcomes = append(txns, txn), append(outcomes, union.Prepare(txn, 1, union.Prepare(txn, 0).Receipt()).Receipt())
	}
	u := truthOf(union)
	u.takeIn(union)
	lastPrepared := u.last()
	for i, txn := range txns {
		union.Ask(txn, 0, outcomes[i])
	}
	u.takeIn(union)
	for name, finalFirst := range map[string]uint64{"stored and then finished": lastPrepared, "finished and then stored": 1} {
		s := u.newServer().follow(finalFirst)
		for _, e := range u.entries[finalFirst+1:] {
			s.Append(e, store.Note{})
		}
		s.runAll()
		if s.Settle(u.final(u.last())); len(s.Records().Unfinished()) > 0 || s.PreparedInMemory() > 0 {
			t.Errorf("%s: %d are unfinished, and %d in memory", name, len(s.Records().Unfinished()), s.PreparedInMemory())
		}
	}
}

// H1401.
func TestAShadowThatLacksAPreparedTransactionSaysSo(t *testing.T) {
	t.Parallel()
	c, _ := chartertest.New(4, 4, 1, 2)
	union := evidencetest.NewUnion(c)
	put, get := union.Put(referencetest.Key(c, 0, "k"), "v"), reference.Action{Op: reference.Get, Key: []byte(referencetest.Key(c, 1, "other"))}
	union.Prepare(union.Sign("c1", reference.Txn{Actions: []reference.Action{put, get}}), 0)
	u := truthOf(union)
	u.passCheckpoint(union)

	supplier, heir := u.serverOn(openFiles(t), 1<<20).follow(u.last()), u.newServer()
	supplier.commit()
	heir.FillTo(supplier.Final())
	for want := heir.FillWant(); want != nil; want = heir.FillWant() {
		var reply []byte
		if !supplier.Shadow().Use(func(c *store.Copy) { reply = c.Supply(want) }) {
			reply = supplier.Supply(want)
		}
		if err := heir.FillTake(reply); err != nil {
			t.Fatal(err)
		}
	}
}

func truthOf(union *evidencetest.Union) *truth {
	return &truth{checker: union.Shards[0].Checker, entries: []*reference.Entry{nil}, outcomes: []*reference.Outcome{{}}}
}

// passCheckpoint lets time pass in a union, and takes in the ledger of its first shard.
func (u *truth) passCheckpoint(union *evidencetest.Union) {
	union.Wait(time.Minute)
	union.Wait(time.Minute)
	u.takeIn(union)
}

func (u *truth) takeIn(union *evidencetest.Union) {
	for _, o := range union.Shards[0].Outcomes[u.last():] {
		u.now, u.entries, u.outcomes = o.Clock, append(u.entries, union.Shards[0].Find(o.Point)), append(u.outcomes, o)
	}
}
