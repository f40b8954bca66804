package export

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/replica"
)

// A writer signs no revision, and also signs writes that never apply. A shard's heads settle both, but only with the whole
// export beside them. So an export also has a proof for each key's newest version, which can leave the file with that key.
//
// A proof is the file of a key's history, cut off just above the version that it is for: two firms' receipt for a read of the
// key's heads, and any versions that had come since. By hash it is also a proof of every earlier version.

// MaxProof bounds a proof. A key that is written hundreds of times before its heads are read gets none.
const MaxProof = 60 << 10 // so that those of a page fit in a block

// NewProof cuts the file of a key's history down to a proof of one version. It returns nil if that is too far back.
func NewProof(c *charter.Charter, history []byte, v *replica.Version) ([]byte, error) {
	page, moved, err := openHistory(c, history)
	if err != nil {
		return nil, err
	}
	page.Versions = slices.DeleteFunc(page.Versions, func(w *replica.Version) bool { return w.Revision <= v.Revision })
	proof := evidence.File(moved, page)
	if page.Next().Revision > v.Revision || len(proof) > MaxProof {
		return nil, nil
	}
	return proof, checkProof(c, proof, v)
}

func openHistory(c *charter.Charter, file []byte) (*evidence.History, *charter.Charter, error) {
	item, moved, err := evidence.Open(c, file)
	if err != nil {
		return nil, nil, err
	}
	page, ok := item.(*evidence.History)
	if !ok || page.Receipt == nil || page.Receipt.Ack == nil {
		return nil, nil, errors.New("a proof has no receipt of two firms")
	}
	return page, moved, nil
}

// checkProof checks that two firms of a key's shard have signed for a version of it.
func checkProof(c *charter.Charter, proof []byte, v *replica.Version) error {
	if len(proof) == 0 {
		return fmt.Errorf("no server has signed for the version at revision %d, so it may never have taken effect: look for it in the export", v.Revision)
	}
	page, moved, err := openHistory(c, proof)
	if err != nil {
		return err
	}
	reply, err := page.Receipt.Check(chain.NewChecker(moved))
	if err != nil {
		return err
	} else if reply.Heads == nil || !bytes.Equal(reply.Request.Key, v.Write.Key) {
		return errors.New("a proof's receipt is not for a read of its key's heads")
	}
	next := reply.Heads.OfKey
	for _, w := range append(page.Versions, v) {
		if w.Link() != next {
			return fmt.Errorf("what two firms have signed does not lead back to the version at revision %d", v.Revision)
		}
		next = w.OfKey
	}
	return nil
}
