package evidence_test

import (
	"fmt"
	"regexp"
	"slices"
	"testing"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/evidence/evidencetest"
	"quayside.example/ledgerwatch/internal/proving"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/reference/referencetest"
	"quayside.example/ledgerwatch/wire"
)

// convicts reports whether an answer with some record, after an outcome, proves its member guilty.
func convicts(t *testing.T, s *evidencetest.Shard, o *reference.Outcome, read reference.Request, record *reference.Record) bool {
	t.Helper()
	v := s.Members[1].Sign(s.Answer(o, &read, record))
	proof, err := proving.NewWrongResult(s.Checker, v, nil, proving.Asked{Entries: s, Read: &read}, s.Nodes)
	if err != nil {
		t.Fatal(err)
	}
	_, err = evidence.Judge(s.Checker.Charter(), evidence.File(s.Checker.Charter(), proof))
	return err == nil
}

// Some of these entries are checkpoints, and some are followed by an index at which even a read needs a sync.
func TestOnlyAFalseAnswerConvictsWhereverTheLedgerEnds(t *testing.T) {
	c, _ := chartertest.New(4, 4, 2, 1, func(d *charter.Draft) {
		d.Access = []charter.Rule{{Read: []string{"c1"}, Write: []string{"c1"}}}
	})
	s, client, stranger := evidencetest.NewShard(c, 0), referencetest.NewClient(c, "c1", 0), referencetest.NewClient(c, "c2", 0)
	o := new(reference.Outcome)
	for i := range reference.Time(130) {
		o = s.Run(o.Point, hour*(1+i/7), client.Put("k", fmt.Sprint(i), referencetest.Idempotent(fmt.Sprint(i))))
		read, change := client.Get("k").Request, &o.Changes[0]
		if convicts(t, s, o, read, &change.Record) || !convicts(t, s, o, read, &change.Old) || !convicts(t, s, o, stranger.Get("k").Request, &change.Record) {
			t.Fatalf("after entry %d a true answer convicts, or a stale or forbidden one does not", o.Point.Index)
		}
	}
}

func TestAnAnswerThatHidesAPendingTransactionConvicts(t *testing.T) {
	u, p := prepared()
	s, key := u.Shards[0], p.Txn.Actions[0].Key
	var record reference.Record
	for _, o := range s.Outcomes {
		for _, change := range o.Changes {
			record = change.Record
		}
	}
	read, last := referencetest.NewClient(u.Charter, "c1", 0).Get(string(key)).Request, len(s.Outcomes)-1
	if convicts(t, s.Shard, s.Outcomes[last-1], read, &record) || !convicts(t, s.Shard, s.Outcomes[last], read, &record) {
		t.Fatal("the answer convicts before the transaction is prepared, or does not afterwards")
	}
}

func TestADirectReceiptIsSmallAndItsAnswersMakeNoOther(t *testing.T) {
	c, _ := chartertest.New(8, 240, 8, 2000)
	s, client, key := evidencetest.NewShard(c, 1999), referencetest.NewClient(c, "c1", 0), referencetest.Key(c, 1999, fmt.Sprintf("%026d", 0))
	o, read := s.Run(reference.Point{}, 90_000*hour, client.Put(key, "")), client.Get(key).Request
	s.Epoch.Decision = chartertest.Decide(c, 1<<30, slices.Repeat([]wire.Hash{s.Epoch.Leaf()}, 750)...)[0]
	answers := new(epoch.Vouches)
	for seat, m := range s.Members {
		v := s.Answer(o, &read, &o.Changes[0].Record)
		parcels := slices.Repeat([][][]byte{slices.Repeat([][]byte{v.Append(nil)}, 8)}, 16)
		answers[seat] = epoch.SignedVouch{Vouch: v, By: m.Sealer.Seal(chain.Nonce{}, parcels...).Parcels[0].Authenticator(0)}
	}
	file := evidence.File(c, evidence.NewDirectReceipt(s.Epoch, answers, &read, &o.Changes[0].Record, evidence.Salt{}))
	if _, err := evidence.Judge(c, file); err != nil || len(file) >= 2600 {
		t.Errorf("the receipt has %d bytes: %v", len(file), err)
	}
	// Otherwise two rogues could pass a full member off as a stand-in, which checks no results.
	p := s.Receipt(o, 0)
	if p.Vouches[2] = answers[2]; p.Check(s.Checker) == nil {
		t.Error("an answer counts in an entry's receipt")
	}
}

func TestTheVerdictOnAFalseAnswerSaysOnlyWhatApplies(t *testing.T) {
	c, _ := chartertest.New(4, 4, 2, 2, func(d *charter.Draft) {
		d.Access = []charter.Rule{{Read: []string{"c1"}, Write: []string{"c1"}}}
	})
	union, key, locked := evidencetest.NewUnion(c), referencetest.Key(c, 0, "k"), referencetest.Key(c, 0, "locked")
	union.Run(0, referencetest.NewClient(c, "c1", 1).Put(key, "one"))
	union.Prepare(union.Sign("c1", reference.Txn{Actions: []reference.Action{union.Put(locked, "1"), union.Put(referencetest.Key(c, 1, "k"), "1")}}), 0)
	s, o := union.Shards[0], union.Run(0)
	for _, each := range []struct{ client, key, want string }{
		{"c1", key, `^that a direct read finds the record with the hash \w+ \(a value of 3 bytes, at revision \d+\)$`},
		{"c1", locked, `^no answer, as a transaction was pending on the key$`},
		{"c2", key, `^no answer, as the read is refused \(.*denied.*\)$`},
	} {
		read := referencetest.NewClient(c, each.client, 1).Get(each.key).Request
		v := s.Members[1].Sign(s.Answer(o, &read, new(reference.Record)))
		proof := must(proving.NewWrongResult(s.Checker, v, nil, proving.Asked{Entries: s, Read: &read}, s.Nodes))
		if got := must(proof.Convict(s.Checker)).Required; !regexp.MustCompile(each.want).MatchString(got) {
			t.Errorf("the rules required: %s", got)
		}
	}
}
