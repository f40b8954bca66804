package main

import (
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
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
	s.add("transaction-one-vote", "invalid: are repeated", &evidence.TxnReceipt{Txn: t, Votes: votes{own, own}})
	s.add("transaction-one-shard", "invalid: do not decide", &evidence.TxnReceipt{Txn: t, Votes: votes{own, {Receipt: own.Receipt}}})
	s.add("transaction-findings-twice", "invalid: are repeated", &evidence.TxnReceipt{Txn: t, Votes: votes{own, other, own}})
	s.add("transaction-other-body", "invalid: another transaction", &evidence.TxnReceipt{Txn: u.Sign("c1", body), Votes: votes{own, other}})
	other.Findings = own.Findings
	s.add("transaction-other-findings", "invalid: other findings", &evidence.TxnReceipt{Txn: t, Votes: votes{own, other}})

	heads := u.Run(1, reader.Heads(payer))
	sum := must(reference.ParseVersion(u.Shards[1].Version(heads.Results[0].Heads.OfKey)))
	s.add("history-of-an-account", "genuine: added -30", &evidence.History{
		Receipt: u.Shards[1].Receipt(heads, 0), Versions: []*reference.Version{sum, must(reference.ParseVersion(u.Shards[1].Version(sum.OfKey)))},
	})
}

// decidedTransactions adds those of rules 5, whose votes are under stamped seals, and which only one shard's word commits.
func (s *suite) decidedTransactions() {
	type votes = []evidence.TxnVote
	s.c, _ = chartertest.New(4, 4, 1, 2, func(d *charter.Draft) { d.Rules = charter.FifthRules })
	s.charter = "charter-rules-5.json"
	s.files[s.charter] = s.c.File()
	u, payer, payee := evidencetest.NewUnion(s.c), referencetest.Key(s.c, 1, "payer"), referencetest.Key(s.c, 0, "payee")
	u.Commit(u.Sign("c1", reference.Txn{Actions: []reference.Action{u.Put(payer, "100"), u.Put(payee, "0")}}))
	s.Shard = u.Shards[1].Shard // the decider, whose leader a verdict names
	pay := func(amount int64) *reference.Txn {
		return u.Sign("c1", reference.Txn{Actions: []reference.Action{evidencetest.Add(payer, -amount, 0), evidencetest.Add(payee, amount, reference.NoFloor)}})
	}
	vote := func(v evidencetest.Voted) evidence.TxnVote { return evidence.TxnVote{Receipt: v.Receipt()} }
	add := func(name, want string, t *reference.Txn, v ...evidence.TxnVote) {
		s.add("decided-"+name, want, &evidence.TxnReceipt{Txn: t, Votes: v})
	}

	t := pay(30)
	own, other := vote(u.Prepare(t, 1)), vote(u.Prepare(t, 0))
	decision := vote(u.Ask(t, 1, own.Receipt, other.Receipt))
	add("commit", "genuine: it was committed", t, own, other, decision)
	add("commit-passed-on", "genuine: it was committed", t, own, vote(u.Ask(t, 0, decision.Receipt)))
	add("most-votes", "genuine: it was committed", t, append(slices.Repeat(votes{own}, reference.MaxTxnKeys), decision)...)
	add("votes-alone", "invalid: do not decide", t, own, other)
	add("other-body", "invalid: another transaction", pay(30), decision)
	part := func(name, want string, e reference.Excerpt, v evidence.TxnVote, values ...[]byte) {
		s.add("partial-"+name, want, &evidence.PartialReceipt{Excerpt: e, Commit: v.Receipt, Values: values})
	}
	part("credit", "genuine: add 30", t.Excerpt(1), decision)
	part("undecided", "invalid: have taken effect", t.Excerpt(1), own)
	part("other-transaction", "invalid: have taken effect", pay(30).Excerpt(1), decision)
	part("stray-value", "invalid: not that of any put", t.Excerpt(1), decision, []byte("a salt, and then data"))
	part("credit-twice", "invalid: is repeated", t.Excerpt(1, 0, 1), decision)
	raised := t.Excerpt(1)
	raised.Actions[0].By++
	part("amount-changed", "invalid: not signed", raised, decision)

	t = pay(500)
	short := vote(u.Commit(t))
	add("short", "genuine: was refused (short)", t, short)
	part("short", "invalid: have taken effect", t.Excerpt(1), short)

	t = pay(1)
	own, other = vote(u.Prepare(t, 1)), vote(u.Prepare(t, 0))
	u.Wait(reference.MaxLife)
	add("abort", "genuine: it was aborted (late)", t, own, other, vote(u.Ask(t, 1, own.Receipt, other.Receipt)))

	receipt := s.Receipt(u.Run(1, referencetest.NewClient(s.c, "c1", 1).Put(referencetest.Key(s.c, 1, "trade"), "100")), 0)
	s.add("receipt-stamped", "genuine: applied at revision", receipt)
	receipt.Vouches[1].By.Seal.Stamp++
	s.add("receipt-stamp-changed", "invalid: signature", receipt)
	receipt.Vouches[1].By.Seal.Stamp--
	receipt.Vouches[1].By.Seal.Timer++
	s.add("receipt-timer-changed", "invalid: signature", receipt)
	s.snapshots(u)
}

