package evidence

import (
	"errors"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/wire"
)

// A Release is a witness's word that a stream is audited up to a position, and
// may be dropped that far (R15).
type Release struct {
	Stream   chain.Stream
	Position uint64
	Word
}

// NewRelease returns the signer's release.
func NewRelease(s chain.Signer, stream chain.Stream, position uint64) Release {
	return Release{Stream: stream, Position: position, Word: Say(s, keys.ForRelease, positionDigest(stream, position))}
}

// Append appends the release's encoding.
func (l *Release) Append(b []byte) []byte {
	return l.append(wire.AppendUint(l.Stream.Append(b), l.Position))
}

// Read decodes the release.
func (l *Release) Read(r *wire.Reader) {
	l.Stream.Read(r)
	l.Position = chain.ReadPosition(r)
	l.read(r)
}

// Check reports whether one of the stream's witnesses signed the release.
func (l *Release) Check(c *chain.Checker) error {
	if _, holds := c.Charter().Held(l.Stream.Shard, l.Stream.Server); !holds {
		return errors.New("a release names a server that has never held the shard")
	}
	witness := c.Charter().MayRelease(l.Stream.Shard, l.Member) && !sameFirm(c, l.Member, l.Stream.Server)
	if !witness || !c.Signed(l.Member, keys.ForRelease, positionDigest(l.Stream, l.Position), l.Signature) {
		return errors.New("a release is not signed by a witness of its stream")
	}
	return nil
}

// sameFirm is for members that are known to exist.
func sameFirm(c *chain.Checker, a, b charter.ID) bool {
	return c.Charter().Member(a).Firm == c.Charter().Member(b).Firm
}
