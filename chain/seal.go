package chain

import (
	"errors"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/wire"
)

// A Point is one position in a parcel.
type Point struct {
	Shard    charter.Shard
	Number   uint64 // of the stream
	Position uint64
	Prev     wire.Hash
	Digest   wire.Hash
}

// Hash returns the chain's hash at the point.
func (p *Point) Hash() wire.Hash { return Link(p.Prev, p.Position, p.Digest) }

// A Parcel is the part of a seal that goes to one receiver. Its points form one
// subtree, which the receiver rebuilds, so that all of them travel under one
// path and one signature; yet each yields an authenticator of its own.
type Parcel struct {
	Server      charter.ID
	Incarnation Incarnation
	Points      []Point // one or more
	Path        Path    // from the subtree's root to the seal's
	Signature   keys.Signature

	tree   Tree
	hashes []wire.Hash // at the points
}

func (p *Parcel) build() wire.Hash {
	n := len(p.Points)
	buf := make([]wire.Hash, 2*n, n+treeSize(n))
	p.hashes = buf[:n:n]
	for i := range p.Points {
		point := &p.Points[i]
		buf[i] = point.Hash()
		buf[n+i] = PositionLeaf(point.Shard, point.Number, point.Position, buf[i])
	}
	p.tree = growTree(buf[n:])
	return p.tree.Root()
}

// Seal signs one or more parcels of one incarnation with a single signature.
func (s Signer) Seal(incarnation Incarnation, parcels []*Parcel) {
	if !Accountable {
		return
	}
	roots := make([]wire.Hash, len(parcels))
	for i, p := range parcels {
		roots[i] = p.build()
	}
	top := NewTree(roots)
	signature := s.Sign(keys.ForSeal, sealed(s.Member, incarnation, top.Root()))
	for i, p := range parcels {
		p.Server, p.Incarnation, p.Path, p.Signature = s.Member, incarnation, top.Path(i), signature
	}
}

// MaxPoints is the greatest number of points in a parcel.
const MaxPoints = 1 << 16

// Check reports whether every authenticator of the parcel would pass its own
// Check and survive encoding. What a receiver accepts here, it can later show.
func (p *Parcel) Check(c *Checker) error {
	if len(p.Points) == 0 || len(p.Points) > MaxPoints || len(p.Path.Siblings) > MaxPath/2 || p.Path.Lefts>>len(p.Path.Siblings) != 0 {
		return errors.New("a parcel is empty or too large")
	}
	for i := range p.Points {
		if position := p.Points[i].Position; position == 0 || position >= MaxPosition || p.Points[i].Number >= MaxPosition {
			return errors.New("a parcel names a position that no entry can have")
		}
		if _, ok := c.Charter().Held(p.Points[i].Shard, p.Server); !ok {
			return errors.New("a parcel names a shard that its server has never held")
		}
	}
	if Accountable && !c.Signed(p.Server, keys.ForSeal, sealed(p.Server, p.Incarnation, p.Path.Root(p.build())), p.Signature) {
		return errors.New("a parcel's signature is wrong")
	}
	return nil
}

// Leaves returns the leaves of a sealed or checked parcel.
func (p *Parcel) Leaves() []wire.Hash { return p.tree.Leaves() }

// Hash returns the chain's hash at point i of a sealed or checked parcel.
func (p *Parcel) Hash(i int) wire.Hash { return p.hashes[i] }

// Stream returns the stream of point i.
func (p *Parcel) Stream(i int) Stream {
	return Stream{Server: p.Server, Incarnation: p.Incarnation, Shard: p.Points[i].Shard, Number: p.Points[i].Number}
}

// Authenticator returns the authenticator for point i of a sealed or checked parcel.
func (p *Parcel) Authenticator(i int) Authenticator {
	point := &p.Points[i]
	return Authenticator{
		Stream: p.Stream(i), Position: point.Position, Prev: point.Prev, Digest: point.Digest,
		Path: p.tree.pathBelow(i, p.Path), Signature: p.Signature,
	}
}

// Parcel returns a genuine authenticator as a checked parcel of one point.
func (a *Authenticator) Parcel() *Parcel {
	p := &Parcel{
		Server: a.Stream.Server, Incarnation: a.Stream.Incarnation, Path: a.Path, Signature: a.Signature,
		Points: []Point{{Shard: a.Stream.Shard, Number: a.Stream.Number, Position: a.Position, Prev: a.Prev, Digest: a.Digest}},
	}
	p.build()
	return p
}
