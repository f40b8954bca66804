package charter

import (
	"cmp"
	"slices"

	"quayside.example/ledgerwatch/wire"
)

// A Place is a position in one of the streams that a server has logged for a shard. The zero Place precedes all others.
type Place struct{ Stream, Position uint64 } // the stream by its number

// After reports whether p is later in the server's log than q.
func (p Place) After(q Place) bool {
	return cmp.Or(cmp.Compare(p.Stream, q.Stream), cmp.Compare(p.Position, q.Position)) > 0
}

// Append appends the place's encoding: two numbers.
func (p Place) Append(b []byte) []byte {
	return wire.AppendUint(wire.AppendUint(b, p.Stream), p.Position)
}

// Read decodes a place.
func (p *Place) Read(r *wire.Reader) { p.Stream, p.Position = r.Uint(), r.Uint() }

// rosterBits is where the count of moves begins in a stream's number. Its waiver is in the upper half, as in a roster's.
const rosterBits = 21

// StreamsFrom returns the number above which a server opens its streams, if this roster has given it its seat.
// They stay below the next roster's, so a stream's number says in which stay it was opened.
func (r Roster) StreamsFrom() uint64 { return r.Waiver()<<32 + uint64(uint32(r.Number))<<rosterBits }

// A Lineage names a roster of a shard and all that are known to precede it. Before any waiver the number says that.
// But a waiver can be learnt without the moves that it has missed, so from then on Past is a digest of the rosters.
type Lineage struct{ Number, Past uint64 }

func (l *Lineage) waived() bool { return Roster{Number: l.Number}.Waiver() != 0 }

// Append appends the lineage's encoding: the number, and after a waiver the digest.
func (l *Lineage) Append(b []byte) []byte {
	if b = wire.AppendUint(b, l.Number); l.waived() {
		b = wire.AppendUint(b, l.Past)
	}
	return b
}

// Read decodes a lineage.
func (l *Lineage) Read(r *wire.Reader) {
	if *l = (Lineage{Number: r.Uint()}); l.waived() {
		l.Past = r.Uint()
	}
}

// Lineage returns that of a shard's roster, as this charter knows it.
func (c *Charter) Lineage(s Shard, number uint64) Lineage {
	l := Lineage{Number: number}
	if l.waived() {
		end, _ := find(c.history[s], number)
		l.Past = digestOf(nil, c.history[s][:end])
	}
	return l
}

// MayHaveLeft reports whether a server may have lost its seat before it logged a place, by the rosters up to a number.
// A move's [Move.Cut] says how far it had come with its seat. A waiver does not say.
func (c *Charter) MayHaveLeft(s Shard, server ID, logged Place, through uint64) bool {
	held := false
	for _, e := range c.history[s] {
		holds := slices.Contains(e.Seats[:], server)
		if e.Number > through {
			break
		} else if held && !holds && logged.Stream <= e.StreamsFrom() {
			return e.move == nil || logged.After(e.move.Cut)
		}
		held = holds
	}
	return false
}
