// Package ranking checks what a disk shows of how far its copy of a shard has come: a receipt, and the vouches beyond that.
// After a disaster those say from which disk the shard goes on, and which disks a base would overrun. It does no I/O.
package ranking

import (
	"cmp"
	"math"
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// OpenFinal decodes and checks a receipt, which may be one of a union that the checker's succeeds.
// The epoch of such a receipt has no place among the successor's: see [epoch.Final.IsInherited].
func OpenFinal(c *charter.Checker, b []byte) (*epoch.Final, error) {
	f, r := new(epoch.Final), wire.NewReader(b)
	if f.Read(r); r.Done() != nil {
		return nil, r.Done()
	}
	return f, f.Check(CheckerOf(c, f.Epoch.Era))
}

// CheckerOf returns that of the union in which an era lies, which is the given one's or one that it succeeds.
func CheckerOf(c *charter.Checker, era int) *charter.Checker {
	for era < c.Charter().Founding().Version() {
		c = charter.NewChecker(c.Charter().Predecessor())
	}
	return c
}

// OpenRank checks the proof that a point is final, which is either a [epoch.Final] or a [epoch.Certified] epoch with that base.
func OpenRank(c *charter.Checker, proof []byte) (charter.Shard, Rank, error) {
	e, r := new(epoch.Certified), wire.NewReader(proof)
	if e.Read(r); r.Done() == nil {
		return e.Shard, Rank{e.Era, e.Base}, e.Check(c)
	}
	f, err := OpenFinal(c, proof)
	if err != nil {
		return 0, Rank{}, err
	}
	return f.Epoch.Shard, Rank{f.Epoch.Era, f.Vouches[0].Point}, nil
}

// stampLead is more than a server's stamp is ahead of the union's time while councillors answer it.
const stampLead = 500 * time.Millisecond

// WholeUntil returns a time before which each acknowledged write of its era is on the ledger up to a receipt that has been checked.
// No member vouches for a later entry before it has for that one. The time is zero if the proof shows none, as under earlier rules.
func WholeUntil(proof []byte) time.Time {
	f, r := new(epoch.Final), wire.NewReader(proof)
	if f.Read(r); r.Done() != nil || f.Vouches.Stamp() == 0 {
		return time.Time{}
	}
	return reference.Time(f.Vouches.Stamp()).Wall().Add(-stampLead).UTC()
}

// A Rank orders the disks that survive a disaster by their receipts. The length of a ledger would
// not do: anyone can append to one, and an honest server's may end on a branch that was abandoned.
type Rank struct {
	Era int
	reference.Point
}

// Compare is positive if r is the newer. Within one era all receipts are of one ledger.
func (r Rank) Compare(other Rank) int {
	return cmp.Or(cmp.Compare(r.Era, other.Era), cmp.Compare(r.Index, other.Index))
}

// Base returns the point as a charter names it.
func (r Rank) Base() string { return charter.FormatBase(r.Index, r.Hash) }

// Kept returns how much of a ledger is left by the recoveries that may have ended it: its length, or the lowest of their bases.
// It is given an epoch that had that ledger. A recovery of an earlier epoch was not used.
func Kept(c *charter.Charter, s charter.Shard, r Rank, in uint64) uint64 {
	kept := r.Index
	for _, later := range restoresSince(c, s, r, in) {
		kept = min(kept, later.BaseIndex)
	}
	return kept
}

// MayRevive reports whether a ledger may have writes that those recoveries gave up. Any of them may be the last that was used.
func MayRevive(c *charter.Charter, s charter.Shard, r Rank, in uint64) bool {
	isOther := func(base reference.Point) bool { return base != r.Point }
	for last := c.NewestRecovery(s); last != nil && last.Era > r.Era; last = c.At(last.Era - 1).NewestRecovery(s) {
		if then := c.At(last.Era); Kept(then, s, r, in) < r.Index || slices.ContainsFunc(Rivals(then, s, r, in), isOther) {
			return true
		}
	}
	return false
}

// Rivals returns the bases of those recoveries that may be of another branch than a ledger, so that their length shows nothing.
//
// A succession says from which epoch its base is. A `recover` does not: if the ledger has been through a restore itself, the base may be of the branch which that gave up.
func Rivals(c *charter.Charter, s charter.Shard, r Rank, in uint64) (bases []reference.Point) {
	wasRestored := restoresSince(c.At(min(r.Era, c.Version())), s, Rank{}, 0) != nil
	for _, later := range restoresSince(c, s, r, in) {
		isRival, then := wasRestored, c.At(later.Era)
		if origin, ok := then.Origin(s); ok && then.Founding().Version() == later.Era {
			isRival = origin.Compare(charter.Origin{Era: r.Era, Epoch: in}) < 0
		}
		if isRival && r.Index > 0 {
			bases = append(bases, reference.Point{Index: later.BaseIndex, Hash: later.BaseHash})
		}
	}
	return bases
}

// restoresSince returns the recoveries with a base that may lie between a ledger and the charter's newest era.
// One is known not to if a later one of its union ends no later epoch, or if a succession began from an earlier era.
func restoresSince(c *charter.Charter, s charter.Shard, r Rank, in uint64) (list []*charter.Recovery) {
	newestEra, nextEpoch := c.Version(), uint64(math.MaxUint64)
	for later := c.NewestRecovery(s); later != nil && later.Era > r.Era; later = c.At(later.Era - 1).NewestRecovery(s) {
		founding := c.At(later.Era).Founding()
		switch isSuccession := founding.Version() == later.Era; {
		case later.Era > newestEra, !isSuccession && later.Epoch >= nextEpoch:
			continue
		case isSuccession:
			nextEpoch = math.MaxUint64
			if origin, ok := founding.Origin(s); ok {
				newestEra = origin.Era
			}
		default:
			nextEpoch = later.Epoch
		}
		if later.Survivor == 0 && (later.Epoch >= in || founding.Version() > r.Era) {
			list = append(list, later)
		}
	}
	return list
}

// Restores returns a shard's recoveries that name a base, the newest first. Any of them may have lost writes: even a succession
// from disks that call themselves whole may be from old snapshots of those.
func Restores(c *charter.Charter, s charter.Shard) (list []*charter.Recovery) {
	for r := c.NewestRecovery(s); r != nil; r = c.At(r.Era - 1).NewestRecovery(s) {
		if r.Survivor == 0 {
			list = append(list, r)
		}
	}
	return list
}

// LossyRestores is [Restores] without the successions whose disks have claimed every write.
func LossyRestores(c *charter.Charter, s charter.Shard) []*charter.Recovery {
	return slices.DeleteFunc(Restores(c, s), func(r *charter.Recovery) bool {
		then := c.At(r.Era)
		origin, _ := then.Origin(s)
		return origin.IsWhole && then.Founding().Version() == r.Era
	})
}

// EpochOf returns the era and number of the epoch with which some bytes begin, or zeros if there are none.
func EpochOf(encoded []byte) charter.Origin {
	var e epoch.Epoch
	e.Read(wire.NewReader(encoded))
	return charter.Origin{Era: e.Era, Epoch: e.Number}
}
