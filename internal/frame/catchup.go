package frame

import (
	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/wire"
)

// A FeedAsk asks a server to feed a stream again from a position to the end of that segment.
type FeedAsk struct {
	Stream chain.Stream
	From   uint64
	// Inline asks for the third replica's messages themselves, as the witness cannot find what the pointers name.
	Inline bool
}

func (*FeedAsk) kind() kind { return kindFeedAsk }
func (f *FeedAsk) append(b []byte, _ *coder) []byte {
	return wire.AppendBool(wire.AppendUint(f.Stream.Append(b), f.From), f.Inline)
}
func (f *FeedAsk) read(r *wire.Reader, _ *coder) {
	f.Stream.Read(r)
	f.From, f.Inline = chain.ReadPosition(r), r.Bool()
}

// A SegmentAsk asks a server for the self-contained segment that takes a witness furthest towards
// a position: the one from the newest certified checkpoint at or before it, unless the witness
// is near enough to go on from where it stopped.
type SegmentAsk struct {
	Stream chain.Stream
	Need   uint64
	// The last entry that the witness has verified of the server's log, if any.
	HaveStream chain.StreamID
	Have       uint64
	// Reach is the Raft index up to which the witness could replay on its own records. With 0 it
	// asks for a segment that needs none.
	Reach uint64
	// AnyCertificate says that a former or an outside witness's will do.
	AnyCertificate bool
	// Skip says that the witness is far behind, and would rather start at the present than have Need.
	Skip bool
}

func (*SegmentAsk) kind() kind { return kindSegmentAsk }

func (f *SegmentAsk) append(b []byte, _ *coder) []byte {
	b = f.HaveStream.Append(wire.AppendUint(f.Stream.Append(b), f.Need))
	b = wire.AppendUint(wire.AppendUint(b, f.Have), f.Reach)
	return wire.AppendBool(wire.AppendBool(b, f.AnyCertificate), f.Skip)
}

func (f *SegmentAsk) read(r *wire.Reader, _ *coder) {
	f.Stream.Read(r)
	f.Need = chain.ReadPosition(r)
	f.HaveStream.Read(r)
	f.Have, f.Reach = r.UintBelow(chain.MaxPosition), r.UintBelow(chain.MaxPosition)
	f.AnyCertificate, f.Skip = r.Bool(), r.Bool()
}

// A Segment answers a SegmentAsk. Decoding checks only the certificate.
type Segment struct {
	Segment *evidence.Segment
	// After is 0, or the position that the witness has verified. The segment then has no trie nodes,
	// and no senders' signatures up to there: see [evidence.Segment.ReplayAfter]. If it ends
	// there, its End has only the stream and the position.
	After uint64
	// If the segment starts beyond what the witness has verified: the certificate of its
	// checkpoint, and the streams that have opened in between.
	Certificate *evidence.Certificate
	Openings    []Opening
}

// An Opening says that a stream took over after the entry at Handover.
type Opening struct {
	Handover uint64
	Stream   chain.StreamID
}

// MaxOpenings bounds those in a Segment.
const MaxOpenings = 1 << 16

func (*Segment) kind() kind  { return kindSegment }
func (f *Segment) size() int { return segmentSize(f.Segment) + 32*len(f.Openings) }

func (f *Segment) append(b []byte, _ *coder) []byte {
	if b = wire.AppendBool(wire.AppendUint(f.Segment.Append(b), f.After), f.Certificate != nil); f.Certificate != nil {
		b = f.Certificate.Append(b)
	}
	return wire.AppendList(b, f.Openings, func(o *Opening, b []byte) []byte { return o.Stream.Append(wire.AppendUint(b, o.Handover)) })
}

func (f *Segment) read(r *wire.Reader, c *coder) {
	f.Segment = new(evidence.Segment)
	f.Segment.Read(r)
	if f.After = r.UintBelow(chain.MaxPosition); r.Bool() {
		f.Certificate = new(evidence.Certificate)
		f.Certificate.Read(r)
		must(r, func() error { return f.Certificate.Check(c.checker) })
	}
	f.Openings = wire.ReadList(r, MaxOpenings, func(o *Opening, r *wire.Reader) {
		o.Handover = r.UintBelow(chain.MaxPosition)
		o.Stream.Read(r)
	})
}

// segmentSize returns about how many bytes a segment takes in a frame.
func segmentSize(s *evidence.Segment) int {
	n := 4 << 10 // for the authenticators
	for _, list := range [...][][]byte{s.Entries, s.ProofNodes} {
		for _, b := range list {
			n += len(b) + 2
		}
	}
	for i := 0; s.Full != nil && i < len(s.Full.Senders); i++ {
		sender := &s.Full.Senders[i]
		n += len(sender.Signature) + 8 + len(sender.Path.Siblings)*len(wire.Hash{})
	}
	return n
}

// Reminder shows a server its own signature on an entry that its present stream must carry on
// from, or else supersede by opening blank under a higher number. Once decoded it is genuine.
type Reminder struct {
	Roster        uint64 // the number of the one that the sender goes by
	Authenticator chain.Authenticator
}

func (*Reminder) kind() kind { return kindReminder }
func (f *Reminder) append(b []byte, _ *coder) []byte {
	return f.Authenticator.Append(wire.AppendUint(b, f.Roster))
}

func (f *Reminder) read(r *wire.Reader, c *coder) {
	f.Roster = r.Uint()
	f.Authenticator.Read(r)
	must(r, func() error { return f.Authenticator.Check(c.checker) })
}

// Certificates carries a witness's certificates to their server. Once decoded they are genuine.
type Certificates struct{ Certificates []evidence.Certificate }

// MaxCertificates bounds a frame of certificates.
const MaxCertificates = 256

func (*Certificates) kind() kind { return kindCertificates }
func (f *Certificates) append(b []byte, _ *coder) []byte {
	return wire.AppendList(b, f.Certificates, (*evidence.Certificate).Append)
}

func (f *Certificates) read(r *wire.Reader, c *coder) {
	f.Certificates = wire.ReadList(r, MaxCertificates, func(t *evidence.Certificate, r *wire.Reader) {
		t.Read(r)
		must(r, func() error { return t.Check(c.checker) })
	})
}

// These are the distances in entries beyond which a skip is cheaper than the feed: for a witness that is keeping
// at it, and for one that has been away, since the third replica's feed is then missing too.
const (
	FarBehind = 1 << 13
	FarAway   = 1 << 9
)
