package frame_test

import (
	"bytes"
	"errors"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/evidence/evidencetest"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/reference"
)

// carrier brings receipts to one server, in the steps of one transaction.
type carrier struct {
	txn  *reference.Txn
	good reference.Receipt
	// mismatched has the good one's vouches behind another shard's epoch.
	mismatched reference.Receipt
}

func newCarrier(c *charter.Charter) carrier {
	u := evidencetest.NewUnion(c)
	txn := u.Sign("c1", reference.Txn{Actions: []reference.Action{u.Put("k", "1")}})
	shard := c.ShardOf([]byte("k"))
	good := u.Ask(txn, shard).Receipt()
	vouches := good.Proof[len(u.Shards[shard].Epoch.Append(nil)):]
	return carrier{txn, good, reference.Receipt{Result: good.Result, Proof: append(u.Shards[1-shard].Epoch.Append(nil), vouches...)}}
}

// carry returns a receipt as it has been decoded.
func (k carrier) carry(checker *charter.Checker, p reference.Receipt) (*reference.Receipt, error) {
	b, _ := frame.Encode(&frame.Requests{Calls: []frame.Call{{Request: k.txn.Ask(k.txn.Client, 0, p)}}})
	f, err := frame.Decode(checker, k.txn.Client, b)
	if err != nil {
		return nil, err
	}
	return &f.(*frame.Requests).Calls[0].Request.Step.Receipts[0], nil
}

func TestARememberedEpochChangesNoVerdictOnAReceipt(t *testing.T) {
	c, _ := chartertest.New(4, 4, 1, 2)
	k, checker, auditor := newCarrier(c), charter.NewChecker(c), charter.NewChecker(c)
	judge := func(p reference.Receipt) {
		t.Helper()
		if _, err := k.carry(checker, k.good); err != nil {
			t.Fatal(err)
		}
		_, _ = k.carry(checker.NewBatch().Checker(), p) // which takes any signature for good
		shard, _, want := p.Open(auditor, epoch.Notarize)
		got, err := k.carry(checker, p)
		if (err == nil) != (want == nil) {
			t.Fatalf("decoding gives %v, and the rules %v", err, want)
		}
		if err != nil {
			return
		}
		if of, _, _ := got.Open(checker, nil); of != shard || got.Stamp(checker, nil) != p.Stamp(auditor, epoch.Notarize) {
			t.Fatal("decoding finds another shard or stamp than the rules")
		}
	}
	judge(k.good)
	judge(k.mismatched)
	judge(reference.Receipt{Result: k.good.Result, Proof: append(bytes.Clone(k.good.Proof), 0)})
	for i := range k.good.Proof {
		spoilt := bytes.Clone(k.good.Proof)
		spoilt[i] ^= 1
		judge(reference.Receipt{Result: k.good.Result, Proof: spoilt})
		judge(reference.Receipt{Result: k.good.Result, Proof: k.good.Proof[:i]})
	}
	for i := range k.good.Result {
		spoilt := bytes.Clone(k.good.Result)
		spoilt[i] ^= 1
		judge(reference.Receipt{Result: spoilt, Proof: k.good.Proof})
	}
}

func TestARememberedEpochRetiresWithItsCouncillors(t *testing.T) {
	c, _ := chartertest.New(4, 4, 1, 2)
	k, checker := newCarrier(c), charter.NewChecker(c)
	if _, err := k.carry(checker, k.good); err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{"council-f1", "council-f2", "council-f3", "council-f4"} {
		c = chartertest.Amended(c, chartertest.RotateKey(c, name))
	}
	checker.Learn(c)
	got, err := k.carry(checker, k.good)
	if err != nil {
		t.Fatal(err)
	}
	if _, _, err := got.Open(checker, nil); !errors.Is(err, epoch.ErrRetired) {
		t.Errorf("its receipt gives %v", err)
	}
}
