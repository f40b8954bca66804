package evidence

import (
	"errors"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/wire"
)

// A Loss is a server's admission that it has nothing of a stream beyond a
// position, as after a return to an old or empty disk. It is a fault and not
// guilt, but it ends the stream and stays on the server's record.
type Loss struct {
	Stream    chain.Stream
	Kept      uint64
	Signature keys.Signature
}

// NewLoss returns the signer's admission of loss.
func NewLoss(s chain.Signer, stream chain.Stream, kept uint64) *Loss {
	return &Loss{Stream: stream, Kept: kept, Signature: s.Sign(keys.ForLoss, positionDigest(stream, kept))}
}

func positionDigest(stream chain.Stream, position uint64) wire.Hash {
	return wire.Sum(wire.AppendUint(stream.Append(nil), position))
}

// Kind returns KindLoss.
func (*Loss) Kind() Kind { return KindLoss }

// Append appends the loss's encoding.
func (l *Loss) Append(b []byte) []byte {
	return append(wire.AppendUint(l.Stream.Append(b), l.Kept), l.Signature[:]...)
}

// Read decodes the loss.
func (l *Loss) Read(r *wire.Reader) {
	l.Stream.Read(r)
	l.Kept = r.UintBelow(chain.MaxPosition)
	r.Fill(l.Signature[:])
}

// Check reports whether the stream's server signed the admission.
func (l *Loss) Check(c *chain.Checker) error {
	_, holds := c.Charter().Held(l.Stream.Shard, l.Stream.Server)
	if !holds || !c.Signed(l.Stream.Server, keys.ForLoss, positionDigest(l.Stream, l.Kept), l.Signature) {
		return errors.New("the admission of loss is not signed by a server of the shard")
	}
	return nil
}

// covers reports whether the loss excuses everything in the demand beyond shown.
func (l *Loss) covers(c *chain.Checker, demand *AuditDemand, shown uint64) error {
	if l.Stream != demand.Target.Stream || l.Kept > shown {
		return errors.New("the admission of loss does not cover what the challenge asks for")
	}
	return l.Check(c)
}
