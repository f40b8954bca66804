package evidence

import (
	"errors"
	"fmt"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/wire"
)

// A Trail shows that a server signed a hash at some position: the digests of the
// entries after it lead to an authenticator. With no digests it is that
// authenticator alone.
type Trail struct {
	From    chain.Head
	Digests []wire.Hash
	To      chain.Authenticator
}

// TrailOf returns the trail that is an authenticator alone.
func TrailOf(a chain.Authenticator) Trail {
	return Trail{From: chain.Head{Position: a.Position, Hash: a.Hash()}, To: a}
}

// Append appends the trail's encoding.
func (t *Trail) Append(b []byte) []byte {
	b = append(wire.AppendUint(b, t.From.Position), t.From.Hash[:]...)
	return t.To.Append(wire.AppendHashes(b, t.Digests))
}

// Read decodes the trail.
func (t *Trail) Read(r *wire.Reader) {
	t.From = chain.Head{Position: r.UintBelow(chain.MaxPosition), Hash: r.Hash()}
	t.Digests = r.Hashes(MaxTrail)
	t.To.Read(r)
}

// Check reports whether the digests lead to the authenticator, and that is genuine.
func (t *Trail) Check(c *chain.Checker) error {
	if len(t.Digests) > MaxTrail {
		return errors.New("a trail is longer than a file can hold")
	}
	head := t.From
	for _, digest := range t.Digests {
		head = head.Next(digest)
	}
	if head.Position != t.To.Position || head.Hash != t.To.Hash() {
		return errors.New("a trail does not lead to its authenticator")
	}
	return t.To.Check(c)
}

// A Fork proves that one stream has two signed hashes at one position. An honest
// process extends each of its chains in one way only, and no other process has
// its incarnation.
type Fork struct{ A, B Trail }

// Kind returns KindFork.
func (*Fork) Kind() Kind { return KindFork }

// Append appends the fork's encoding.
func (f *Fork) Append(b []byte) []byte { return f.B.Append(f.A.Append(b)) }

// Read decodes the fork.
func (f *Fork) Read(r *wire.Reader) { f.A.Read(r); f.B.Read(r) }

// Accused returns the server of its first side.
func (f *Fork) Accused() charter.ID { return f.A.To.Stream.Server }

// Convict returns the guilt that the fork proves.
func (f *Fork) Convict(c *chain.Checker) (*Guilt, error) {
	if err := errors.Join(f.A.Check(c), f.B.Check(c)); err != nil {
		return nil, err
	}
	stream, a, b := f.A.To.Stream, f.A.From, f.B.From
	if stream != f.B.To.Stream || a.Position != b.Position {
		return nil, errors.New("the two sides are not about one position of one stream")
	}
	if a.Hash == b.Hash {
		return nil, errors.New("the two sides agree")
	}
	return &Guilt{
		Stream: stream, Position: a.Position,
		Signed: fmt.Sprintf("two histories: one with the hash %s there (under its seal on position %d), and one with %s (under its seal on position %d)",
			a.Hash.Short(), f.A.To.Position, b.Hash.Short(), f.B.To.Position),
		Required: "one history, the same for everyone",
	}, nil
}
