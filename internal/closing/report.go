package closing

import (
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// Bounds on a report.
const (
	MaxWishes = 4
	maxNamed  = 16 // servers in each list
)

// A Report is a server's whole standing in one epoch, as a member or as one that might become one. Each replaces the one before.
// Reports decide who is replaced, which is never a matter of safety. They are signed so that a third server can pass them on.
type Report struct {
	Shard charter.Shard
	Epoch uint64
	Flags Flags
	// End is where a member's ledger ends. It is given only once some member has stopped.
	End       reference.Point
	Watermark reference.Time // likewise: the least that the next epoch's may be
	Complains []charter.ID
	Asks      []charter.ID // for their consent
	Marks     []Mark
	Wishes    []epoch.Seats // newest first
	Kept      Kept
}

// Kept says that the present era's ledger holds that of an earlier era through an index. The zero Kept says nothing.
type Kept struct {
	Era   int
	Index uint64
}

// Flags are the facts that a [Report] states.
type Flags uint32

// The flags.
const (
	Full         Flags = 1 << iota // it has the records: as a member through the base, and otherwise nearly to the newest receipt
	Whole                          // it is a full member, and has the old versions too
	Stopped                        // it will never again vouch in this epoch
	Alone                          // it has stopped with no peer's wish to show
	Lost                           // it knows that its disk is empty or old for this epoch, and so cannot close it
	HasEnd                         // it gives its End
	hasWatermark                   // only in the encoding
	flagsEnd
)

// A Mark says that the pair of the reporting server and another has lately failed, and in which epoch.
type Mark struct {
	Server charter.ID
	Epoch  uint64
}

// Is reports whether a flag is set.
func (p *Report) Is(f Flags) bool { return p.Flags&f != 0 }

// Within implements [epoch.Statement].
func (p *Report) Within() (charter.Shard, uint64) { return p.Shard, p.Epoch }

// Append implements [epoch.Statement].
func (p *Report) Append(b []byte) []byte {
	id := func(id *charter.ID, b []byte) []byte { return wire.AppendUint(b, *id) }
	b = wire.AppendUint(wire.AppendUint(append(b, epoch.ReportTag), p.Shard), p.Epoch)
	if p.Watermark == 0 {
		b = p.End.Append(wire.AppendUint(b, p.Flags))
	} else {
		b = wire.AppendUint(p.End.Append(wire.AppendUint(b, p.Flags|hasWatermark)), p.Watermark)
	}
	b = wire.AppendList(wire.AppendList(b, p.Complains, id), p.Asks, id)
	b = wire.AppendList(b, p.Marks, func(m *Mark, b []byte) []byte { return wire.AppendUint(id(&m.Server, b), m.Epoch) })
	b = wire.AppendList(b, p.Wishes, (*epoch.Seats).Append)
	return wire.AppendUint(wire.AppendCount(b, p.Kept.Era), p.Kept.Index)
}

// Read implements [epoch.Statement].
func (p *Report) Read(r *wire.Reader) {
	id := func(id *charter.ID, r *wire.Reader) { *id = charter.ID(r.Uint32()) }
	epoch.ReadTag(r, epoch.ReportTag)
	p.Shard, p.Epoch, p.Flags = epoch.ReadShard(r), r.Uint(), Flags(r.UintBelow(uint64(flagsEnd)))
	if p.End.Read(r); p.Is(hasWatermark) {
		if p.Flags, p.Watermark = p.Flags&^hasWatermark, reference.Time(r.UintBelow(reference.EndOfTime)); p.Watermark == 0 {
			r.Fail("a watermark of zero")
		}
	}
	p.Complains, p.Asks = wire.ReadList(r, maxNamed, id), wire.ReadList(r, maxNamed, id)
	p.Marks = wire.ReadList(r, maxNamed, func(m *Mark, r *wire.Reader) {
		id(&m.Server, r)
		m.Epoch = r.Uint()
	})
	p.Wishes = wire.ReadList(r, MaxWishes, (*epoch.Seats).Read)
	p.Kept = Kept{Era: int(r.UintBelow(1 << 31)), Index: r.Uint()}
}
