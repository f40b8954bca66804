package member

import (
	"slices"

	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/closing"
	"quayside.example/ledgerwatch/internal/recovery/ranking"
	"quayside.example/ledgerwatch/internal/storage/store"
	"quayside.example/ledgerwatch/reference"
)

// This file finds out whether a `recover` has kept all that is final in a copy, when the ledger that would show it is truncated.
// Within one era all receipts are of one ledger. So a ledger that passes through one of them holds every earlier one.

// eraOf returns that of a receipt which was checked when it was settled.
func eraOf(f store.Final) int { return ranking.EpochOf(f.Proof).Era }

// lackedBy returns a base that leaves out writes of the copy which may have been acknowledged. That is a later epoch's, or that of a `recover` since.
//
// Between two epochs of an era only a receipt counts, as the closers have all that was acknowledged. A `recover` with a base gives no such word,
// so there the copy's own base and tail count too. Records with a receipt beyond it are left to be proven, or not, by the ledger.
func (m *Member) lackedBy(later *epoch.Epoch) (base reference.Point, isLacked bool) {
	union := m.srv.Checker.Charter()
	for era, next := later.Era, later.Number; era > m.epoch.Era; era-- {
		r := union.Recovery(m.shard, era)
		if r == nil || r.Epoch >= next || r.Epoch < m.epoch.Number { // its epoch is known to have ended otherwise
			continue
		}
		if base = (reference.Point{Index: r.BaseIndex, Hash: r.BaseHash}); era == later.Era { // any other may have come too late
			next = r.Epoch
		}
		if isLacked = m.copy.Ran().Index == 0; !hasReceiptBeyond(m.copy, base) {
			isLacked = m.hasVouchedBeyond(base)
		}
		if isLacked && r.Survivor == 0 {
			return base, true
		}
	}
	return later.Base, hasReceiptBeyond(m.copy, later.Base)
}

func (m *Member) hasVouchedBeyond(base reference.Point) bool {
	t := m.ownTail()
	return lastWrite(m.copy, base.Index, m.epoch.Base) != 0 || t != nil && lastWrite(m.copy, base.Index, t.Point()) != 0
}

// begins reports whether the firms have chosen this copy's records for the era of a later epoch. They may have chosen another disk of this server's.
func (m *Member) begins(later *epoch.Epoch) bool {
	first := later.Seats[0]
	isOwn := first == m.srv.Self || first.Server == m.srv.Self.Server && m.srv.IsHeirOf(first.Incarnation)
	return later.Era > m.epoch.Era && isOwn && m.copy.MayBeginAt(later.Base)
}

// isNamedFirst reports whether a `recover` in force begins with this copy's records. Even a frozen copy then takes part, as it may have the last.
func (m *Member) isNamedFirst() bool {
	r := m.standing.restoration()
	return r != nil && r.Seats[0] == m.srv.Self.Server && m.copy.MayBeginAt(reference.Point{Index: r.BaseIndex, Hash: r.BaseHash})
}

// noteKept remembers the receipt of an earlier era from which this server's own ledger leads to the base.
func (m *Member) noteKept() {
	f := m.copy.Final()
	if m.epoch.Era == 0 || f.Index <= m.kept.Index || f.Index > m.epoch.Base.Index || f.Index < m.copy.Floor().Index || !m.hasBase() {
		return
	}
	if era := eraOf(f); era < m.epoch.Era {
		m.kept = closing.Kept{Era: era, Index: f.Index}
		m.save()
	}
}

// noteBaseKept does the same for a base of that era, which holds every earlier receipt too. Only beyond all that is final has a ledger no gap.
func (m *Member) noteBaseKept() {
	last := m.beforeEra
	if last == nil || last.Base.Index <= m.kept.Index || last.Base.Index < m.copy.Fixed().Index {
		return
	}
	if last.Base.Index <= m.epoch.Base.Index && m.copy.Has(last.Base) && m.copy.Has(m.epoch.Base) {
		m.kept = closing.Kept{Era: last.Era, Index: last.Base.Index}
		m.save()
	}
}

// learnKept takes as much as two members say was kept. Two members stay for each next epoch, so the knowledge is handed on.
//
// Attack: a rogue says that more was kept, to have the last trace of a lost write replaced. Defence: the lower of two words counts.
func (m *Member) learnKept() {
	var words []closing.Kept
	for _, p := range m.standing.places {
		if p.report.Report == nil || p.report.Kept.Index <= m.kept.Index || !m.epoch.Seats.Has(p.id) {
			continue
		}
		for _, other := range words {
			if other.Era == p.report.Kept.Era {
				m.kept = closing.Kept{Era: other.Era, Index: min(other.Index, p.report.Kept.Index)}
				m.save()
				return
			}
		}
		words = append(words, p.report.Kept)
	}
}

// wasKept reports whether each receipt that the copy has from before this era is known to have been kept.
func (m *Member) wasKept() bool { return slices.ContainsFunc(m.allKept(), m.isWithin) }

func (m *Member) isWithin(kept closing.Kept) bool {
	if kept.Index < m.copy.Ran().Index {
		return false
	}
	from := m.copy.Ran().Index
	if held := m.copy.HeldIndex(); held > 0 { // the records may have run beyond their last receipt
		from = min(from, held)
	}
	for f, ok := m.copy.FinalAfter(max(from, 1) - 1); ok && eraOf(f) < m.epoch.Era; f, ok = m.copy.FinalAfter(f.Index) {
		isOfThatLedger := eraOf(f) == kept.Era || eraOf(f) < kept.Era && m.provenEra == kept.Era
		if !isOfThatLedger || f.Index > kept.Index {
			return false
		}
	}
	return m.provenEra >= kept.Era
}

// leadsIntoEra reports whether the copy's own ledger leads from its records to a receipt of this era, and it has no earlier era's beyond that.
func (m *Member) leadsIntoEra() bool {
	for f, ok := m.copy.Held(), true; ok; f, ok = m.copy.FinalAfter(f.Index) {
		if eraOf(f) != m.epoch.Era {
			return false
		}
	}
	return true
}

// hasEarlierReceipt reports whether the copy has one of an earlier era. Even with no records, its ledger may then be the last trace of a write.
func (m *Member) hasEarlierReceipt() bool {
	f, ok := m.copy.FinalAfter(0)
	return ok && eraOf(f) < m.epoch.Era
}

// isFormerStandIn reports whether the copy has receipts and no records, and is only waiting to be deleted. A survivor may have lacked their writes.
func (m *Member) isFormerStandIn() bool {
	return m.state == Outside && !m.filler.wantsRecords() && m.copy.Ran().Index == 0 && m.hasEarlierReceipt()
}

// cannotProve reports whether it has tried in vain to show that its records were kept.
func (m *Member) cannotProve() bool {
	return m.filler.isUnproven() && m.filler.isStuck
}

// standsAside reports whether it behaves as a frozen copy does, so that two full members give its seat to a server that can fill.
func (m *Member) standsAside() bool { return m.cannotProve() && m.fullPeers() >= 2 }

// fullPeers counts the other members that say that they have the records.
func (m *Member) fullPeers() (full int) {
	for _, p := range m.standing.places {
		if m.epoch.Seats.Has(p.id) && p.is(closing.Full) && p.isFresh(m.srv.Now()) {
			full++
		}
	}
	return full
}
