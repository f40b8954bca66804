package reference_test

import (
	"fmt"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/evidence/evidencetest"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/reference/referencetest"
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

// BenchmarkAHotAccount has one member of the payer's shard decode, check and run a thousand payments across three shards, twenty to an entry.
// All the signatures have been seen before.
func BenchmarkAHotAccount(b *testing.B) {
	c, _ := chartertest.New(8, 8, 1, 3)
	u, from, to := evidencetest.NewUnion(c), referencetest.Key(c, 0, "from"), referencetest.Key(c, 1, "to")
	u.Commit(u.Sign("c1", reference.Txn{Actions: []reference.Action{u.Put(from, "1000000"), u.Put(to, "0")}}))
	for round := range 50 {
		var prepares, commits []referencetest.Call
		for i := range 20 {
			record := referencetest.Key(c, 2, fmt.Sprint("paid/", round, "/", i))
			t := u.Sign("c1", reference.Txn{If: isAbsent(record), Actions: []reference.Action{evidencetest.Add(from, -1, 0), credit(to, 1), u.Put(record, "paid")}})
			prepares = append(prepares, u.Preparation(t, 0, u.Prepare(t, 2).Receipt()))
			commits = append(commits, referencetest.Call{Request: t.Ask(t.Client, 0, u.Prepare(t, 1).Receipt())})
		}
		u.Run(0, prepares...)
		u.Run(0, append(commits[10:], commits[:10]...)...) // so half of the adds wait
		u.Now += reference.Time(10 * time.Millisecond)
	}
	s, ledger := u.Shards[0], []byte(nil)
	for _, o := range s.Outcomes {
		ledger = s.Find(o.Point).AppendWhole(ledger)
	}
	b.ReportAllocs()
	for b.Loop() {
		m := must(reference.Open(s.Checker, 0, must(trie.Open(nil)), reference.Checkpoint{}, epoch.Notarize))
		for r := wire.NewReader(ledger); len(r.Rest()) > 0; {
			e := new(reference.Entry)
			e.ReadWhole(r)
			must(m.Run(e))
		}
		if m.Newest() != s.Machine.Newest() {
			b.Fatal("the replay differs")
		}
	}
}
