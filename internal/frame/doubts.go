package frame

import (
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// MaxDoubts bounds those in one frame.
const MaxDoubts = 256

// Doubts ask a member whether its own copy bears out what others have answered to direct reads, or have vouched for beside a stand-in.
// They carry no signature, and so cost a tenth of a [Sighting]. Only what is not borne out need be handed in.
type Doubts struct {
	ID     uint64
	Doubts []Doubt
}

// A Doubt stands for one answer, or for the results of one entry.
type Doubt struct {
	Shard charter.Shard
	Index uint64
	Key   []byte    // empty for a stand-in's answer, which has no record
	Gist  wire.Hash // see [Gist]

	IsOfEntry bool
}

// Gist returns the hash of a ledger, with an answer's record or an entry's results.
func Gist(at reference.Point, record wire.Hash) wire.Hash { return wire.Sum(at.Append(record[:])) }

// DoubtOf returns the Doubt for a vouch, or for an answer to that read.
func DoubtOf(v *epoch.Vouch, read *reference.Request) Doubt {
	if v.Answer == nil {
		return Doubt{Shard: v.Shard, Index: v.Point.Index, Gist: Gist(v.Point, v.Results), IsOfEntry: true}
	}
	d := Doubt{Shard: v.Shard, Index: v.Point.Index, Gist: Gist(v.Point, v.Answer.Record)}
	if v.HasRun() {
		d.Key = read.Key
	}
	return d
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
		b = wire.AppendBytes(wire.AppendUint(wire.AppendUint(b, d.Shard), d.Index), d.Key)
		return wire.AppendBool(append(b, d.Gist[:]...), d.IsOfEntry)
	})
}

func (f *Doubts) read(r *wire.Reader, c *coder) {
	f.ID = r.Uint()
	f.Doubts = wire.ReadList(r, MaxDoubts, func(d *Doubt, r *wire.Reader) {
		*d = Doubt{c.readShard(r), r.Uint(), r.Bytes(reference.MaxKey), r.Hash(), r.Bool()}
	})
}

// BorneOut answers [Doubts], with a finding for each.
type BorneOut struct {
	ID       uint64
	Findings []Finding
}

// A Finding is a server's unsigned word on a [Doubt].
type Finding uint8

// The findings.
const (
	CannotTell Finding = iota
	Confirmed
	Refuted
	NotYet // it has not run that entry
	findingsEnd
)

func (*BorneOut) kind() kind { return kindBorneOut }

func (f *BorneOut) append(b []byte, _ *coder) []byte {
	return wire.AppendList(wire.AppendUint(b, f.ID), f.Findings, func(x *Finding, b []byte) []byte { return append(b, byte(*x)) })
}

func (f *BorneOut) read(r *wire.Reader, _ *coder) {
	f.ID = r.Uint()
	f.Findings = wire.ReadList(r, MaxDoubts, func(x *Finding, r *wire.Reader) { *x = Finding(r.UintBelow(uint64(findingsEnd))) })
}
