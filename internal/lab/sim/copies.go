package sim

import (
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/recovery/ranking"
	"quayside.example/ledgerwatch/internal/storage/disk"
	"quayside.example/ledgerwatch/internal/storage/store"
	"quayside.example/ledgerwatch/reference"
)

// synced returns a shard's copy as a power cut would leave it now.
func (l *ledger) synced(d *disk.Memory) *store.Copy {
	s, err := store.Open(d.Crash(), l.w.checker, 0)
	if err != nil {
		panic(err)
	}
	return s.Copy(l.shard)
}

// holds reports whether a disk has synced a final entry, or records that come after it.
func (l *ledger) holds(d *disk.Memory, p reference.Point) bool {
	c := l.synced(d)
	return c.Ran().Index >= p.Index && l.leadsTo(p, c.Ran()) || c.Find(p) != nil
}

// isFull reports whether a disk has synced the records, and all of the ledger from there to the present base.
func (l *ledger) isFull(d *disk.Memory) bool {
	c := l.synced(d)
	_, _, hasGap := c.Gap()
	return !hasGap && l.leadsTo(l.present.Base, c.Head())
}

// checkAcknowledged demands that a write is on three firms' disks at the moment when a client accepts it.
func (l *ledger) checkAcknowledged(v *epoch.Vouches) {
	for i := range v {
		if p := l.w.processes[v[i].By.Seal.Process]; !p.isRogue() && !l.holds(p.ownDisk, v[i].Point) {
			l.checkCopies(v[i].Point) // the shard may have moved while the receipt was on its way
		}
	}
}

// checkCopies demands that three firms hold a final entry. A rogue counts as one, and so does a disk that is lost and not yet made good.
func (l *ledger) checkCopies(p reference.Point) {
	firms := map[charter.Firm]bool{}
	for _, m := range l.w.servers {
		if m.ID == l.w.storm.rogue || l.w.isHurt(m) || l.holds(m.disk, p) {
			firms[m.Firm] = true
		}
	}
	if len(firms) < charter.Seats {
		l.w.breach(durable, "shard %d: entry %d is synced at only %d firms", l.shard, p.Index, len(firms))
	}
}

// auditCopies checks that some acknowledged write, and the newest, are still where they must be.
func (w *world) auditCopies() (isLast bool) {
	if writes := w.load.acknowledged; len(writes) > 0 {
		for _, c := range []*call{pick(w, writes...), writes[len(writes)-1]} {
			if !c.ledger.hasUndone(c.claim) {
				c.ledger.checkCopies(c.point)
			}
		}
	}
	return false
}

// needsOperator reports whether a disk has the receipt of an entry that the ledger no longer has, or one from before the last two recovers.
// Two members' word that those were kept may have been lost with their disks.
func (l *ledger) needsOperator(d *disk.Memory) bool {
	previous := 0
	for _, e := range l.epochs {
		if e.Era < l.present.Era {
			previous = max(previous, e.Era)
		}
	}
	c := l.synced(d)
	for f, ok := c.FinalAfter(0); ok; f, ok = c.FinalAfter(f.Index) {
		if receipt, err := ranking.OpenFinal(l.w.checker, f.Proof); err == nil && (receipt.Epoch.Era < previous || !l.leadsTo(f.Point, l.end())) {
			return true
		}
	}
	return !l.leadsTo(c.Fixed(), l.end()) || l.hasGivenUpTail(c)
}

// hasGivenUpTail reports whether a copy has a write beyond the base of a `recover`, which the ledger lacks,
// and has vouched for that or has it under an epoch's base. It cannot know whether that was acknowledged.
func (l *ledger) hasGivenUpTail(c *store.Copy) bool {
	var base uint64
	for _, e := range l.epochs {
		if c.Has(e.Base) {
			base = max(base, e.Base.Index)
		}
	}
	for index := c.Fixed().Index + 1; index <= c.Head().Index; index++ {
		e := c.Entry(index)
		isVouchedWrite := (c.Note(index).Said != 0 || index <= base) && slices.ContainsFunc(e.Requests, func(q reference.Request) bool { return !q.IsRead() })
		for _, later := range l.epochs {
			r := l.w.charter.Recovery(l.shard, later.Era)
			if isVouchedWrite && r != nil && r.Survivor == 0 && r.BaseIndex < index && !l.leadsTo(e.Point(), l.end()) {
				return true
			}
		}
	}
	return false
}
