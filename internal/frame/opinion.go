package frame

import (
	"errors"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/wire"
)

// An OpinionAsk asks a stream's other resident witness whether it has founded the stream.
type OpinionAsk struct{ Stream chain.Stream }

func (*OpinionAsk) kind() kind { return kindOpinionAsk }

func (f *OpinionAsk) append(b []byte, _ *coder) []byte { return f.Stream.Append(b) }

func (f *OpinionAsk) read(r *wire.Reader, _ *coder) { f.Stream.Read(r) }

// An Opinion answers an OpinionAsk. It is no evidence.
type Opinion struct {
	Stream chain.Stream
	// Founded is the end of its sender's audit, if that has founded the stream. Once decoded it is genuine.
	Founded *chain.Authenticator
	// AgreedAt is the position from which it is founded, if that was by agreement. It is not beyond Founded.
	AgreedAt uint64
	// Abstains says that its sender has not founded the stream, and is in no position to object.
	Abstains bool
}

func (*Opinion) kind() kind { return kindOpinion }

func (f *Opinion) append(b []byte, _ *coder) []byte {
	if b = wire.AppendBool(f.Stream.Append(b), f.Founded != nil); f.Founded == nil {
		return wire.AppendBool(b, f.Abstains)
	}
	return wire.AppendUint(f.Founded.Append(b), f.AgreedAt)
}

func (f *Opinion) read(r *wire.Reader, c *coder) {
	if f.Stream.Read(r); !r.Bool() {
		f.Abstains = r.Bool()
		return
	}
	f.Founded = new(chain.Authenticator)
	f.Founded.Read(r)
	f.AgreedAt = r.UintBelow(f.Founded.Position + 1)
	must(r, func() error {
		if f.Founded.Stream != f.Stream {
			return errors.New("an opinion names two streams")
		}
		return f.Founded.Check(c.checker)
	})
}
