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
