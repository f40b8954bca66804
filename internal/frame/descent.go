package frame

import (
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// MaxStrides bounds a frame of strides, to about a mebibyte.
const MaxStrides = 256

// A StridesAsk asks a peer replica for the strides of its committed log, from the root at one index back to that at another.
type StridesAsk struct {
	Shard    charter.Shard
	From, To uint64
}

func (*StridesAsk) kind() kind { return kindStridesAsk }

func (f *StridesAsk) append(b []byte, _ *coder) []byte {
	return wire.AppendUint(wire.AppendUint(wire.AppendUint(b, f.Shard), f.From), f.To)
}

func (f *StridesAsk) read(r *wire.Reader, c *coder) {
	f.Shard, f.From, f.To = readShard(r, c), r.Uint(), r.Uint()
}

// Strides answers a StridesAsk, the newest first. It is unsigned, as each is believed only by its hash.
type Strides struct {
	Shard   charter.Shard
	From    uint64
	Strides [][]byte
	// Attestations are those of the sender's peers. They come in place of strides that it lacks.
	Attestations []Attestation
}

func (*Strides) kind() kind { return kindStrides }

func (f *Strides) size() int { return len(f.Strides) * (2 + replica.StrideSize) }

func (f *Strides) append(b []byte, _ *coder) []byte {
	b = wire.AppendStrings(wire.AppendUint(wire.AppendUint(b, f.Shard), f.From), f.Strides)
	return wire.AppendList(b, f.Attestations, (*Attestation).Append)
}

func (f *Strides) read(r *wire.Reader, c *coder) {
	f.Shard, f.From, f.Strides = readShard(r, c), r.Uint(), r.Strings(MaxStrides, replica.StrideSize)
	f.Attestations = wire.ReadList(r, charter.Seats, func(a *Attestation, r *wire.Reader) { a.read(r, c) })
}

// A PointAsk asks a replica whether its committed log passes through a point. It names no key, so no access rule bears on it.
type PointAsk struct {
	ID    uint64 // the asker's name for it
	Shard charter.Shard
	Point replica.Point
}

func (*PointAsk) kind() kind { return kindPointAsk }

func (f *PointAsk) append(b []byte, _ *coder) []byte {
	return append(wire.AppendUint(wire.AppendUint(wire.AppendUint(b, f.ID), f.Shard), f.Point.Index), f.Point.Hash[:]...)
}

func (f *PointAsk) read(r *wire.Reader, c *coder) {
	f.ID, f.Shard, f.Point = r.Uint(), readShard(r, c), replica.Point{Index: r.Uint(), Hash: r.Hash()}
}

// A Finding is what a replica says of a point.
type Finding byte

// The findings.
const (
	Forgotten Finding = iota // it has no record of that index: too long ago, or from before it was refilled
	Passes                   // its committed log passes through the point
	Misses                   // it has committed something else at that index
)

// A PointAnswer answers a PointAsk. It is one firm's word.
type PointAnswer struct {
	ID      uint64
	Finding Finding
}

func (*PointAnswer) kind() kind { return kindPointAnswer }

func (f *PointAnswer) append(b []byte, _ *coder) []byte {
	return append(wire.AppendUint(b, f.ID), byte(f.Finding))
}

func (f *PointAnswer) read(r *wire.Reader, _ *coder) {
	f.ID, f.Finding = r.Uint(), Finding(r.UintBelow(uint64(Misses)+1))
}
