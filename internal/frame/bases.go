package frame

import (
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/wire"
)

// A BaseAsk asks a server how much of a shard's ledger outlasted one of its epochs.
type BaseAsk struct {
	Shard charter.Shard
	Era   int
	After uint64 // the epoch's number
}

func (*BaseAsk) kind() kind { return kindBaseAsk }

func (f *BaseAsk) append(b []byte, _ *coder) []byte {
	return wire.AppendUint(wire.AppendCount(wire.AppendUint(b, f.Shard), f.Era), f.After)
}

func (f *BaseAsk) read(r *wire.Reader, c *coder) {
	f.Shard, f.Era, f.After = c.readShard(r), readVersion(r), r.Uint()
}

// A Base answers a [BaseAsk] with the first later epoch of that era which the server remembers.
type Base struct {
	BaseAsk
	Epoch uint64 // 0 if it remembers none
	Index uint64 // of that epoch's base
}

func (*Base) kind() kind { return kindBase }

func (f *Base) append(b []byte, c *coder) []byte {
	return wire.AppendUint(wire.AppendUint(f.BaseAsk.append(b, c), f.Epoch), f.Index)
}

func (f *Base) read(r *wire.Reader, c *coder) {
	f.BaseAsk.read(r, c)
	f.Epoch, f.Index = r.Uint(), r.Uint()
}
