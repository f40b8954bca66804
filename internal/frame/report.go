package frame

import (
	"encoding/binary"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/wire"
)

// A Report tells a witness which positions a client was shown, with one digest of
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
	// MaxReported bounds the positions of all a report's sightings together.
	MaxReported = 1 << 16
)

// A Sighting is the part of a report about one stream.
type Sighting struct {
	Stream    chain.Stream
	Positions []uint64 // ascending, and at least one
	Digest    [8]byte
}

// A Print is as much of a chain hash as witnesses keep for comparison.
type Print [20]byte

// PrintOf returns a hash's print.
func PrintOf(h wire.Hash) Print { return Print(h[:]) }

// DigestOf returns a sighting's digest, given the print at each of its positions.
func DigestOf(salt uint64, prints []Print) [8]byte {
	b := binary.BigEndian.AppendUint64(make([]byte, 0, 8+len(prints)*len(Print{})), salt)
	for i := range prints {
		b = append(b, prints[i][:]...)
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
			b = wire.AppendUint(b, s.Stream.Shard+1)
		} else {
			b = s.Stream.Append(append(b, 0))
		}
		last = s.Stream
		return append(appendPositions(b, 0, s.Positions), s.Digest[:]...)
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
			last.Shard = charter.Shard(shard - 1)
		}
		s.Stream, s.Positions = last, readPositions(r, 0, MaxPositions)
		if room -= len(s.Positions); len(s.Positions) == 0 || room < 0 {
			r.Fail("a sighting of nothing, or of too much")
		}
		r.Fill(s.Digest[:])
	})
}

// A Verdict is a witness's answer to one sighting.
type Verdict byte

// The verdicts.
const (
	Confirmed Verdict = iota // all of it is on the audited chain
	Ahead                    // not audited that far: show the last receipt, and ask again
	Differs                  // hand over the receipts themselves
	TooLate                  // some of it is released, and can no longer be compared (R15)
	Exposed                  // the server is proven guilty already
)

// Verdicts answers the Report with that salt, sighting by sighting.
type Verdicts struct {
	Salt     uint64
	Verdicts []Verdict
	// Unvouched says, for each of the first few sightings, up to what position the witness
	// found its replies on the chain but does not know where their records came from.
	Unvouched []uint64
	Version   uint64 // of the witness's charter, as a client may have no other way to hear of an amendment
}

func (*Verdicts) kind() kind { return kindVerdicts }

func (f *Verdicts) append(b []byte, _ *coder) []byte {
	b = wire.AppendList(wire.AppendUint(wire.AppendUint(b, f.Salt), f.Version), f.Verdicts, func(v *Verdict, b []byte) []byte { return append(b, byte(*v)) })
	return wire.AppendList(b, f.Unvouched, func(p *uint64, b []byte) []byte { return wire.AppendUint(b, *p) })
}

func (f *Verdicts) read(r *wire.Reader, _ *coder) {
	f.Salt, f.Version = r.Uint(), r.Uint()
	f.Verdicts = wire.ReadList(r, MaxSightings, func(v *Verdict, r *wire.Reader) { *v = Verdict(r.UintBelow(uint64(Exposed) + 1)) })
	f.Unvouched = wire.ReadList(r, len(f.Verdicts), func(p *uint64, r *wire.Reader) { *p = r.Uint() })
}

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

// An AgeAsk asks a resident witness for a stream's Age.
type AgeAsk struct{ Stream chain.Stream }

func (*AgeAsk) kind() kind                         { return kindAgeAsk }
func (f *AgeAsk) append(b []byte, _ *coder) []byte { return f.Stream.Append(b) }
func (f *AgeAsk) read(r *wire.Reader, _ *coder)    { f.Stream.Read(r) }

// An Age says that a stream up to Old holds no fresh reply,
// and up to Released is beyond comparison.
type Age struct {
	Stream        chain.Stream
	Old, Released uint64
	Roster        uint64 // the number of the shard's newest that the witness knows
}

func (*Age) kind() kind { return kindAge }
func (f *Age) append(b []byte, _ *coder) []byte {
	return wire.AppendUint(wire.AppendUint(wire.AppendUint(f.Stream.Append(b), f.Old), f.Released), f.Roster)
}

func (f *Age) read(r *wire.Reader, _ *coder) {
	f.Stream.Read(r)
	f.Old, f.Released, f.Roster = r.Uint(), r.Uint(), r.Uint()
}
