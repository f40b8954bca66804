package charter

import (
	"encoding/binary"
	"slices"

	"quayside.example/ledgerwatch/wire"
)

// A Former is a server that an amendment has put out of office in a shard, and that may know what the present holders and arbiter do not.
// It is an arbiter, which may have approved a move, or a holder from before a waiver, which may have signed one.
// Or it held a seat after a move that a waiver has missed, and may have confirmed writes. Or it lost one by a move before a waiver, and may have kept those.
type Former struct {
	ID        ID
	Until     int    // the version of that amendment
	Roster    Roster // the last that is known from before it. For a successor, the last of those that seats it
	Successor bool   // it has held a seat after a missed move, and that waiver or a later one gives it none
	Leaver    bool   // a move has ended that roster and taken its seat, and it has had none from then up to that waiver, which gives it none
	Holder    bool   // it is one of that roster's three, of whom any two would know of a move
	// Waived says that a waiver has ended that roster, and Reseated that it or a later one has left out one of its holders.
	Waived, Reseated bool
}

// Formers returns those of the amendments after a version, the oldest first. There are none from before a restore, which may lose any write.
func (c *Charter) Formers(s Shard, after int) (formers []Former) {
	for v := max(after, c.restoredAt) + 1; v <= c.Version(); v++ {
		last, waivers := c.around(s, v)
		arbiters := c.ArbitersAt(v-1, s, last)
		f := Former{ID: arbiters[len(arbiters)-1], Until: v, Roster: last, Waived: len(waivers) > 0}
		f.Reseated = slices.ContainsFunc(waivers, func(w Roster) bool { return len(without(last.Seats, w.Seats)) > 0 })
		waivedNow := f.Waived && waivers[0].Waiver() == uint64(v)
		if waivedNow || c.At(v).Member(f.ID).Standing != Active {
			formers = append(formers, f)
		}
		if !waivedNow {
			continue
		}
		missed := c.At(v).replaced[s] < last.Number
		for _, f.ID = range last.Seats {
			if f.Holder = !missed || slices.Contains(waivers[0].Seats[:], f.ID); f.Holder {
				formers = append(formers, f)
			}
		}
		formers = append(formers, c.missedSuccessors(s, last, waivers)...)
		formers = append(formers, c.leavers(s, last, waivers[0])...)
	}
	slices.SortStableFunc(formers, func(a, b Former) int { return a.Until - b.Until })
	return formers
}

// Prospects returns the servers that the amendments after a version have taken out of service, and that a later move could make
// formers: each roster has arbiters of its own, back to the founding. Those that are formers already are left out.
func (c *Charter) Prospects(s Shard, after int) (prospects []Former) {
	for v := max(after, c.restoredAt) + 1; v <= c.Version(); v++ {
		for _, id := range c.At(v - 1).Active() {
			isFormer := func(f Former) bool { return f.ID == id && !f.Leaver }
			if c.At(v).Member(id).Standing != Active && c.MayRelease(s, id) && !slices.ContainsFunc(c.Formers(s, after), isFormer) {
				prospects = append(prospects, Former{ID: id, Until: v, Roster: c.Roster(s)})
			}
		}
	}
	return prospects
}

// missedSuccessors returns the holders of each roster that the first of some waivers has missed, if one of those leaves them out.
// The last roster's are not enough: its newcomer may never have been refilled, and then the leaver keeps what was confirmed.
func (c *Charter) missedSuccessors(s Shard, last Roster, waivers []Roster) (successors []Former) {
	replaced := c.At(int(waivers[0].Waiver())).replaced[s]
	for roster, known := last, true; known && roster.Number > replaced; roster, known = c.Numbered(s, roster.Number-1) {
		for _, id := range roster.Seats {
			leftOutBy := slices.IndexFunc(waivers, func(w Roster) bool { return !slices.Contains(w.Seats[:], id) })
			if leftOutBy >= 0 && !slices.ContainsFunc(successors, func(f Former) bool { return f.ID == id }) {
				successors = append(successors, Former{ID: id, Until: int(waivers[leftOutBy].Waiver()), Roster: roster, Successor: true, Waived: true, Reseated: true})
			}
		}
	}
	return successors
}

// leavers returns those whom the moves before a waiver have unseated, back to the waiver before, unless they are successors or that waiver seats them.
// If a newcomer was never filled, the leaver has the third copy of what was confirmed before the move.
func (c *Charter) leavers(s Shard, last, waiver Roster) (leavers []Former) {
	replaced := c.At(int(waiver.Waiver())).replaced[s]
	seen := waiver.Seats[:]
	for roster, known := last, true; known && roster.Waiver() == last.Waiver(); roster, known = c.Numbered(s, roster.Number-1) {
		for _, id := range roster.Seats {
			if roster != last && roster.Number <= replaced && !slices.Contains(seen, id) {
				leavers = append(leavers, Former{ID: id, Until: int(waiver.Waiver()), Roster: roster, Leaver: true, Waived: true, Reseated: true})
			}
			seen = append(seen, id)
		}
	}
	return leavers
}

// LeftOut reports whether a former is a leaver, or a holder that its waiver or a later one has given no seat. If that waiver has missed a move it is a successor instead.
func (c *Charter) LeftOut(s Shard, f Former) bool {
	if f.Leaver {
		return true
	}
	if !f.Holder || !f.Reseated || c.At(f.Until).replaced[s] < f.Roster.Number {
		return false
	}
	_, waivers := c.around(s, f.Until)
	return slices.ContainsFunc(waivers, func(w Roster) bool { return !slices.Contains(w.Seats[:], f.ID) })
}

// HeldThroughout reports whether a server has had a seat in each of a shard's rosters from one number to another.
func (c *Charter) HeldThroughout(s Shard, id ID, from, to uint64) bool {
	lacksSeat := func(r Roster) bool { return from <= r.Number && r.Number <= to && !slices.Contains(r.Seats[:], id) }
	return from <= to && !lacksSeat(c.Roster(s)) && !slices.ContainsFunc(c.history[s], func(e era) bool { return lacksSeat(e.Roster) })
}

// around returns the rosters of a shard's waivers from a version on, and the last roster before them.
func (c *Charter) around(s Shard, version int) (last Roster, waivers []Roster) {
	eras := c.history[s]
	i, _ := find(eras, uint64(version)<<32)
	if i == len(eras) {
		return c.Roster(s), nil
	}
	for _, e := range eras[i:] {
		if e.move == nil {
			waivers = append(waivers, e.Roster)
		}
	}
	return eras[i-1].Roster, waivers
}

func without(seats, those [Seats]ID) []ID {
	return slices.DeleteFunc(seats[:], func(id ID) bool { return slices.Contains(those[:], id) })
}

// PastOf is equal, but for chance, only for charters that know the same amendments, and the same rosters of a shard.
func (c *Charter) PastOf(s Shard) uint64 { return digestOf(slices.Clone(c.hash[:]), c.history[s]) }

func digestOf(past []byte, eras []era) uint64 {
	for _, e := range eras {
		past = e.Append(past)
	}
	sum := wire.Sum(past)
	return binary.BigEndian.Uint64(sum[:])
}
