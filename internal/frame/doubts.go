package frame

import (
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// ProtocolWithDoubts is the first that has [Doubts] and [BorneOut].
const ProtocolWithDoubts = 7

// MaxDoubts bounds those in one frame.
const MaxDoubts = 256

// Doubts ask a member whether its own copy bears out what others have answered to direct reads.
// They carry no signature, and so cost a tenth of a [Sighting]. Only what is not borne out need be handed in.
type Doubts struct {
	ID     uint64
	Doubts []Doubt
}

// A Doubt stands for one answer.
type Doubt struct {
	Shard charter.Shard
	Index uint64
	Key   []byte    // empty for a stand-in's answer, which has no record
	Gist  wire.Hash // see [Gist]
}

// Gist returns the hash of an answer's ledger and record.
func Gist(at reference.Point, record wire.Hash) wire.Hash { return wire.Sum(at.Append(record[:])) }

// DoubtOf returns the Doubt for an answer to the read of a key.
func DoubtOf(v *epoch.Vouch, key []byte) Doubt {
	if !v.HasRun() {
		key = nil
	}
	return Doubt{v.Shard, v.Point.Index, key, Gist(v.Point, v.Answer.Record)}
}

func (*Doubts) kind() kind { return kindDoubts }

func (f *Doubts) size() (n int) {
	for i := range f.Doubts {
		n += 64 + len(f.Doubts[i].Key)
	}
	return n
}

func (f *Doubts) append(b []byte, _ *coder) []byte {
	return wire.AppendList(wire.AppendUint(b, f.ID), f.Doubts, func(d *Doubt, b []byte) []byte {
		return append(wire.AppendBytes(wire.AppendUint(wire.AppendUint(b, d.Shard), d.Index), d.Key), d.Gist[:]...)
	})
}

func (f *Doubts) read(r *wire.Reader, c *coder) {
	f.ID = r.Uint()
	f.Doubts = wire.ReadList(r, MaxDoubts, func(d *Doubt, r *wire.Reader) {
		*d = Doubt{c.readShard(r), r.Uint(), r.Bytes(reference.MaxKey), r.Hash()}
	})
}

// BorneOut answers [Doubts], with a flag for each.
type BorneOut struct {
	ID    uint64
	Flags []bool
}

func (*BorneOut) kind() kind { return kindBorneOut }

func (f *BorneOut) append(b []byte, _ *coder) []byte {
	return wire.AppendList(wire.AppendUint(b, f.ID), f.Flags, func(is *bool, b []byte) []byte { return wire.AppendBool(b, *is) })
}

func (f *BorneOut) read(r *wire.Reader, _ *coder) {
	f.ID = r.Uint()
	f.Flags = wire.ReadList(r, MaxDoubts, func(is *bool, r *wire.Reader) { *is = r.Bool() })
}
