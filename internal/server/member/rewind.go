package member

import (
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/storage/fetch"
	"quayside.example/ledgerwatch/internal/storage/store"
	"quayside.example/ledgerwatch/reference"
)

// This file is for a shard that has lost every disk of its era, and has only a frozen copy from before the restore that began it.
// A second restore from there would bring back the writes that the first gave up. But while that copy's ledger reaches back
// to the first one's base, an empty server can take from it just what was kept.

// eraBase returns the base that the firms gave the present era, or the zero Point.
func (m *Member) eraBase() (base reference.Point) {
	if r := m.srv.Checker.Charter().Recovery(m.shard, m.epoch.Era); r != nil {
		base = reference.Point{Index: r.BaseIndex, Hash: r.BaseHash}
	}
	return base
}

// rewound returns the last receipt up to that base of a frozen copy that can supply all from there to the base, or the zero Final.
func (m *Member) rewound() (last store.Final) {
	base := m.eraBase()
	if m.state != Frozen || m.copy.Diverged() || base.Index == 0 || m.copy.HeldIndex() < base.Index || !m.copy.Has(base) {
		return last
	}
	from := max(heldFloor(m.copy), base.Index-min(base.Index, MaxTrail), 1)
	for f, ok := m.copy.FinalAfter(from - 1); ok && f.Index <= base.Index; f, ok = m.copy.FinalAfter(f.Index) {
		if m.copy.Nodes(f.Checkpoint) != nil {
			last = f
		}
	}
	return last
}

// heldFloor returns the index after which the ledger leads to the copy's records. A copy that has heard of a later era's receipts has a gap above those.
func heldFloor(c *store.Copy) uint64 {
	for after := range c.Stretches {
		return after.Index
	}
	return c.Floor().Index
}

// rewindsTo returns the index of the first receipt that could be that one, or 0.
func rewindsTo(c *store.Copy) uint64 {
	for f, ok := c.FinalAfter(max(heldFloor(c), 1) - 1); ok && f.Index <= c.HeldIndex(); f, ok = c.FinalAfter(f.Index) {
		if c.Nodes(f.Checkpoint) != nil {
			return f.Index
		}
	}
	return 0
}

// mayRewindTo reports whether an earlier era's receipt may be all that is left for an empty copy.
func (f *filler) mayRewindTo(final *epoch.Final) bool {
	m := f.m
	return final != nil && final.Epoch.Era < m.epoch.Era && final.Vouches[0].Point.Index <= m.eraBase().Index && m.copy.IsEmpty() && m.standing.lacksRecords()
}

// rewind takes such a receipt, if the source shows that it leads to the era's base. The records follow as in any fill.
func (f *filler) rewind(from fetch.Source, final *epoch.Final) {
	m, base, start := f.m, f.m.eraBase(), final.Vouches[0].Point
	f.fetch.Entries(from, fetch.Stretch{To: base, Floor: start.Index}, func(entries []*reference.Entry, ok bool) {
		leadsThere := ok && (base == start || len(entries) > 0 && entries[0].Before() == start) && m.copy.IsEmpty()
		if leadsThere {
			f.jump(final)
			m.splice(entries)
		}
		f.ended(leadsThere)
	})
}
