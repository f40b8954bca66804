package frame

import (
	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/wire"
)

// MaxAwaited bounds the witnesses that one Trail names.
const MaxAwaited = 16

// A TrailAsk asks a server's other witness for the last part of that server's log which it has yet to compare with a former witness.
type TrailAsk struct {
	Stream chain.Stream
	// Before is the position of the stream that the part must begin before. With 0 any part of any stream will do.
	Before uint64
}

func (*TrailAsk) kind() kind { return kindTrailAsk }

func (f *TrailAsk) append(b []byte, _ *coder) []byte {
	return wire.AppendUint(f.Stream.Append(b), f.Before)
}

func (f *TrailAsk) read(r *wire.Reader, _ *coder) {
	f.Stream.Read(r)
	f.Before = r.UintBelow(chain.MaxPosition)
}

// A Trail answers a TrailAsk. Once decoded its part is genuine.
type Trail struct {
	Ask TrailAsk
	// Awaited are those who have yet to compare the part. If there are none, there is no such part.
	Awaited []charter.ID
	Part    evidence.Trail
}

func (*Trail) kind() kind { return kindTrail }

func (f *Trail) size() int { return len(f.Part.Digests) * len(wire.Hash{}) }

func (f *Trail) append(b []byte, c *coder) []byte {
	b = wire.AppendList(f.Ask.append(b, c), f.Awaited, func(id *charter.ID, b []byte) []byte { return wire.AppendUint(b, *id) })
	if len(f.Awaited) == 0 {
		return b
	}
	return f.Part.Append(b)
}

func (f *Trail) read(r *wire.Reader, c *coder) {
	f.Ask.read(r, c)
	f.Awaited = wire.ReadList(r, MaxAwaited, func(id *charter.ID, r *wire.Reader) { *id = readServer(r, c) })
	if len(f.Awaited) > 0 {
		f.Part.Read(r)
		must(r, func() error { return f.Part.Check(c.checker) })
	}
}
