package member

import (
	"slices"

	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/storage/fetch"
	"quayside.example/ledgerwatch/reference"
)

// This file is how a filler closes a gap in its ledger.

// strides let it pass many receipts in one round trip. A source keeps one for every few seconds of a shard's life, however little was written.
// At two round trips for each, a long absence would take minutes to make up on busy machines.
type strides struct {
	ahead []*epoch.Final // of the present era, the lowest first
	more  int            // how many a stretch may pass besides the one at which it ends
}

func indexOf(f *epoch.Final) uint64 { return f.Vouches[0].Point.Index }

// keep notes the receipts that a source has shown, as far as they are of an era.
func (s *strides) keep(shown []*epoch.Final, era int) {
	s.ahead = shown
	if i := slices.IndexFunc(shown, func(f *epoch.Final) bool { return f.Epoch.Era != era }); i >= 0 {
		s.ahead = shown[:i]
	}
}

// next returns the receipts in the next stretch of a gap, and the point at which that ends. It reports false if no receipt is known.
func (s *strides) next(after, to reference.Point) (finals []*epoch.Final, end reference.Point, ok bool) {
	for len(s.ahead) > 0 && indexOf(s.ahead[0]) <= after.Index {
		s.ahead = s.ahead[1:]
	}
	if len(s.ahead) == 0 {
		s.ahead = nil
		return nil, end, false
	}
	finals = s.ahead[:min(len(s.ahead), 1+s.more)]
	if i := slices.IndexFunc(finals, func(f *epoch.Final) bool { return indexOf(f) >= to.Index }); i >= 0 {
		return finals[:i], to, true
	}
	return finals, finals[len(finals)-1].Vouches[0].Point, true
}

// measure makes the next stretch about as heavy as one answer, going by one that has come with so many receipts.
func (s *strides) measure(entries []*reference.Entry, receipts int) {
	weight := 1
	for _, e := range entries {
		weight += fetch.Weight(e)
	}
	s.more = max(min(fetch.Portion*max(receipts, 1)/weight, fetch.MostReceipts), 1) - 1
}

// bridge fetches the entries at the start of a gap: all of them if they are few, and otherwise those up to one of the source's next receipts.
//
// Attack: that receipt is of an earlier era, and of a branch that a `recover` has given up.
// Defence: only a receipt of the present era shows that a point is on this ledger. Below those, only hashes do.
func (f *filler) bridge(from fetch.Source, after, to reference.Point) {
	f.waypoints = slices.DeleteFunc(f.waypoints, func(p reference.Point) bool { return p.Index <= after.Index || p.Index >= to.Index })
	finals, end, isKnown := f.strides.next(after, to)
	switch {
	case len(f.waypoints) > 0:
		f.descend(from, after, f.waypoints[len(f.waypoints)-1])
	case f.m.epoch.Number == 0: // a successor has no receipt of its own yet, and each source may have only a part
		f.descend(from, after, to)
	case to.Index-after.Index <= nearGap && f.isFirstTry():
		f.fetchStretch(from, after, to)
	case isKnown && f.isFirstTry():
		f.fetchStretch(from, after, end, finals...)
	default:
		f.bridgeToNext(from, after, to)
	}
}

// bridgeToNext asks for the source's next receipts, and fetches the entries up to the first.
func (f *filler) bridgeToNext(from fetch.Source, after, to reference.Point) {
	through := after.Index
	if f.isFirstTry() {
		through = to.Index
	}
	f.fetch.Next(from, f.m.srv.Checker, after.Index, through, func(shown []*epoch.Final) {
		f.strides.keep(shown, f.m.epoch.Era)
		var final *epoch.Final
		if len(shown) > 0 {
			final = shown[0]
		}
		switch final = f.orNearest(final, after); {
		case f.fetch.WasOverdue():
			f.ended(false)
		case final == nil || indexOf(final) >= to.Index:
			f.fetchStretch(from, after, to)
		case final.Epoch.Era != f.m.epoch.Era:
			f.descend(from, after, to)
		default:
			f.fetchStretch(from, after, final.Vouches[0].Point, final)
		}
	})
}

// orNearest notes a source's next receipt after a point, and returns the nearest that any source has shown.
// A former stand-in's ledger ends beyond its last receipt of that turn, at the one from which the next stand-in began.
func (f *filler) orNearest(shown *epoch.Final, after reference.Point) *epoch.Final {
	if f.nearest != nil && f.nearest.Vouches[0].Point.Index <= after.Index {
		f.nearest = nil
	}
	if shown == nil || f.nearest != nil && f.nearest.Vouches[0].Point.Index < shown.Vouches[0].Point.Index {
		return f.nearest
	}
	if shown.Epoch.Era == f.m.epoch.Era {
		f.nearest = shown
	}
	return shown
}

// bridgeInstead turns to the ledger of a source that lacks what it was asked for. It may have a part that no other has.
func (f *filler) bridgeInstead(from fetch.Source) {
	if after, to, hasGap := f.m.copy.Gap(); hasGap && !f.fetch.WasOverdue() {
		f.bridge(from, after, to)
	} else {
		f.ended(false)
	}
}

// descend goes one step back from a point of the ledger. It keeps the entries only if they reach the start of the gap,
// and otherwise the point before them, since a gap may be far more than memory holds.
func (f *filler) descend(from fetch.Source, after, to reference.Point) {
	take := func(entries []*reference.Entry, ok bool) {
		if ok && entries[0].Index > after.Index+1 {
			f.waypoints = append(f.waypoints, entries[0].Before())
			f.ended(true)
		} else {
			f.ended(ok && f.insert(entries))
		}
	}
	if own := f.setAside(after, to); own != nil {
		take(own, true)
	} else {
		f.fetch.Entries(from, fetch.Stretch{To: to, Floor: after.Index, OneAnswer: true}, take)
	}
}

// fetchStretch fetches the entries that begin the gap, and keeps some receipts for them.
func (f *filler) fetchStretch(from fetch.Source, after, to reference.Point, finals ...*epoch.Final) {
	take := func(entries []*reference.Entry, ok bool) {
		if !ok || !f.insert(entries) {
			f.strides = strides{}
			f.ended(false)
			return
		}
		for _, final := range finals {
			if f.m.copy.Has(final.Vouches[0].Point) {
				f.m.settle(final)
			}
		}
		f.strides.measure(entries, len(finals))
		f.ended(true)
	}
	if own := f.setAside(after, to); own != nil {
		take(own, true)
	} else {
		f.fetch.Entries(from, fetch.Stretch{To: to, Floor: after.Index}, take)
	}
}

// insert adds some entries of the ledger, if they begin the gap.
func (f *filler) insert(entries []*reference.Entry) (ok bool) {
	if after, _, hasGap := f.m.copy.Gap(); !hasGap || entries[0].Before() != after {
		return false
	}
	for _, e := range entries {
		f.m.copy.Insert(e)
	}
	f.isStuck = false
	return true
}

// takeBack begins the gap with the entries up to a final point, if this server has set them all aside.
func (f *filler) takeBack(after, to reference.Point) (ok bool) {
	entries := f.setAside(after, to)
	return entries != nil && f.insert(entries)
}

// setAside returns the entries between two points, if this server has set them all aside. It may be the last that has them.
func (f *filler) setAside(after, to reference.Point) (entries []*reference.Entry) {
	for to.Index > after.Index {
		e := f.m.copy.Find(to)
		if e == nil {
			return nil
		}
		entries, to = append(entries, e), e.Before()
	}
	slices.Reverse(entries)
	return entries
}
