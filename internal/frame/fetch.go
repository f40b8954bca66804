package frame

import (
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// MaxEntries bounds the entries of a [Supply].
const MaxEntries = 1 << 12

// A Need says what a [Want] asks for.
type Need byte

// The needs, each with the fields that it uses.
const (
	NeedNewest      Need = iota // the supplier's newest receipt; any After asks a leader for a new entry too, which protocol 8 ignores
	NeedNext                    // the first receipt that it keeps above After, and perhaps the next ones as far as the index of To
	NeedEntries                 // the entries that lead to To, back to just above After
	NeedRecords                 // what the store's want in Bytes asks for
	NeedExcuse                  // its own vouch and its leader's for To
	NeedVouch                   // the leader's vouch for To
	NeedTail                    // its [ranking.Tail] of the epoch of its newest receipt
	NeedTestimonies             // the signed reports that it has on what earlier eras have kept
	needsEnd
)

// A Want asks a server for a part of its copy of a shard. Only members and home servers are supplied.
type Want struct {
	Shard  charter.Shard
	ID     uint64
	Urgent bool // the shard waits for it, so it does not travel behind bulk data
	Need   Need
	After  uint64
	To     reference.Point
	Bytes  []byte
}

// AsksForStamp reports whether the answer is to have a [Supply.Stamp]. Bytes that the need has no use for say so.
func (f *Want) AsksForStamp() bool { return f.Need != NeedRecords && len(f.Bytes) > 0 }

// AsksForEntry reports whether a leader is to make one, even if its shard sleeps.
func (f *Want) AsksForEntry() bool { return f.Need == NeedNewest && f.After != 0 }

func (*Want) kind() kind     { return kindWant }
func (f *Want) size() int    { return len(f.Bytes) }
func (f *Want) isBulk() bool { return !f.Urgent }

func (f *Want) append(b []byte, _ *coder) []byte {
	b = wire.AppendBool(wire.AppendUint(wire.AppendUint(b, f.Shard), f.ID), f.Urgent)
	return wire.AppendBytes(f.To.Append(wire.AppendUint(append(b, byte(f.Need)), f.After)), f.Bytes)
}

func (f *Want) read(r *wire.Reader, c *coder) {
	f.Shard, f.ID, f.Urgent = c.readShard(r), r.Uint(), r.Bool()
	f.Need, f.After = Need(r.UintBelow(uint64(needsEnd))), r.Uint()
	f.To.Read(r)
	f.Bytes = r.Bytes(reference.MaxValue)
}

// A Supply answers the [Want] with its ID. If it is empty, the server has nothing to give.
// Decoding checks the values of entries. The rest is for the asker to check, which knows what it has asked for.
type Supply struct {
	Shard   charter.Shard
	ID      uint64
	Urgent  bool
	Entries []*reference.Entry // newest first
	Bytes   []byte             // each [epoch.Final] in a row, an [epoch.SignedVouch], or the store's reply
	Excuse  *epoch.Excuse
	Stamp   uint64 // see [SeatStatus]. A refusal has none, and 0 is not sent
}

func (*Supply) kind() kind     { return kindSupply }
func (f *Supply) isBulk() bool { return !f.Urgent }

func (f *Supply) size() int {
	n := len(f.Bytes)
	for _, e := range f.Entries {
		n += e.Size()
	}
	return n
}

func (f *Supply) append(b []byte, c *coder) []byte {
	b = wire.AppendBool(wire.AppendUint(wire.AppendUint(b, f.Shard), f.ID), f.Urgent)
	b = epoch.AppendExcuse(wire.AppendBytes(appendEntries(b, c, f.Entries), f.Bytes), f.Excuse)
	return wire.AppendUint(b, f.Stamp)
}

func (f *Supply) read(r *wire.Reader, c *coder) {
	f.Shard, f.ID, f.Urgent = c.readShard(r), r.Uint(), r.Bool()
	f.Entries = c.readEntries(r, MaxEntries)
	f.Bytes, f.Excuse = r.Bytes(transport.MaxFrame), epoch.ReadExcuse(r)
	f.Stamp = r.Uint()
	c.supplied = append(c.supplied, f.Entries...)
}
