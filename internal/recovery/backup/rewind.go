package backup

import (
	"fmt"
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/recovery/ranking"
	"quayside.example/ledgerwatch/reference"
)

// keptBase returns the base of an earlier restore, in place of one that would bring back the writes which that gave up.
// Some copy must end there, or have a ledger that reaches back to it. The latter freezes when it is adopted, and supplies just what was kept.
func keptBase(union *charter.Charter, r *charter.Recovery, copies []*shardCopy, newest Base) (kept Base, ok bool) {
	if r == nil || r.Era <= newest.Era || r.BaseIndex == 0 || r.BaseIndex >= newest.Index {
		return kept, false
	}
	start := reference.Point{Index: r.BaseIndex, Hash: r.BaseHash}
	kept = Base{Rank: ranking.Rank{Era: r.Era, Point: start}, Origin: charter.Origin{Era: r.Era, Epoch: r.Epoch + 1}}
	for _, c := range copies {
		if c.receipt.Index > start.Index {
			if kept.From == nil && c.rewindsTo != 0 && c.rewindsTo <= start.Index && c.isOfLedgerBefore(union, r) {
				kept.From = c.receipt.From
			}
		} else if from, ok := recordsAt([]*shardCopy{c}, c.receipt, c.receipt.Era, start); ok && c.passesThrough(start) {
			kept.From = from
		}
	}
	return kept, kept.From != nil
}

// A Restore names a shard's `recover` with a base, or a succession that may have lost writes, by the number of its amendment.
type Restore struct {
	Shard charter.Shard
	Era   int
}

// possibleRestores returns a shard's restores that no copy proves void, the newest first.
func possibleRestores(union *charter.Charter, s charter.Shard, copies []*shardCopy) []*charter.Recovery {
	return slices.DeleteFunc(ranking.LossyRestores(union, s), func(r *charter.Recovery) bool { return isVoid(union, r, copies) })
}

// eraSaidToHaveServed returns the era that the firms name for a shard, or 0. It refuses what the charter or a copy refutes, since that would drop writes.
func eraSaidToHaveServed(union *charter.Charter, s charter.Shard, copies []*shardCopy, served []Restore) (era int, err error) {
	for _, said := range served {
		if said.Shard != s {
			continue
		}
		if era != 0 && era != said.Era {
			return 0, fmt.Errorf("shard %d is named twice: name only the last of its restores that served", s)
		}
		if !slices.ContainsFunc(possibleRestores(union, s, copies), func(r *charter.Recovery) bool { return r.Era == said.Era }) {
			return 0, fmt.Errorf("amendment %d does not restore shard %d, or a copy proves that it never took effect", said.Era, s)
		}
		era = said.Era
	}
	return era, nil
}

// usedRestore returns the last restore that has served, if that is known, or else those that may have.
// A copy must show it, or the firms must say so. The charter alone does not: they may have signed a restore in vain.
func usedRestore(union *charter.Charter, s charter.Shard, copies []*shardCopy, saidEra int) (used *charter.Recovery, inDoubt []*charter.Recovery) {
	restores := possibleRestores(union, s, copies)
	switch i := slices.IndexFunc(restores, func(r *charter.Recovery) bool { return r.Era == saidEra || hasServed(r, copies) }); {
	case i < 0:
		return nil, restores
	case i > 0 && saidEra == 0:
		return nil, restores[:i+1]
	default:
		return restores[i], nil
	}
}

// isVoid reports whether a copy has a certified epoch of a restore's union that is beyond the one which that was to end, and of an earlier era.
func isVoid(union *charter.Charter, r *charter.Recovery, copies []*shardCopy) bool {
	founded := union.At(r.Era).Founding().Version()
	return slices.ContainsFunc(copies, func(c *shardCopy) bool {
		return c.epoch.Number > r.Epoch && founded <= c.epoch.Era && c.epoch.Era < r.Era
	})
}

// hasServed reports whether a copy has a receipt of a restore's era, or knows an epoch of it after the first. That one may have been held back.
func hasServed(r *charter.Recovery, copies []*shardCopy) bool {
	return slices.ContainsFunc(copies, func(c *shardCopy) bool {
		hasReceipt := c.served.Era == r.Era || c.receipt.Era == r.Era && c.receipt.Index > r.BaseIndex || c.beyond.Era == r.Era
		return hasReceipt || c.epoch.Era == r.Era && c.epoch.Number > r.Epoch+1
	})
}

// orBeforeUnservedEra returns a base, unless the newest era is not shown to have served, and some copy has writes which it would have given up.
func orBeforeUnservedEra(union *charter.Charter, s charter.Shard, copies []*shardCopy, saidEra int, base Base) Base {
	var newest charter.Origin
	for _, c := range copies {
		if known := (charter.Origin{Era: c.epoch.Era, Epoch: c.epoch.Number}); known.Compare(newest) > 0 {
			newest = known
		}
	}
	r := ranking.RestoreBefore(union, s, newest.Era, newest.Epoch)
	if r == nil || r.Era == saidEra || base.Era == r.Era && base.Index > r.BaseIndex || hasServed(r, copies) {
		return base
	}
	var earlier []*shardCopy
	for _, c := range copies {
		if c.epoch.Number == r.Epoch {
			earlier = append(earlier, c)
		} else if c.served.Number == r.Epoch && c.receipt.Era < r.Era && c.served.Era >= union.Founding().Version() { // as it was before the era froze it
			stretches := slices.Concat(c.stretches, c.frozenStretches)
			earlier = append(earlier, &shardCopy{in: c.in, receipt: c.receipt, beyond: c.beyond, epoch: c.served, tail: c.servedTail, stretches: stretches})
		} else if c.receipt.Era < r.Era { // an older epoch's tail may have been abandoned
			earlier = append(earlier, &shardCopy{in: c.in, receipt: c.receipt})
		}
	}
	if before := chooseBase(union, s, earlier, saidEra); ranking.GivesUp(union, r, before.Rank, before.Origin.Epoch) {
		return before
	}
	return base
}

// isOfLedgerBefore reports whether the copy must be of the ledger from which a restore took its base. A manifest has no hashes that could show it.
func (c *shardCopy) isOfLedgerBefore(union *charter.Charter, r *charter.Recovery) bool {
	then, in := union.At(r.Era), c.receipt.Origin.Epoch
	return ranking.Kept(then, r.Shard, c.receipt.Rank, in) == r.BaseIndex && ranking.Rivals(then, r.Shard, c.receipt.Rank, in) == nil
}

func (c *shardCopy) passesThrough(p reference.Point) bool {
	return c.receipt.Point == p || slices.ContainsFunc(c.stretches, func(s stretch) bool { return slices.Contains(s.trail, p) })
}
