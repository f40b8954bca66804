package evidence_test

import (
	"bytes"
	"strings"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/evidence/evidencetest"
	"quayside.example/ledgerwatch/internal/proving"
	"quayside.example/ledgerwatch/merkle"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/reference/referencetest"
	"quayside.example/ledgerwatch/wire"
)

// prepared returns a payment that both its shards have prepared, with their votes.
func prepared(edits ...func(*charter.Draft)) (*evidencetest.Union, *evidence.TxnReceipt) {
	c, _ := chartertest.New(4, 4, 1, 2, edits...)
	u := evidencetest.NewUnion(c)
	payer, payee, note := referencetest.Key(c, 0, "payer"), referencetest.Key(c, 1, "payee"), referencetest.Key(c, 1, "note")
	u.Commit(u.Sign("c1", reference.Txn{Actions: []reference.Action{u.Put(payer, "100"), u.Put(payee, "777777777"), u.Put(note, "old")}}))
	p := &evidence.TxnReceipt{Txn: u.Sign("c1", reference.Txn{Actions: []reference.Action{
		evidencetest.Add(payer, -30, 0), evidencetest.Add(payee, 30, reference.NoFloor), {Op: reference.Get, Key: []byte(note)}, u.Put(note, "paid"),
	}})}
	for s := range charter.Shard(2) {
		v := u.Prepare(p.Txn, s)
		p.Votes = append(p.Votes, evidence.TxnVote{Receipt: v.Receipt(), Findings: v.Vote.Findings})
	}
	p.AddSalt(u.Values[p.Txn.Actions[3].Value])
	return u, p
}

func TestATransactionsReceiptSaysWhatItDid(t *testing.T) {
	u, p := prepared()
	file := evidence.File(u.Charter, p)
	v, err := evidence.Judge(u.Charter, file)
	if err != nil {
		t.Fatal(err)
	}
	for _, want := range []string{"FINAL: it was committed", `did:     add -30 to "payer`, "leaving at least 0", `found:   "note`} {
		if !strings.Contains(v.Text, want) {
			t.Errorf("the verdict lacks %q:\n%s", want, v.Text)
		}
	}
	if !v.Values[0].Matches([]byte("paid")) || bytes.Contains(file, []byte("7777777")) {
		t.Error("it should show the value that was put, and not the payee's balance")
	}

	whole := p.Append(nil)
	for at := range len(whole) - len(wire.Hash{}) - reference.SaltSize { // nobody signs the salts
		changed, r := new(evidence.TxnReceipt), wire.NewReader(bytes.Clone(whole))
		r.Rest()[at] ^= 1
		if changed.Read(r); r.Done() != nil {
			continue
		}
		if _, _, err := changed.Open(u.Shards[0].Checker); err == nil {
			t.Fatalf("byte %d can be changed", at)
		}
	}
}

func TestATransactionsReceiptNeedsAllVotesOrAnOutcome(t *testing.T) {
	u, p := prepared()
	other := p.Votes[1]
	p.Votes[1] = p.Votes[0]
	if _, err := evidence.Judge(u.Charter, evidence.File(u.Charter, p)); err == nil {
		t.Fatal("one shard's vote, given twice, is taken for final")
	}
	p.Votes = []evidence.TxnVote{{Receipt: u.Ask(p.Txn, 0, other.Receipt).Receipt()}}
	if _, err := evidence.Judge(u.Charter, evidence.File(u.Charter, p)); err != nil {
		t.Fatal(err)
	}
}

func TestAFalseVoteOrOutcomeIsProven(t *testing.T) {
	u, p := prepared()
	u.Ask(p.Txn, 0, p.Votes[1].Receipt)
	s := u.Shards[0]
	for _, o := range s.Outcomes[len(s.Outcomes)-2:] {
		lie, path, v := o.Results[0], o.Path(0), s.Vouch(o)
		lie.Vote = &reference.Vote{Txn: p.Txn.ID(), Verdict: reference.Verdict{State: reference.Aborted}}
		for _, v.Results = range []wire.Hash{o.Root, path.Root(merkle.Leaf(lie.Append(nil)))} {
			proof, err := proving.NewWrongResult(s.Checker, s.Members[1].Sign(v), nil, s, s.Nodes)
			if err != nil {
				t.Fatal(err)
			}
			verdict, err := evidence.Judge(u.Charter, evidence.File(u.Charter, proof))
			if isGuilty := err == nil; isGuilty == (v.Results == o.Root) || isGuilty && !strings.Contains(verdict.Text, "it was "+o.Results[0].Vote.State.String()) {
				t.Fatalf("of a vouch for %s the verdict is %+v, %v", o.Results[0].Vote.State, verdict, err)
			}
		}
	}
}

func TestVotesInFavourShowNoCommitIfThereIsADecider(t *testing.T) {
	u, p := prepared(func(d *charter.Draft) { d.Rules = charter.FifthRules })
	if _, err := evidence.Judge(u.Charter, evidence.File(u.Charter, p)); err == nil {
		t.Fatal("it is taken for final, though its decider may yet abort")
	}
	p.Votes = append(p.Votes, evidence.TxnVote{Receipt: u.Ask(p.Txn, 0, p.Votes[0].Receipt, p.Votes[1].Receipt).Receipt()})
	if v, err := evidence.Judge(u.Charter, evidence.File(u.Charter, p)); err != nil || !strings.Contains(v.Text, "FINAL: it was committed") {
		t.Fatalf("the verdict is %+v, %v", v, err)
	}
}
