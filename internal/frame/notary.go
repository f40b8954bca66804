package frame

import (
	"bytes"
	"sync/atomic"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/merkle"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// knownEpochs are the certified epochs with which carried receipts have lately begun, by shard. That is nearly half of a receipt,
// and the same in all of a shard's. They take up to about 5 MB.
type knownEpochs [1 << 12]atomic.Pointer[knownEpoch]

// A knownEpoch has been found certified, by councillors who are in force under a charter.
type knownEpoch struct {
	under   *charter.Charter
	encoded []byte // with the decision
	epoch.Epoch
}

// notarize gives just what [epoch.Notarize] does, and is quicker for a good proof.
func notarize(c *charter.Checker, leaf wire.Hash, proof []byte) (reference.Attestation, error) {
	if e := findEpoch(c, proof); e != nil {
		var v epoch.Vouches
		r := wire.NewReader(proof[len(e.encoded):])
		v.Read(r, nil)
		if root := merkle.ReadRoot(r, leaf); r.Done() == nil && v.Of(&e.Epoch) && root == v.Agreed().Results && v.Check(c) == nil {
			return v.Attestation(), nil
		}
	}
	return epoch.Notarize(c, leaf, proof)
}

// findEpoch returns the epoch with which a proof begins, or nil unless that is good.
//
// Attack: a forged certificate comes in a frame whose signatures are checked together afterwards, and is remembered before that fails.
// Defence: a certificate is checked at once, whatever the checker.
func findEpoch(c *charter.Checker, proof []byte) *knownEpoch {
	if c.Aside.Load() == nil {
		c.Aside.CompareAndSwap(nil, new(knownEpochs))
	}
	all, _ := c.Aside.Load().(*knownEpochs)
	terms, place := c.Charter(), &all[int(epoch.ReadShard(wire.NewReader(proof)))%len(all)]
	if e := place.Load(); e != nil && e.under == terms && bytes.HasPrefix(proof, e.encoded) {
		return e
	}
	var e epoch.Certified
	r := wire.NewReader(proof)
	if e.Read(r); r.Err() != nil || e.CheckNew(c.Beside(terms)) != nil {
		return nil
	}
	known := &knownEpoch{terms, bytes.Clone(proof[:len(proof)-len(r.Rest())]), e.Epoch}
	place.Store(known)
	return known
}
