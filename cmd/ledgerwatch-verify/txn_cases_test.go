package main

import (
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/evidence/evidencetest"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/reference/referencetest"
)

func (s *suite) transactions() {
	type votes = []evidence.TxnVote
	u, reader := evidencetest.NewUnion(s.c), referencetest.NewClient(s.c, "c1", 1)
	payer, payee, note := referencetest.Key(s.c, 1, "payer"), referencetest.Key(s.c, 0, "payee"), referencetest.Key(s.c, 1, "note")
	u.Commit(u.Sign("c1", reference.Txn{Actions: []reference.Action{u.Put(payer, "100"), u.Put(payee, "0"), u.Put(note, "due")}}))
	body := reference.Txn{
		If:      []reference.Comparison{{Key: []byte(note), Field: reference.FieldVersion, Number: 1}},
		Actions: []reference.Action{evidencetest.Add(payer, -30, 0), evidencetest.Add(payee, 30, reference.NoFloor), {Op: reference.Get, Key: []byte(note)}, u.Put(note, "paid")},
	}
	t := u.Sign("c1", body)
	first := u.Prepare(t, 1)
	own, other := evidence.TxnVote{Receipt: first.Receipt(), Findings: first.Vote.Findings}, evidence.TxnVote{Receipt: u.Prepare(t, 0).Receipt()}
	s.add("receipt-get-pending", "genuine", u.Shards[1].Receipt(u.Run(1, reader.Get(payer)), 0))
	s.add("transaction", "genuine: it was committed", &evidence.TxnReceipt{Txn: t, Votes: votes{own, other}})
	s.add("transaction-outcome", "genuine: it was committed", &evidence.TxnReceipt{Txn: t, Votes: votes{{Receipt: u.Ask(t, 1, other.Receipt).Receipt()}}})
	s.add("transaction-one-vote", "invalid: do not decide", &evidence.TxnReceipt{Txn: t, Votes: votes{own, own}})
	s.add("transaction-other-body", "invalid: another transaction", &evidence.TxnReceipt{Txn: u.Sign("c1", body), Votes: votes{own, other}})
	other.Findings = own.Findings
	s.add("transaction-other-findings", "invalid: other findings", &evidence.TxnReceipt{Txn: t, Votes: votes{own, other}})

	heads := u.Run(1, reader.Heads(payer))
	sum := must(reference.ParseVersion(u.Shards[1].Version(heads.Results[0].Heads.OfKey)))
	s.add("history-of-an-account", "genuine: added -30", &evidence.History{
		Receipt: u.Shards[1].Receipt(heads, 0), Versions: []*reference.Version{sum, must(reference.ParseVersion(u.Shards[1].Version(sum.OfKey)))},
	})
}
