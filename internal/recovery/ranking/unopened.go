package ranking

import (
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/reference"
)

// This file is for an era that the council has certified, and that has yet to serve. A disk that it would overrun still comes first.

// RestoreBefore returns the `recover` with a base that has begun an era, if the epoch with that number is its first. Otherwise it returns nil.
func RestoreBefore(c *charter.Charter, s charter.Shard, era int, number uint64) *charter.Recovery {
	if r := c.Recovery(s, era); r != nil && r.Survivor == 0 && r.Epoch+1 == number && era > c.Founding().Version() {
		return r
	}
	return nil
}

// findOverrun marks those disks, if a member says that it holds the era back, and no receipt refutes that.
func (v *Survey) findOverrun(c *charter.Charter) {
	r := RestoreBefore(c, v.Shard, v.Era, v.Epoch)
	hasServed := slices.ContainsFunc(v.Disks, func(d Disk) bool { return d.served != nil && d.served.Era >= v.Era })
	if r == nil || hasServed || !v.IsHeldBack() {
		return
	}
	base, baseEra := reference.Point{Index: r.BaseIndex, Hash: r.BaseHash}, v.eraOfBase()
	for i, d := range v.Disks {
		own := d.Base
		if d.tail != nil && d.served.Number == r.Epoch && d.tail.Point().Index > own.Index && (d.tail.IsSeconded() || !v.hasSecondedTailBeyond(d)) {
			own = Rank{d.served.Era, d.tail.Point()}
		}
		if own.Era >= v.Era || own.Point == base {
			continue
		}
		if isOfLaterBranch := d.served != nil && own.Era > baseEra; GivesUp(c, r, own, d.Epoch) || isOfLaterBranch {
			v.Disks[i].Base, v.Disks[i].isOverrun = own, true
		}
	}
}

// GivesUp reports whether a restore ends a ledger short of what the earlier ones have left of it. It is given an epoch that had that ledger.
func GivesUp(c *charter.Charter, r *charter.Recovery, ledger Rank, in uint64) bool {
	return ledger.Index > r.BaseIndex && !slices.ContainsFunc(restoresSince(c, r.Shard, ledger, in), func(earlier *charter.Recovery) bool {
		return earlier.Era < r.Era && earlier.BaseIndex <= r.BaseIndex
	})
}

// eraOfBase returns the era of the ledger from which the present one has its base, by the highest word of the disks that end there.
// If none says, it returns the present era.
func (v *Survey) eraOfBase() int {
	var eras []int
	for _, d := range v.Disks {
		if d.heldEra != nil {
			eras = append(eras, *d.heldEra)
		}
	}
	if eras == nil {
		return v.Era
	}
	return slices.Max(eras)
}

// hasSecondedTailBeyond reports whether a follower shows how a disk's epoch went on. A leader alone can invent any ledger.
func (v *Survey) hasSecondedTailBeyond(d Disk) bool {
	return slices.ContainsFunc(v.Disks, func(other Disk) bool {
		return other.tail.IsSeconded() && other.served.Number == d.served.Number && other.tail.Point().Index >= d.Receipt.Index
	})
}

// IsHeldBack reports whether a member says that it has yet to open the era.
func (v Survey) IsHeldBack() bool {
	return slices.ContainsFunc(v.Disks, func(d Disk) bool { return d.holdsBack })
}

// Overrun returns the disks with writes that such an era would give up, the best first.
func (v Survey) Overrun() []Disk {
	return slices.DeleteFunc(slices.Clone(v.Disks), func(d Disk) bool { return !d.isOverrun })
}

// AwaitedToOpen returns their servers, and those that may have such a disk. A member with its own disk would have frozen if it had.
func (v Survey) AwaitedToOpen() []charter.ID {
	awaited := slices.Clone(v.Unknown)
	for _, d := range v.Disks {
		isSeated := slices.Contains(v.Members[:], d.Server) && d.State != frame.SeatLost && !d.isFrozen()
		if d.isOverrun || d.Unshown && !isSeated {
			awaited = append(awaited, d.Server)
		}
	}
	return awaited
}
