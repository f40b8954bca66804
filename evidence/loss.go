package evidence

import (
	"errors"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/wire"
)

// A Loss is a server's admission that it no longer has a ledger for which it has vouched, as after a return
// to an old or empty disk. It is never guilt.
//
//	loss = (vouch authenticator) incarnation[16] signature[64]
//
// The server signs the hash of all before the signature, for [keys.ForLoss].
type Loss struct {
	Vouch     epoch.SignedVouch // as the challenge has it
	Admitter  chain.Incarnation
	Signature keys.Signature
}

// Kind returns KindLoss.
func (*Loss) Kind() Kind { return KindLoss }

// Server returns who admits the loss.
func (l *Loss) Server() charter.ID { return l.Vouch.By.Seal.Server }

// IsFault reports whether the loss goes on the server's record. Any crash may lose what a process had not said that it had synced.
func (l *Loss) IsFault() bool {
	seal := l.Vouch.By.Seal
	return seal.Incarnation == l.Admitter || l.Vouch.NeedsNonce && seal.Synced()
}

// Check returns an error unless the server has made both the vouch and the admission.
func (l *Loss) Check(c *charter.Checker) error {
	if err := l.Vouch.Check(c); err != nil {
		return err
	}
	if !c.Signed(l.Server(), keys.ForLoss, l.Digest(), l.Signature) {
		return errors.New("the admission of loss is not signed by the server that has vouched")
	}
	return nil
}

// Digest returns what the server signs.
func (l *Loss) Digest() wire.Hash { return wire.Sum(l.appendBody(nil)) }

func (l *Loss) appendBody(b []byte) []byte { return append(l.Vouch.Append(b), l.Admitter[:]...) }

// Append appends the loss's encoding.
func (l *Loss) Append(b []byte) []byte { return append(l.appendBody(b), l.Signature[:]...) }

// Read decodes the loss.
func (l *Loss) Read(r *wire.Reader) {
	readVouchOrClaim(&l.Vouch, r)
	r.Fill(l.Admitter[:])
	r.Fill(l.Signature[:])
}
