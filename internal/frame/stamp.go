package frame

import (
	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/wire"
)

// Bounds on a frame of stamps, and on those that come with one segment.
const (
	MaxStamps    = 4096
	MaxStampedBy = 8
)

// A Stamp is a witness's signature on a segment that it has replayed and found clean.
// The segment's server keeps it. It is no evidence.
type Stamp struct {
	Stream    chain.Stream
	End       uint64 // the position of the segment's last entry
	Signature keys.Signature
}

// StampDigest is what a stamp signs: a segment's first position, and its last with the hash there.
func StampDigest(stream chain.Stream, first uint64, end chain.Head) wire.Hash {
	return wire.Sum(append(wire.AppendUint(wire.AppendUint(stream.Append(nil), first), end.Position), end.Hash[:]...))
}

// Stamps carries a witness's stamps to their server, which does not check them.
type Stamps struct{ Stamps []Stamp }

func (*Stamps) kind() kind { return kindStamps }

func (f *Stamps) append(b []byte, _ *coder) []byte {
	return wire.AppendList(b, f.Stamps, func(s *Stamp, b []byte) []byte {
		return append(wire.AppendUint(s.Stream.Append(b), s.End), s.Signature[:]...)
	})
}

func (f *Stamps) read(r *wire.Reader, _ *coder) {
	f.Stamps = wire.ReadList(r, MaxStamps, func(s *Stamp, r *wire.Reader) {
		s.Stream.Read(r)
		s.End = chain.ReadPosition(r)
		r.Fill(s.Signature[:])
	})
}

// A RetraceAsk asks for the segment that an audit challenge from there would get, if
// it has stamps that the sender can go by.
type RetraceAsk struct {
	Stream chain.Stream
	From   uint64
}

func (*RetraceAsk) kind() kind { return kindRetraceAsk }

func (f *RetraceAsk) append(b []byte, _ *coder) []byte {
	return wire.AppendUint(f.Stream.Append(b), f.From)
}

func (f *RetraceAsk) read(r *wire.Reader, _ *coder) {
	f.Stream.Read(r)
	f.From = r.UintBelow(chain.MaxPosition)
}

// A Retrace answers a RetraceAsk with a segment's entries alone, or with none if it
// has no stamps. Decoding checks nothing of it.
type Retrace struct {
	RetraceAsk
	Stamps   []evidence.Word
	Segment  *evidence.Segment
	Handover *chain.Authenticator // as in a full form
}

func (*Retrace) kind() kind { return kindRetrace }

func (f *Retrace) append(b []byte, c *coder) []byte {
	b = wire.AppendList(f.RetraceAsk.append(b, c), f.Stamps, func(w *evidence.Word, b []byte) []byte {
		return append(wire.AppendUint(b, w.Member), w.Signature[:]...)
	})
	if len(f.Stamps) == 0 {
		return b
	}
	if b = wire.AppendBool(f.Segment.Append(b), f.Handover != nil); f.Handover != nil {
		b = f.Handover.Append(b)
	}
	return b
}

func (f *Retrace) read(r *wire.Reader, c *coder) {
	f.RetraceAsk.read(r, c)
	f.Stamps = wire.ReadList(r, MaxStampedBy, func(w *evidence.Word, r *wire.Reader) {
		w.Member = readServer(r, c)
		r.Fill(w.Signature[:])
	})
	if len(f.Stamps) == 0 {
		return
	}
	f.Segment = new(evidence.Segment)
	if f.Segment.Read(r); r.Bool() {
		f.Handover = new(chain.Authenticator)
		f.Handover.Read(r)
	}
}

func (f *Retrace) size() (n int) {
	if f.Segment != nil {
		n = entriesSize(f.Segment)
	}
	return n
}
