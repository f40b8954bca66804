package chain

import (
	"errors"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/wire"
)

// An Authenticator is a server's signature on one position of one stream, and
// thereby on everything before it.
type Authenticator struct {
	Stream    Stream
	Position  uint64
	Prev      wire.Hash // the chain's hash before the entry
	Digest    wire.Hash // the entry's digest
	Path      Path
	Signature keys.Signature
}

// Hash returns the chain's hash at the authenticator's position.
func (a *Authenticator) Hash() wire.Hash { return Link(a.Prev, a.Position, a.Digest) }

// Head returns the authenticator's position with the chain's hash there.
func (a *Authenticator) Head() Head { return Head{Position: a.Position, Hash: a.Hash()} }

// Append appends the authenticator's encoding.
func (a *Authenticator) Append(b []byte) []byte {
	b = a.Stream.Append(b)
	b = wire.AppendUint(b, a.Position)
	b = append(b, a.Prev[:]...)
	b = append(b, a.Digest[:]...)
	b = a.Path.Append(b)
	return append(b, a.Signature[:]...)
}

// Read decodes the authenticator.
func (a *Authenticator) Read(r *wire.Reader) {
	a.Stream.Read(r)
	a.Position = ReadPosition(r)
	a.Prev = r.Hash()
	a.Digest = r.Hash()
	a.Path.Read(r)
	r.Fill(a.Signature[:])
}

// Check reports whether the authenticator is signed by a server that holds or has
// held its shard.
func (a *Authenticator) Check(c *Checker) error {
	if _, ok := c.Charter().Held(a.Stream.Shard, a.Stream.Server); !ok {
		return errors.New("an authenticator names a server that has never held the shard")
	}
	return a.CheckSignature(c)
}

// CheckSignature is the part of Check that no move of a seat bears on.
func (a *Authenticator) CheckSignature(c *Checker) error {
	root := a.Path.Root(PositionLeaf(a.Stream.Shard, a.Stream.Number, a.Position, a.Hash()))
	if !c.Signed(a.Stream.Server, keys.ForSeal, sealed(a.Stream.Server, a.Stream.Incarnation, root), a.Signature) {
		return errors.New("an authenticator's signature is wrong")
	}
	return nil
}

// PositionLeaf returns the leaf by which a seal covers a position.
func PositionLeaf(shard charter.Shard, number, position uint64, hash wire.Hash) wire.Hash {
	var buf [64]byte
	b := wire.AppendUint(buf[:0], shard)
	b = wire.AppendUint(wire.AppendUint(b, number), position)
	return Leaf(append(b, hash[:]...))
}

func sealed(server charter.ID, incarnation Incarnation, root wire.Hash) wire.Hash {
	var buf [56]byte
	b := wire.AppendUint(buf[:0], server)
	b = append(b, incarnation[:]...)
	return wire.Sum(append(b, root[:]...))
}

// A Signer signs as one member of one union.
type Signer struct {
	Member charter.ID
	Union  wire.Hash
	Key    *keys.Private
}

// Sign signs digest for a purpose.
func (s Signer) Sign(purpose keys.Purpose, digest wire.Hash) keys.Signature {
	return s.Key.Sign(purpose, s.Union, digest)
}

// Authenticate seals a single position.
func (s Signer) Authenticate(stream Stream, position uint64, prev, digest wire.Hash) Authenticator {
	a := Authenticator{Stream: stream, Position: position, Prev: prev, Digest: digest}
	root := PositionLeaf(stream.Shard, stream.Number, position, a.Hash())
	a.Signature = s.Sign(keys.ForSeal, sealed(s.Member, stream.Incarnation, root))
	return a
}

// Place returns where the authenticator is in its server's log of the shard.
func (a *Authenticator) Place() charter.Place {
	return charter.Place{Stream: a.Stream.Number, Position: a.Position}
}
