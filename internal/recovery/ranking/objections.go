package ranking

import (
	"fmt"
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/reference"
)

// An Objection says that a server has, or may have, writes that a base lacks.
type Objection struct {
	Server charter.ID
	Why    error
}

// Objections is the one rule for whether an era may begin at a base: it may if there are none.
// The commands ask before the firms sign a `recover`, and the servers that it names ask again before they do.
// Each objection either passes as the servers go on, or makes the commands advise another `recover`.
func (v Survey) Objections(c *charter.Charter, base reference.Point) (list []Objection) {
	object := func(id charter.ID, format string) {
		list = append(list, Objection{id, fmt.Errorf(format, c.Called(id), v.Shard)})
	}
	unshown := slices.Clone(v.Unknown)
	for _, d := range v.Disks {
		if d.Unshown {
			unshown = append(unshown, d.Server)
		}
	}
	for _, id := range unshown {
		object(id, "%s has yet to show what it has of shard %d: try again")
	}
	if survivor := v.Survivor(); survivor != 0 {
		object(survivor, "%s has survived with every write of shard %d, and a `recover` with a base may lose some")
	}
	rank := v.rankOf(base)
	for _, d := range v.sources() {
		if d.Base.Point != base && d.Base.Index > 0 && d.Base.Compare(rank) > 0 {
			object(d.Server, "the `recover` does not begin shard %[2]d where its best disk does, which is that of %[1]s")
		}
	}
	return append(list, v.Ungathered(c)...)
}

// rankOf returns that of a base, which a charter gives with no era. It is the zero Rank unless some disk proves that it ends there.
func (v Survey) rankOf(base reference.Point) (rank Rank) {
	for _, d := range v.Disks {
		if d.Base.Point == base {
			return d.Base
		} else if d.tail != nil && d.tail.Point() == base { // the member that has shown it to be of the last epoch may be down by now
			rank = Rank{d.Receipt.Era, base}
		}
	}
	return rank
}

// Without returns the survey as it would be if some servers did not answer.
func (v Survey) Without(isGone func(charter.ID) bool) Survey {
	v.Disks = slices.DeleteFunc(slices.Clone(v.Disks), func(d Disk) bool { return isGone(d.Server) })
	v.Unknown = slices.DeleteFunc(slices.Clone(v.Unknown), isGone)
	return v
}

func (d Disk) isFrozen() bool { return d.State == frame.SeatFrozen }

// sources returns the disks from which an era could begin. A frozen one counts unless another has come as far as the present era:
// it has writes that were given up, but may have the last of those that were kept.
func (v Survey) sources() []Disk {
	if overrun := v.Overrun(); len(overrun) > 0 {
		return overrun
	}
	hasEra := slices.ContainsFunc(v.Disks, func(d Disk) bool { return !d.isFrozen() && d.Base.Era >= v.Era && d.Base.Index > 0 })
	return slices.DeleteFunc(slices.Clone(v.Disks), func(d Disk) bool { return d.isFrozen() && (hasEra || d.Base.Index == 0) })
}

// Best returns the disk with the newest base, or the zero Disk.
func (v Survey) Best() (d Disk) {
	if sources := v.sources(); len(sources) > 0 {
		d = sources[0]
	}
	return d
}

// GoesFurther reports whether one of the disks says that its ledger goes on beyond the best base, or is final beyond that one's receipt.
// The tail after that receipt may be one which a later epoch has abandoned.
func (v Survey) GoesFurther(d Disk) bool {
	best := v.Best()
	return d.End > best.Base.Index || d.final > best.Receipt.Index
}

// Closers returns the disks of the members that could close the epoch. None should, if the era would then overrun a disk.
func (v Survey) Closers() []Disk {
	if len(v.Overrun()) > 0 {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(v.Disks), func(d Disk) bool {
		return !slices.Contains(v.Members[:], d.Server) || d.State == frame.SeatLost || d.isFrozen()
	})
}

// HasFullCloser reports whether one of those needs nothing from others.
func (v Survey) HasFullCloser() bool {
	return slices.ContainsFunc(v.Closers(), func(d Disk) bool { return d.hasAll })
}

// Survivor returns a member that can close the epoch alone, or 0. One cannot if it is stranded or nobody has the records for
// its ledger, and should not if another disk has a receipt beyond that ledger's end.
func (v Survey) Survivor() charter.ID {
	best := v.newestReceipt()
	for _, d := range v.Closers() {
		canFill := d.final > 0 && best.Era == v.Era && best.Index >= d.final || slices.ContainsFunc(v.Disks, func(d Disk) bool { return d.Full })
		if canFill && !d.isStranded && !v.IsBehind(d) {
			return d.Server
		}
	}
	return 0
}

func (v Survey) newestReceipt() (best Rank) {
	for _, d := range v.Disks {
		if !d.isFrozen() && d.Receipt.Compare(best) > 0 {
			best = d.Receipt
		}
	}
	return best
}

// IsBehind reports whether another disk has a receipt beyond the end of this one's ledger.
func (v Survey) IsBehind(d Disk) bool {
	best := v.newestReceipt()
	return d.End < best.Index && best.Era >= v.Era
}

// Ungathered objects for each ledger that goes on beyond the best base, while a server that could use more has yet to learn that there is no more to be had of it.
// No time that passes ends the wait, since a slow server and an empty one are alike until it answers.
func (v Survey) Ungathered(c *charter.Charter) (list []Objection) {
	if len(v.Overrun()) > 0 { // nobody fetches an earlier era's ledger any more
		return nil
	}
	v.Disks = slices.DeleteFunc(slices.Clone(v.Disks), Disk.isFrozen)
	best := v.Best()
	for _, d := range v.Disks {
		if canUseMore := d.isStranded || d.Server == best.Server && d.Base.Index > 0 && !d.hasAll; !canUseMore {
			continue
		}
		for _, other := range v.Disks {
			stamp, isAnswered := d.exhausted[other.Server]
			if v.GoesFurther(other) && other.Server != d.Server && (!isAnswered || stamp != other.stamp) {
				why := fmt.Errorf("%s has yet to take what %s has of shard %d: see that both are upgraded and reach each other, and try again", c.Called(d.Server), c.Called(other.Server), v.Shard)
				list = append(list, Objection{other.Server, why})
			}
		}
	}
	return list
}
