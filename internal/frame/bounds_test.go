package frame_test

import (
	"slices"
	"testing"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/evidence/evidencetest"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/sealing"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

func TestAFrameHasNoAmendmentTwice(t *testing.T) {
	c, _ := chartertest.New(4, 4, 1, 1)
	for _, name := range []string{"council-f1", "council-f2"} {
		c = chartertest.Amended(c, chartertest.RotateKey(c, name))
	}
	all := c.Amendments(0)
	for _, amendments := range [][][]byte{all, {all[0], all[0]}, {all[0], all[1], all[0]}} {
		b, _ := frame.Encode(&frame.Decisions{Amendments: amendments})
		isTaken := slices.EqualFunc(amendments, all, slices.Equal)
		if _, err := frame.Decode(charter.NewChecker(c), c.Servers()[0], b); isTaken != (err == nil) {
			t.Errorf("a frame with %d amendments gives %v", len(amendments), err)
		}
	}
}

// A follower looks at an entry that waits for its time again at each step, on the server's one goroutine.
func TestTheBadReceiptsInAnEntryAreCheckedOnlyAsItIsDecoded(t *testing.T) {
	c, _ := chartertest.New(4, 4, 1, 2)
	u, leader := evidencetest.NewUnion(c), c.Servers()[0]
	txn := u.Sign("c1", reference.Txn{Actions: []reference.Action{u.Put("k", "1")}})
	bad := u.Ask(txn, c.ShardOf([]byte("k"))).Receipt()
	bad.Proof[len(bad.Proof)/2]++
	e := &reference.Entry{Index: 1, Requests: []reference.Request{txn.Ask(txn.Client, 0, bad, bad, bad)}, Values: make([]reference.Value, 1)}
	sealer := sealing.NewSealer(charter.NewSigner(c, chartertest.KeyOf(c, leader)), chain.Incarnation{1}, 1)
	parcel := &sealer.Seal(chain.Nonce{1}, [][]byte{(&epoch.Vouch{Epoch: 1, Point: e.Point()}).Append(nil)}).Parcels[0]
	b, _ := frame.Encode(&frame.Statements{Parcel: parcel, Entries: []*reference.Entry{e}})
	checker := charter.NewChecker(c)
	f, err := frame.Decode(checker, leader, b)
	if err != nil {
		t.Fatal(err)
	}
	again := func(c *charter.Checker, leaf wire.Hash, proof []byte) (reference.Attestation, error) {
		t.Error("a receipt is checked again")
		return epoch.Notarize(c, leaf, proof)
	}
	for _, receipt := range f.(*frame.Statements).Entries[0].Requests[0].Step.Receipts {
		if _, _, err := receipt.Open(checker, again); err == nil {
			t.Error("a bad receipt opens")
		}
	}
}
