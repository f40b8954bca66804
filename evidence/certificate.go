package evidence

import (
	"errors"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/wire"
)

// A Certificate is a witness's signature on a checkpoint that it has verified by replay. The
// checkpoint's server keeps it, so that another witness can start its own replay there.
//
// With Release set it also lets the server drop all that precedes the checkpoint, in that stream
// and in those with lower numbers. That takes the releases of two firms (R15).
type Certificate struct {
	Stream     chain.Stream
	Checkpoint chain.Head
	Release    bool
	Word
}

// NewCertificate returns the signer's certificate.
func NewCertificate(s chain.Signer, stream chain.Stream, checkpoint chain.Head, release bool) Certificate {
	c := Certificate{Stream: stream, Checkpoint: checkpoint, Release: release}
	c.Word = Say(s, keys.ForCertificate, wire.Sum(c.appendBody(nil)))
	return c
}

func (t *Certificate) appendBody(b []byte) []byte {
	b = wire.AppendUint(t.Stream.Append(b), t.Checkpoint.Position)
	return wire.AppendBool(append(b, t.Checkpoint.Hash[:]...), t.Release)
}

// Append appends the certificate's encoding.
func (t *Certificate) Append(b []byte) []byte { return t.append(t.appendBody(b)) }

// Read decodes the certificate.
func (t *Certificate) Read(r *wire.Reader) {
	t.Stream.Read(r)
	t.Checkpoint, t.Release = chain.Head{Position: chain.ReadPosition(r), Hash: r.Hash()}, r.Bool()
	t.read(r)
}

// Check reports whether one of the stream's witnesses, of another firm than its server, signed the certificate.
func (t *Certificate) Check(c *chain.Checker) error {
	if _, holds := c.Charter().Held(t.Stream.Shard, t.Stream.Server); !holds {
		return errors.New("a certificate names a server that has never held the shard")
	}
	witness := c.Charter().MayRelease(t.Stream.Shard, t.Member) && !sameFirm(c, t.Member, t.Stream.Server)
	if !witness || !c.Signed(t.Member, keys.ForCertificate, wire.Sum(t.appendBody(nil)), t.Signature) {
		return errors.New("a certificate is not signed by a witness of its stream")
	}
	return nil
}

// Releases reports whether the certificate lets a stream's server drop the entry at a position.
func (t *Certificate) Releases(stream chain.Stream, position uint64) bool {
	if !t.Release || t.Stream.Server != stream.Server || t.Stream.Shard != stream.Shard {
		return false
	}
	return t.Stream.Number > stream.Number || t.Stream == stream && t.Checkpoint.Position > position
}

// sameFirm is for members that are known to exist.
func sameFirm(c *chain.Checker, a, b charter.ID) bool {
	return c.Charter().Member(a).Firm == c.Charter().Member(b).Firm
}
