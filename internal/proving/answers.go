package proving

import (
	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/trie"
)

// NewTruncatedAnswer returns the answer of a server that has dropped the ledger up to a checkpoint, whose nodes the source has.
func NewTruncatedAnswer(c *charter.Checker, f *epoch.Final, nodes trie.Source) (*evidence.Answer, error) {
	recorder := trie.NewRecorder(nodes)
	if _, err := reference.Open(c, f.Epoch.Shard, recorder, f.Vouches.Agreed().Checkpoint, epoch.Notarize); err != nil {
		return nil, err
	}
	return &evidence.Answer{Final: f, Header: recorder.ProofNodes()}, nil
}

// NewLoss returns the admission of the signer, in its present incarnation.
func NewLoss(s charter.Signer, present chain.Incarnation, v *epoch.SignedVouch) *evidence.Loss {
	l := &evidence.Loss{Vouch: *v, Admitter: present}
	l.Signature = s.Sign(keys.ForLoss, l.Digest())
	return l
}

// NewAcknowledgement returns the signer's. The epoch may be nil.
func NewAcknowledgement(s charter.Signer, d evidence.Demand, left *epoch.Certified) *evidence.Acknowledgement {
	a := &evidence.Acknowledgement{Left: left}
	a.Signature = s.Sign(keys.ForAcknowledgement, a.Digest(d))
	return a
}
