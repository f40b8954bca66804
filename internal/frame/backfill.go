package frame

import (
	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// A BackfillAsk asks for a part of the feed that a witness has skipped. It is answered in its
// turn, and on the lane that delays no message.
type BackfillAsk struct {
	FeedAsk
	// Start asks also for what precedes From in its segment, from which the witness makes a replay.
	Start bool
}

func (*BackfillAsk) kind() kind { return kindBackfillAsk }
func (f *BackfillAsk) append(b []byte, c *coder) []byte {
	return wire.AppendBool(f.FeedAsk.append(b, c), f.Start)
}
func (f *BackfillAsk) read(r *wire.Reader, c *coder) {
	f.FeedAsk.read(r, c)
	f.Start = r.Bool()
}

// A Backfill answers a BackfillAsk with the feed from a position to the end of that segment. Decoding
// checks the signature on that end.
type Backfill struct {
	From uint64
	Run  []byte
	Salt uint32
	End  chain.Authenticator
	// Start, if it was asked for, is the segment's checkpoint and then its inputs before From.
	// Before is the entry that precedes that checkpoint.
	Start  [][]byte
	Before chain.Head
}

// maxStart is far more inputs than a segment has.
const maxStart = 1 << 14

func (*Backfill) kind() kind { return kindBackfill }

func (f *Backfill) size() int {
	size := 1024 + len(f.Run)
	for _, entry := range f.Start {
		size += 4 + len(entry)
	}
	return size
}

func (f *Backfill) append(b []byte, _ *coder) []byte {
	b = f.End.Append(wire.AppendUint(wire.AppendBytes(wire.AppendUint(b, f.From), f.Run), f.Salt))
	return append(wire.AppendUint(wire.AppendStrings(b, f.Start), f.Before.Position), f.Before.Hash[:]...)
}

func (f *Backfill) read(r *wire.Reader, c *coder) {
	f.From, f.Run, f.Salt = chain.ReadPosition(r), r.Bytes(len(r.Rest())), r.Uint32()
	f.End.Read(r)
	f.Start, f.Before = r.Strings(maxStart, replica.MaxEntry), chain.Head{Position: r.UintBelow(chain.MaxPosition), Hash: r.Hash()}
	must(r, func() error { return f.End.Check(c.checker) })
}
