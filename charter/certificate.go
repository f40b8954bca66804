package charter

import (
	"errors"
	"fmt"

	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/merkle"
	"quayside.example/ledgerwatch/wire"
)

// MaxDecision bounds the encoding of a [Decision], in a union with the most firms.
const MaxDecision = 72 << 10

// ErrUncertified is wrapped by every error that says that a certificate or decision is false.
var ErrUncertified = errors.New("the council's certificate is not valid")

// A Certificate shows that the council has applied a block of its log. Councillors sign,
// for [keys.ForDecisions], the hash of the first three fields of its encoding:
//
//	version height root, list of endorsements (councillor's ID, signature)
type Certificate struct {
	Version    int // of the charter that was in force before the block
	Height     uint64
	Root       wire.Hash     // of the Merkle tree over the block's decisions
	Signatures []Endorsement // by ascending ID
}

// An Endorsement is one councillor's signature in a certificate.
type Endorsement struct {
	Councillor ID
	Signature  keys.Signature
}

// Append appends the endorsement's encoding.
func (e *Endorsement) Append(b []byte) []byte {
	return append(wire.AppendUint(b, e.Councillor), e.Signature[:]...)
}

// Read decodes an endorsement.
func (e *Endorsement) Read(r *wire.Reader) {
	e.Councillor = ID(r.Uint32())
	r.Fill(e.Signature[:])
}

func (c *Certificate) appendSigned(b []byte) []byte {
	return append(wire.AppendUint(wire.AppendCount(b, c.Version), c.Height), c.Root[:]...)
}

// Digest returns what the councillors sign.
func (c *Certificate) Digest() wire.Hash {
	var buf [64]byte
	return wire.Sum(c.appendSigned(buf[:0]))
}

// Append appends the certificate's encoding.
func (c *Certificate) Append(b []byte) []byte {
	return wire.AppendList(c.appendSigned(b), c.Signatures, (*Endorsement).Append)
}

// Read decodes a certificate.
func (c *Certificate) Read(r *wire.Reader) {
	c.Version, c.Height, c.Root = int(r.UintBelow(1<<31)), r.Uint(), r.Hash()
	c.Signatures = wire.ReadList(r, MaxFirms, (*Endorsement).Read)
}

// Check checks that a quorum of the councillors of the certificate's version has signed it, and nobody else.
// The error wraps [ErrEarly] if the checker does not know that version, and otherwise [ErrUncertified].
func (c *Certificate) Check(checker *Checker) error {
	then := checker.Charter().At(c.Version)
	if then == nil {
		return fmt.Errorf("a certificate goes by version %d of the charter: %w", c.Version, ErrEarly)
	}
	if then.union != checker.Charter().union {
		return fmt.Errorf("%w: it is from before this union was founded", ErrUncertified)
	}
	if len(c.Signatures) < then.Quorum() {
		return fmt.Errorf("%w: it has %d of the %d signatures that it needs", ErrUncertified, len(c.Signatures), then.Quorum())
	}
	digest, last := c.Digest(), ID(0)
	for _, e := range c.Signatures {
		switch {
		case e.Councillor <= last:
			return fmt.Errorf("%w: its signatures are repeated or out of order", ErrUncertified)
		case !then.Is(e.Councillor, Councillor) || then.Member(e.Councillor).Standing != Active:
			return fmt.Errorf("%w: member %d is no councillor in version %d of the charter", ErrUncertified, e.Councillor, c.Version)
		case !checker.Signed(e.Councillor, keys.ForDecisions, digest, e.Signature):
			return fmt.Errorf("%w: %s has not signed it in this union", ErrUncertified, then.Member(e.Councillor).Name)
		}
		last = e.Councillor
	}
	return nil
}

// A Decision shows that the council has decided one thing, which a Merkle leaf names. The body of an
// amendment's leaf begins with 'M', and that of an epoch's with 'E'. Its encoding is the certificate, then the path.
type Decision struct {
	Certificate *Certificate
	Path        merkle.Path // from the leaf to the certificate's root
}

// Check checks that the decision is the council's, and is for that leaf. Its errors are those of [Certificate.Check].
func (d *Decision) Check(checker *Checker, leaf wire.Hash) error {
	if d.Certificate == nil || d.Path.Root(leaf) != d.Certificate.Root {
		return fmt.Errorf("%w: it is for something else", ErrUncertified)
	}
	return d.Certificate.Check(checker)
}

// Append appends the encoding of a decision, which must have a certificate.
func (d *Decision) Append(b []byte) []byte { return d.Path.Append(d.Certificate.Append(b)) }

// Read decodes a decision.
func (d *Decision) Read(r *wire.Reader) {
	d.Certificate = new(Certificate)
	d.Certificate.Read(r)
	d.Path.Read(r)
}
