package frame

import (
	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// A PointAsk asks a replica whether its committed log passes through a point. It names no key, so no access rule bears on it.
type PointAsk struct {
	ID    uint64 // the asker's name for it
	Shard charter.Shard
	Point replica.ShortPoint
	// Detour has the receiver of a client's ask also pass it on to its peers, which answer with a PointStatement.
	Detour bool
}

func (*PointAsk) kind() kind { return kindPointAsk }

func (f *PointAsk) append(b []byte, _ *coder) []byte {
	return wire.AppendBool(f.Point.Append(wire.AppendUint(wire.AppendUint(b, f.ID), f.Shard)), f.Detour)
}

func (f *PointAsk) read(r *wire.Reader, c *coder) {
	f.ID, f.Shard = r.Uint(), readShard(r, c)
	f.Point.Read(r)
	f.Detour = r.Bool()
}

// A Finding is what a replica says of a point.
type Finding byte

// The findings.
const (
	Forgotten Finding = iota // it has yet to fetch the print of that index
	Passes                   // its committed log passes through the point
	Misses                   // it has committed something else at that index
)

// A PointAnswer answers a PointAsk. It is one firm's word.
type PointAnswer struct {
	ID      uint64
	Finding Finding
}

func (*PointAnswer) kind() kind { return kindPointAnswer }

func (f *PointAnswer) append(b []byte, _ *coder) []byte {
	return append(wire.AppendUint(b, f.ID), byte(f.Finding))
}

func (f *PointAnswer) read(r *wire.Reader, _ *coder) {
	f.ID, f.Finding = r.Uint(), Finding(r.UintBelow(uint64(Misses)+1))
}

// A PointStatement is a PointAnswer that its holder has signed, so that another can pass it on.
type PointStatement struct {
	PointAnswer
	Holder    charter.ID
	Signature keys.Signature
}

// StateOfPoint signs a holder's finding.
func StateOfPoint(by chain.Signer, ask *PointAsk, finding Finding) *PointStatement {
	f := &PointStatement{PointAnswer: PointAnswer{ask.ID, finding}, Holder: by.Member}
	f.Signature = by.Sign(keys.ForPoint, f.digest(ask))
	return f
}

// Answers reports whether the holder has signed the statement for an ask. Decoding does not check that.
func (f *PointStatement) Answers(c *chain.Checker, ask *PointAsk) bool {
	return c.Signed(f.Holder, keys.ForPoint, f.digest(ask), f.Signature)
}

func (f *PointStatement) digest(ask *PointAsk) wire.Hash {
	return wire.Sum(ask.Point.Append(wire.AppendUint(f.PointAnswer.append(nil, nil), ask.Shard)))
}

func (*PointStatement) kind() kind { return kindPointStatement }

func (f *PointStatement) append(b []byte, c *coder) []byte {
	return append(wire.AppendUint(f.PointAnswer.append(b, c), f.Holder), f.Signature[:]...)
}

func (f *PointStatement) read(r *wire.Reader, c *coder) {
	f.PointAnswer.read(r, c)
	f.Holder = charter.ID(r.Uint32())
	r.Fill(f.Signature[:])
}

// MaxPrintRows bounds a frame of prints, to about half a mebibyte.
const MaxPrintRows = 256

// A PrintsAsk is a [StridesAsk] for rows of prints.
type PrintsAsk StridesAsk

func (*PrintsAsk) kind() kind { return kindPrintsAsk }

func (f *PrintsAsk) append(b []byte, c *coder) []byte { return (*StridesAsk)(f).append(b, c) }

func (f *PrintsAsk) read(r *wire.Reader, c *coder) { (*StridesAsk)(f).read(r, c) }

// Prints answers a PrintsAsk, the newest row first. It is unsigned, as each is believed only by its hash.
type Prints struct {
	Shard charter.Shard
	Rows  [][]byte
}

func (*Prints) kind() kind { return kindPrints }

func (f *Prints) size() int { return len(f.Rows) * (2 + replica.PrintRowSize) }

func (f *Prints) append(b []byte, _ *coder) []byte {
	return wire.AppendStrings(wire.AppendUint(b, f.Shard), f.Rows)
}

func (f *Prints) read(r *wire.Reader, c *coder) {
	f.Shard, f.Rows = readShard(r, c), r.Strings(MaxPrintRows, replica.PrintRowSize)
}
