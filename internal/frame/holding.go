package frame

import (
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// A HoldingAsk comes from a server that would give up its copy of a shard. It asks a holder what that has.
type HoldingAsk struct {
	Shard  charter.Shard
	Roster uint64
	Nonce  uint64
	Newest replica.Link // the last version that the asker has committed
	// LastWrite is the last in the asker's log that a client may have been told of, or zero.
	LastWrite replica.ShortPoint
	// Confirmable is the last version that the asker may have helped to confirm before a waiver, or zero.
	Confirmable replica.Link
}

func (*HoldingAsk) kind() kind { return kindHoldingAsk }

func (f *HoldingAsk) append(b []byte, _ *coder) []byte {
	b = wire.AppendUint(wire.AppendUint(wire.AppendUint(b, f.Shard), f.Roster), f.Nonce)
	return f.Confirmable.Append(f.LastWrite.Append(f.Newest.Append(b)))
}

func (f *HoldingAsk) read(r *wire.Reader, c *coder) {
	f.Shard, f.Roster, f.Nonce = readShard(r, c), r.Uint(), r.Uint()
	f.Newest.Read(r)
	f.LastWrite.Read(r)
	f.Confirmable.Read(r)
}

// A CopyState is what a holder says of its own copy of a shard.
type CopyState byte

// The states of a copy.
const (
	CopyInDoubt  CopyState = iota // it is lost or old, or its holder may be about to give it up
	CopyUnfilled                  // its holder has lost nothing, and has yet to be sent the records
	CopySound                     // it has the records
)

// Holding answers a HoldingAsk. It is unsigned, as only its receiver acts on it.
type Holding struct {
	Shard          charter.Shard
	Nonce          uint64
	Copy           CopyState
	HasNewest      bool // the version that the ask names
	HasLastWrite   bool // it has committed the ask's
	HasConfirmable bool // the ask's
	Awaited        bool // a waiver has left the asker out, and the holder still needs its word on its writes
	// Lacks is the newest version that the holder is missing, or zero. It is missing none at or below LacksAbove.
	Lacks      replica.Link
	LacksAbove uint64
	// Wants asks for the versions from Lacks back, as the holder's peers cannot supply them.
	Wants bool
	// Tentative says that the shard has yet to go on under its last waiver. The holder may then take a longer log, and lack more.
	Tentative bool
}

func (*Holding) kind() kind { return kindHolding }

func (f *Holding) append(b []byte, _ *coder) []byte {
	b = wire.AppendBool(append(wire.AppendUint(wire.AppendUint(b, f.Shard), f.Nonce), byte(f.Copy)), f.HasNewest)
	b = wire.AppendBool(wire.AppendBool(wire.AppendBool(b, f.HasLastWrite), f.HasConfirmable), f.Awaited)
	return wire.AppendBool(wire.AppendBool(wire.AppendUint(f.Lacks.Append(b), f.LacksAbove), f.Wants), f.Tentative)
}

func (f *Holding) read(r *wire.Reader, c *coder) {
	f.Shard, f.Nonce, f.Copy, f.HasNewest = readShard(r, c), r.Uint(), CopyState(r.UintBelow(uint64(CopySound)+1)), r.Bool()
	f.HasLastWrite, f.HasConfirmable, f.Awaited = r.Bool(), r.Bool(), r.Bool()
	f.Lacks.Read(r)
	f.LacksAbove, f.Wants, f.Tentative = r.Uint(), r.Bool(), r.Bool()
}
