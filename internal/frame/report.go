package frame

import (
	"encoding/binary"
	"math"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// A Report tells a witness which positions a client was shown, or another witness has verified, with one digest of
// the hashes that it saw in each stream (R9).
type Report struct {
	// Salt is fresh, so that no server can aim a forked hash at a short digest.
	Salt    uint64
	Streams []Sighting
}

// Bounds on a report, and on the receipts handed over at once.
const (
	MaxSightings = 4096
	MaxPositions = 4096
	// MaxOldPositions is for a sighting of receipts that are more than a few seconds old. A witness
	// reads its disk for those, and will read enough for one such sighting in every report.
	MaxOldPositions = 64
	// MaxReported bounds the positions and the bytes of replies in all a report's sightings together.
	MaxReported = 1 << 16
)

// A Sighting is the part of a report about one stream.
type Sighting struct {
	Stream    chain.Stream
	Positions []uint64 // ascending
	Digest    [8]byte
	// Reply is a reply's entry, in place of any positions. The witness compares it with its own history of the key.
	Reply []byte
	// After goes with Reply. It is a point that the client had been shown before it signed the reply's write, or zero.
	After replica.ShortPoint
	// Alone says that there is one position, and that its signature must be compared even if a later one of the stream has been.
	Alone bool
}

// Weight returns how much of MaxReported the sighting takes.
func (s *Sighting) Weight() int { return len(s.Positions) + len(s.Reply) }

// DigestOf returns a sighting's digest, given the chain's hash at each of its positions.
func DigestOf(salt uint64, hashes []wire.Hash) [8]byte {
	b := binary.BigEndian.AppendUint64(make([]byte, 0, 8+len(hashes)*len(wire.Hash{})), salt)
	for i := range hashes {
		b = append(b, hashes[i][:]...)
	}
	sum := wire.Sum(b)
	return [8]byte(sum[:])
}

func (*Report) kind() kind { return kindReport }

func (f *Report) append(b []byte, _ *coder) []byte {
	var last chain.Stream
	return wire.AppendList(wire.AppendUint(b, f.Salt), f.Streams, func(s *Sighting, b []byte) []byte {
		// A server's streams follow each other, and only the first names it.
		if s.Stream.Server == last.Server && s.Stream.Incarnation == last.Incarnation {
			b = wire.AppendUint(wire.AppendUint(b, s.Stream.Shard+1), s.Stream.Number)
		} else {
			b = s.Stream.Append(append(b, 0))
		}
		if last = s.Stream; s.Alone { // which is rare, and so is written as a sighting of nothing before the position
			b = wire.AppendBytes(appendPositions(b, 0, nil), nil)
			return append(appendPositions(b, 0, s.Positions), s.Digest[:]...)
		}
		if b = appendPositions(b, 0, s.Positions); len(s.Positions) == 0 {
			return s.After.Append(wire.AppendBytes(b, s.Reply))
		}
		return append(b, s.Digest[:]...)
	})
}

func (f *Report) read(r *wire.Reader, _ *coder) {
	var last chain.Stream
	room := MaxReported
	f.Salt = r.Uint()
	f.Streams = wire.ReadList(r, MaxSightings, func(s *Sighting, r *wire.Reader) {
		if shard := r.Uint32(); shard == 0 {
			last.Read(r)
		} else {
			last.Shard, last.Number = charter.Shard(shard-1), chain.ReadNumber(r)
		}
		s.Stream, s.Positions = last, readPositions(r, 0, MaxPositions)
		if len(s.Positions) == 0 {
			s.Reply = r.Bytes(evidence.MaxReply)
		}
		if len(s.Reply) > 0 {
			s.After.Read(r)
		}
		if s.Alone = s.Weight() == 0; s.Alone {
			s.Reply, s.Positions = nil, readPositions(r, 0, 1)
		}
		if len(s.Positions) > 0 {
			r.Fill(s.Digest[:])
		}
		if room -= s.Weight(); s.Weight() == 0 || room < 0 {
			r.Fail("a sighting of nothing, or of too much")
		}
	})
}

// A Verdict is a witness's answer to one sighting.
type Verdict byte

// The verdicts.
const (
	Confirmed Verdict = iota // all of it is on the verified stream, and this replica has committed what it rests on
	Found                    // all of it is on the verified stream
	Ahead                    // not verified that far: show the last receipt, and ask again
	Differs                  // hand over the receipts themselves
	Gone                     // some of it is released or lost, and will never be confirmed
	Later                    // some of it is in a span that the witness will replay in its own time: show nothing
	Exposed                  // the server is proven guilty already
)

// HasSpan reports whether the verdict comes with the positions that share it.
func (v Verdict) HasSpan() bool { return v == Gone || v == Later }

// Verdicts answers the Report with that salt, sighting by sighting.
type Verdicts struct {
	Salt     uint64
	Verdicts []Verdict
	Spans    []Span // one for each verdict Gone or Later, in order
	Version  uint64 // of the witness's charter, as a client may have no other way to hear of an amendment
	// Rosters has, for each verdict Confirmed, its shard's newest roster as the witness knows it.
	// Other verdicts have zero, and zeros at the end are left out.
	Rosters []charter.Lineage
}

// Roster returns the roster under which a verdict was given.
func (f *Verdicts) Roster(i int) charter.Lineage {
	if i >= len(f.Rosters) {
		return charter.Lineage{}
	}
	return f.Rosters[i]
}

// A Span is the positions of a stream from one to another, both included.
type Span struct {
	From, Through uint64
	// Roster is the number of the shard's newest, as the witness knows it. A receipt from before that may be true
	// although it is in the span, so the client asks again with the reply itself.
	Roster uint64
}

// AnyRoster is the Roster of a span that is on the verified stream, and so may be asked about again whatever its age.
const AnyRoster = math.MaxUint64

// Holds reports whether a position is in the span.
func (s Span) Holds(position uint64) bool { return s.From <= position && position <= s.Through }

func (f *Verdicts) append(b []byte, _ *coder) []byte {
	b = wire.AppendList(wire.AppendUint(wire.AppendUint(b, f.Salt), f.Version), f.Verdicts, func(v *Verdict, b []byte) []byte { return append(b, byte(*v)) })
	for _, span := range f.Spans {
		b = wire.AppendUint(wire.AppendUint(wire.AppendUint(b, span.From), span.Through), span.Roster)
	}
	return wire.AppendList(b, f.Rosters, (*charter.Lineage).Append)
}

func (f *Verdicts) read(r *wire.Reader, _ *coder) {
	f.Salt, f.Version = r.Uint(), r.Uint()
	f.Verdicts = wire.ReadList(r, MaxSightings, func(v *Verdict, r *wire.Reader) { *v = Verdict(r.UintBelow(uint64(Exposed) + 1)) })
	for _, v := range f.Verdicts {
		if v.HasSpan() {
			f.Spans = append(f.Spans, Span{r.Uint(), r.Uint(), r.Uint()})
		}
	}
	f.Rosters = wire.ReadList(r, len(f.Verdicts), (*charter.Lineage).Read)
}

func (*Verdicts) kind() kind { return kindVerdicts }

// Receipts hands a witness authenticators with their entries. Once decoded they
// are signed, but an entry need not be a well-formed reply.
type Receipts struct{ Receipts []evidence.Receipt }

func (*Receipts) kind() kind { return kindReceipts }

func (f *Receipts) append(b []byte, _ *coder) []byte {
	return wire.AppendList(b, f.Receipts, (*evidence.Receipt).Append)
}

func (f *Receipts) read(r *wire.Reader, c *coder) {
	f.Receipts = wire.ReadList(r, MaxPositions, func(p *evidence.Receipt, r *wire.Reader) {
		p.Read(r)
		if wire.Sum(p.Entry) != p.Authenticator.Digest {
			p.Entry = nil
		}
		must(r, func() error { return p.Authenticator.Check(c.checker) })
	})
}