// snapshots adds the receipts of transactions that only read.
func (s *suite) snapshots(u *evidencetest.Union) {
	present, absent := referencetest.Key(s.c, 1, "present"), referencetest.Key(s.c, 1, "absent")
	o := u.Run(1, referencetest.NewClient(s.c, "c1", 2).Put(present, "100"))
	page := func(key string, seats [3]int, picked ...reference.Change) evidence.KeyPage {
		k := evidence.KeyPage{Key: []byte(key), Page: evidence.Page{Epoch: s.Epoch}}
		for i, claim := range []*evidence.BackedClaim{&k.Claims[0], &k.Claims[1], &k.Third} {
			m := s.Claim(s.Members[seats[i]], o, evidence.QueryAt(k.Key, uint64(o.Clock)), picked...)
			m.Start = key
			s.Members[seats[i]].SignClaim(m)
			*claim = evidence.BackedClaim{Claim: *m, Receipt: &s.Final(o).Vouches}
		}
		for _, c := range picked {
			k.Rows = append(k.Rows, must(reference.NewRow(c.Version)))
		}
		return k
	}
	add := func(name, want string, revision reference.Time, op reference.Op, keys ...evidence.KeyPage) {
		txn := reference.Txn{
			Deadline: revision, If: []reference.Comparison{{Key: []byte(present), Field: reference.FieldCreated}},
			Actions: []reference.Action{{Else: true, Op: op, Key: []byte(absent)}},
		}
		s.add("snapshot"+name, want, &evidence.Snapshot{Txn: u.Sign("c1", txn), Keys: keys})
	}
	found, lacking := page(present, [3]int{0, 2, 1}, o.Changes[0]), page(absent, [3]int{1, 2, 0})
	add("", "genuine: a comparison did not hold", o.Clock, reference.Get, lacking, found)
	add("-other-revision", "invalid: signature", o.Clock+1, reference.Get, lacking, found)
	add("-of-a-write", "invalid: more than read", o.Clock, reference.Delete, lacking, found)
	add("-key-missing", "invalid: not those of the transaction", o.Clock, reference.Get, found)
	add("-one-signer-twice", "invalid: two members", o.Clock, reference.Get, page(absent, [3]int{1, 2, 1}), found)
	add("-two-signers", "invalid: three members", o.Clock, reference.Get, page(absent, [3]int{1, 2, 2}), found)
	disputed := found
	disputed.Third = page(present, [3]int{0, 2, 1}).Third
	add("-disputed", "invalid: disagree", o.Clock, reference.Get, lacking, disputed)
	consented := reference.Txn{
		Deadline: o.Clock, Consents: []reference.Consent{{Client: s.client.Signer.Member}},
		Actions: []reference.Action{{Op: reference.Get, Key: []byte(present)}},
	}
	s.add("snapshot-with-a-consent", "invalid: has consents", &evidence.Snapshot{Txn: u.Sign("c1", consented), Keys: []evidence.KeyPage{found}})
	found.Rows = nil
	add("-no-version", "invalid: not the one", o.Clock, reference.Get, lacking, found)
}
