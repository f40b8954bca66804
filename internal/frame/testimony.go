package frame

import (
	"errors"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/wire"
)

// Bounds on a testimony, and on the lists in a request for one.
const (
	MaxTestified = 4096
	MaxSpans     = 1024
	MaxKnown     = 8192
)

// A Testimony is a witness's signed list of replies that it can bear out, in a part
// of a stream that the server has lost. Others keep it for that witness, in case it
// loses its own disk. It is no evidence, and nobody else believes it.
type Testimony struct {
	Stream   chain.Stream
	Witness  charter.ID
	After    uint64 // it is about the positions beyond this one
	Released uint64 // a receipt up to here comes too late (R15)
	// Prints are of the chain's hashes at Positions, which ascend. If there are no
	// Positions, they are of the digests of replies whose positions were never seen.
	Positions []uint64
	Prints    []Print
	// Founds says that it is about no loss, but that the stream is founded beyond After.
	// It then has one position.
	Founds    bool
	Signature keys.Signature
}

func (t *Testimony) appendBody(b []byte) []byte {
	b = wire.AppendUint(wire.AppendUint(t.Stream.Append(b), t.Witness), t.After)
	b = wire.AppendBool(wire.AppendUint(b, t.Released), t.Founds)
	b = appendPositions(b, t.After, t.Positions)
	return wire.AppendList(b, t.Prints, func(p *Print, b []byte) []byte { return append(b, p[:]...) })
}

// Digest is what the witness signs.
func (t *Testimony) Digest() wire.Hash { return wire.Sum(t.appendBody(nil)) }

// Append appends the testimony's encoding.
func (t *Testimony) Append(b []byte) []byte { return append(t.appendBody(b), t.Signature[:]...) }

// Read decodes the testimony, and does not check its signature.
func (t *Testimony) Read(r *wire.Reader) {
	t.Stream.Read(r)
	t.Witness, t.After, t.Released = charter.ID(r.Uint32()), r.UintBelow(chain.MaxPosition), r.UintBelow(chain.MaxPosition)
	t.Founds = r.Bool()
	t.Positions = readPositions(r, t.After, MaxTestified)
	t.Prints = wire.ReadList(r, MaxTestified, func(p *Print, r *wire.Reader) { r.Fill(p[:]) })
	if r.Fill(t.Signature[:]); len(t.Positions) > 0 && len(t.Positions) != len(t.Prints) || t.Founds && len(t.Positions) != 1 {
		r.Fail("a testimony's positions and prints do not pair up")
	}
}

func (t *Testimony) check(c *chain.Checker) error {
	_, witnessed := c.Charter().Held(t.Stream.Shard, t.Witness)
	_, served := c.Charter().Held(t.Stream.Shard, t.Stream.Server)
	if !witnessed || !served || !c.Signed(t.Witness, keys.ForTestimony, t.Digest(), t.Signature) {
		return errors.New("the testimony is not signed by one holder of the shard about another")
	}
	return nil
}

// A TestimonyAsk asks another holder of a shard for one testimony that the sender lacks:
// a new one about the sender's streams, or any that the receiver keeps.
type TestimonyAsk struct {
	Shard charter.Shard
	Round uint64
	// Found, unless zero, is an incarnation that the receiver is to testify is founded.
	Found chain.Incarnation
	// Spans say how far the sender has its own streams, as log or as the receiver's testimony.
	Spans []Span
	Known []uint64 // the first bytes of the digests of the testimonies that it keeps
}

// A Span is an incarnation's stream up to a position.
type Span struct {
	Incarnation chain.Incarnation
	Through     uint64
}

func (*TestimonyAsk) kind() kind { return kindTestimonyAsk }

func (f *TestimonyAsk) append(b []byte, _ *coder) []byte {
	b = append(wire.AppendUint(wire.AppendUint(b, f.Shard), f.Round), f.Found[:]...)
	b = wire.AppendList(b, f.Spans, func(s *Span, b []byte) []byte {
		return wire.AppendUint(append(b, s.Incarnation[:]...), s.Through)
	})
	return wire.AppendList(b, f.Known, func(id *uint64, b []byte) []byte { return wire.AppendUint(b, *id) })
}

func (f *TestimonyAsk) read(r *wire.Reader, c *coder) {
	f.Shard, f.Round = readShard(r, c), r.Uint()
	r.Fill(f.Found[:])
	f.Spans = wire.ReadList(r, MaxSpans, func(s *Span, r *wire.Reader) {
		r.Fill(s.Incarnation[:])
		s.Through = r.UintBelow(chain.MaxPosition + 1)
	})
	f.Known = wire.ReadList(r, MaxKnown, func(id *uint64, r *wire.Reader) { *id = r.Uint() })
}

// A TestimonyPart answers the TestimonyAsk of that round. Once decoded its Testimony
// is genuine, or nil if there is no more.
type TestimonyPart struct {
	Shard     charter.Shard
	Round     uint64
	Testimony *Testimony
}

func (*TestimonyPart) kind() kind { return kindTestimonyPart }

func (f *TestimonyPart) append(b []byte, _ *coder) []byte {
	if b = wire.AppendBool(wire.AppendUint(wire.AppendUint(b, f.Shard), f.Round), f.Testimony != nil); f.Testimony != nil {
		b = f.Testimony.Append(b)
	}
	return b
}

func (f *TestimonyPart) read(r *wire.Reader, c *coder) {
	if f.Shard, f.Round = readShard(r, c), r.Uint(); !r.Bool() {
		return
	}
	f.Testimony = new(Testimony)
	if f.Testimony.Read(r); f.Testimony.Stream.Shard != f.Shard {
		r.Fail("a testimony about another shard")
	}
	must(r, func() error { return f.Testimony.check(c.checker) })
}
