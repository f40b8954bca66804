package frame

import (
	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/wire"
)

// Bounds on a frame of stamps, on those that come with one segment, and on the segments of one Retrace.
const (
	MaxStamps    = 4096
	MaxStampedBy = 8
	MaxRetraced  = 8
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

// A RetraceAsk asks for the segment that an audit challenge from there would get, and
// some that follow on the way to a position, as far as they have stamps that the sender can go by.
type RetraceAsk struct {
	Stream   chain.Stream
	From, To uint64
}

func (*RetraceAsk) kind() kind { return kindRetraceAsk }

func (f *RetraceAsk) append(b []byte, _ *coder) []byte {
	return wire.AppendUint(wire.AppendUint(f.Stream.Append(b), f.From), f.To)
}

func (f *RetraceAsk) read(r *wire.Reader, _ *coder) {
	f.Stream.Read(r)
	f.From, f.To = r.UintBelow(chain.MaxPosition), r.Uint()
}

// A Retrace answers a RetraceAsk. Decoding checks nothing of it.
type Retrace struct {
	Stream   chain.Stream
	Segments []Stamped
	More     bool // the segment after these may have stamps too
}

// Stamped is a segment's entries alone, with its stamps.
type Stamped struct {
	Stamps   []evidence.Word
	Segment  *evidence.Segment
	Handover *chain.Authenticator // as in a full form
}

func (*Retrace) kind() kind { return kindRetrace }

func (f *Retrace) append(b []byte, _ *coder) []byte {
	return wire.AppendList(wire.AppendBool(f.Stream.Append(b), f.More), f.Segments, (*Stamped).append)
}

func (f *Retrace) read(r *wire.Reader, c *coder) {
	f.Stream.Read(r)
	f.More = r.Bool()
	f.Segments = wire.ReadList(r, MaxRetraced, func(s *Stamped, r *wire.Reader) { s.read(r, c) })
}

func (s *Stamped) append(b []byte) []byte {
	b = wire.AppendList(b, s.Stamps, func(w *evidence.Word, b []byte) []byte {
		return append(wire.AppendUint(b, w.Member), w.Signature[:]...)
	})
	if b = wire.AppendBool(s.Segment.Append(b), s.Handover != nil); s.Handover != nil {
		b = s.Handover.Append(b)
	}
	return b
}

func (s *Stamped) read(r *wire.Reader, c *coder) {
	s.Stamps = wire.ReadList(r, MaxStampedBy, func(w *evidence.Word, r *wire.Reader) {
		w.Member = readServer(r, c)
		r.Fill(w.Signature[:])
	})
	s.Segment = new(evidence.Segment)
	if s.Segment.Read(r); r.Bool() {
		s.Handover = new(chain.Authenticator)
		s.Handover.Read(r)
	}
}

// Size is about how many bytes the segment takes in a frame.
func (s *Stamped) Size() int { return entriesSize(s.Segment) }

func (f *Retrace) size() (n int) {
	for i := range f.Segments {
		n += f.Segments[i].Size()
	}
	return n
}
