package member

import (
	"errors"
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/recovery/ranking"
	"quayside.example/ledgerwatch/internal/storage/store"
	"quayside.example/ledgerwatch/reference"
)

// A Fate is what a successor's base means for a copy's writes.
type Fate uint8

// The fates, from the best to the worst.
const (
	// AllKept says that it has none beyond the base.
	AllKept Fate = iota
	// Trimmed says that some are set aside, and that nothing suggests that they were acknowledged.
	Trimmed
	// Overruled says that some are set aside which may have been. The copy goes on, as it may be the only one with the records at the base.
	Overruled
	// LeftBehind says that the copy keeps such writes, and is frozen.
	LeftBehind
)

// Adopt moves a copy from a union into epoch 0 of its successor, and returns the row to save in place of the given one.
// It is given what the disk shows of the copy.
func Adopt(successor *charter.Charter, s charter.Shard, c *store.Copy, saved []byte, shown Vouched) ([]byte, Fate, error) {
	was, err := decodeRow(s, saved)
	if err != nil {
		return nil, 0, err
	}
	w := row{epoch: &epoch.Certified{Epoch: epoch.First(successor, s)}, provenEra: was.provenEra}
	if w.satIn = was.satIn; w.satIn == nil && was.epoch.Number > 0 && successor.Predecessor().Rules() >= charter.FourthRules {
		w.satIn = was.epoch // a row leaves out a seat in its own epoch
	}
	base := w.epoch.Base
	origin, hasOrigin := successor.Origin(s)
	if r := successor.Predecessor().NewestRecovery(s); !hasOrigin && r != nil {
		origin.Era = r.Era
	}
	c.ForgetGap()
	floors := append(shown.floors(origin), c.Fixed())
	if was.epoch.Number > 0 {
		floors = append(floors, was.epoch.Base)
	} else if shown.Epoch == nil { // an earlier adoption has kept no vouches, so all that it left may have been acknowledged
		floors = append(floors, c.Head())
	}
	fate := was.fateAt(base, c, floors)
	if hasOrigin && !c.Has(base) && was.hasParted(successor, s, c, origin, floors) {
		fate = LeftBehind
	}
	if w.isFrozen = fate == LeftBehind; w.isFrozen {
		return w.encode(), fate, nil
	}
	// Within one era all receipts are of one ledger, so the base has all that a copy of its era has.
	if c.MayBeginAt(base) || was.provenEra >= origin.Era {
		w.provenEra = w.epoch.Era
	}
	if c.MayBeginAt(base) {
		c.GiveUpGap()
	}
	if c.Head().Index > base.Index {
		c.SetAside(base.Index)
	}
	return w.encode(), fate, nil
}

// floors returns the points through which the disk's vouches suggest that writes were acknowledged, beyond any that a base of that origin must have.
//
// A later epoch of an era has all that an earlier one has acknowledged. And a leader is often ahead of its followers,
// in which case the base leaves its last entries out with good reason, and says so.
func (v Vouched) floors(base charter.Origin) (points []reference.Point) {
	for _, encoded := range [...][]byte{v.Tail, v.ServedTail} {
		t, err := ranking.ReadTail(encoded)
		if err != nil {
			continue
		}
		isOutdated := t[0].Epoch < base.Epoch || t[0].Epoch == base.Epoch && base.TrimsLeader && !t.IsSeconded()
		if ranking.EpochOf(v.Epoch).Era != base.Era || !isOutdated {
			points = append(points, t.Point())
		}
	}
	return points
}

// fateAt judges a base by the points through which writes may have been acknowledged.
func (w row) fateAt(base reference.Point, c *store.Copy, floors []reference.Point) Fate {
	if !c.MayBeginAt(base) && (w.isFrozen || hasReceiptBeyond(c, base)) {
		return LeftBehind
	}
	isLost := func(p reference.Point) bool { return lastWrite(c, base.Index, p) != 0 }
	isOverruled := slices.ContainsFunc(floors, isLost)
	mayBeSource := c.MayBeginAt(base) && (base == c.Held().Point || base == w.epoch.Base)
	switch {
	case isOverruled && mayBeSource:
		return Overruled
	case isOverruled:
		return LeftBehind
	case isLost(c.Head()):
		return Trimmed
	}
	return AllKept
}

// hasParted reports whether a copy's newest receipt, or a write on the way to a floor, is of another branch than a base of that origin, however long that is.
// Either it is of a later epoch, which has abandoned the base, or a recovery that the copy has missed may have given it up.
func (w row) hasParted(successor *charter.Charter, s charter.Shard, c *store.Copy, base charter.Origin, floors []reference.Point) bool {
	final := c.Final()
	own := ranking.EpochOf(final.Proof)
	then := successor.At(min(base.Era, successor.Predecessor().Version())) // no later recovery has shaped the base
	kept := ranking.Kept(then, s, ranking.Rank{Era: own.Era, Point: c.Head()}, own.Epoch)
	isGivenUp := kept < final.Index || slices.ContainsFunc(floors, func(p reference.Point) bool { return lastWrite(c, kept, p) != 0 })
	rivals := ranking.Rivals(then, s, ranking.Rank{Era: own.Era, Point: final.Point}, own.Epoch)
	hasRival := slices.ContainsFunc(rivals, func(p reference.Point) bool { return !c.Has(p) })
	return own.Compare(base) > 0 || max(own.Era, w.provenEra) < base.Era && (isGivenUp || hasRival)
}

// lastWrite returns the index of the last entry with a write that the copy has after an index and on the way to a point, or 0.
func lastWrite(c *store.Copy, after uint64, to reference.Point) uint64 {
	entries := store.Bare{Copy: c}
	for e := entries.Find(to); e != nil && e.Index > after; e = entries.Find(e.Before()) {
		if slices.ContainsFunc(e.Requests, func(q reference.Request) bool { return !q.IsRead() }) {
			return e.Index
		}
	}
	return 0
}

// Withdraw takes a copy out of a successor union that the firms have abandoned, and returns the row that [Adopt] can take into another.
func Withdraw(s charter.Shard, c *store.Copy, saved []byte) ([]byte, error) {
	w, err := decodeRow(s, saved)
	if err != nil {
		return nil, err
	}
	if w.epoch.Number > 0 {
		return nil, errors.New("this data directory has served another successor union: check --data and --charter")
	}
	w.provenEra = min(w.provenEra, ranking.EpochOf(c.Final().Proof).Era) // it was held against a base that no longer counts
	return w.encode(), nil
}
