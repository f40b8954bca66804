package ranking

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/reference"
)

// An Account is what a server's [frame.Status] says of one shard. None of it is checked yet.
type Account struct {
	Server   charter.ID
	Starting bool
	Clock    reference.Time
	Seat     *frame.SeatStatus // nil if the status leaves the shard out
}

// A Disk is what one server that answers has of a shard that does not serve.
type Disk struct {
	Server charter.ID
	State  string // its part in the shard's epoch
	Full   bool
	// Receipt is the newest for which it says that it has the records. It is checked. Unshown says that it has yet to show all that it has.
	Receipt Rank
	Unshown bool
	// WholeUntil is that of the receipt: see [WholeUntil].
	WholeUntil time.Time
	// Base is where the shard could begin again from this disk: at its tail or on a trail, if that is beyond the receipt.
	Base       Rank
	Epoch      uint64 // in which that receipt was made
	End        uint64 // of its ledger, by its own word, which can count against it and never for it
	HasEntries bool   // see [frame.SeatStatus]
	Awaits     []charter.ID
	// StoppedAt is, by a member's own clock, when it last saw a receipt or else when it started. It is zero if it does not say.
	StoppedAt time.Time

	final  uint64           // the index of its newest receipt, with or without the records
	served *epoch.Certified // the epoch of Receipt, if that is of this union
	tail   Tail             // of that epoch, and checked
	// isStranded says that it is a member with its own disk, which nobody supplies with the epoch's base. So it cannot close the epoch.
	isStranded bool
	// hasAll says that it is a full member with its own disk, which needs nothing from others.
	hasAll bool
	// isOverrun says that it has writes which the era lacks, and that the era has yet to serve.
	isOverrun bool
	// For the rest see [frame.SeatStatus].
	holdsBack                          bool
	heldEra                            *int
	isFilling, atEraBase, givesEraBase bool
	stamp                              uint64
	exhausted                          map[charter.ID]uint64
	askedInVain                        []charter.ID
}

// A Survey is what is left of a shard in its newest epoch, by the word of the servers that answer.
type Survey struct {
	Shard   charter.Shard
	Epoch   uint64
	Era     int
	Members [charter.Seats]charter.ID

	Disks []Disk // of its members and of all who have a copy, the best base first
	// Unknown are the servers that cannot say yet: they are starting, or are members that know another epoch.
	Unknown []charter.ID
}

// Rank fills in Disks and Unknown. Among equal disks the order of the accounts stays.
func (v *Survey) Rank(c *charter.Checker, accounts []Account) {
	var tails [][]byte
	for _, a := range accounts {
		isMember := slices.Contains(v.Members[:], a.Server)
		switch {
		case a.Starting || a.Seat != nil && isMember && a.Seat.Epoch != v.Epoch:
			v.Unknown = append(v.Unknown, a.Server)
		case a.Seat != nil:
			v.Disks, tails = append(v.Disks, v.open(c, a)), append(tails, a.Seat.Tail)
		case isMember: // it leaves out the shards in which all is well
			v.Disks, tails = append(v.Disks, Disk{Server: a.Server, State: frame.SeatOpen, Full: true, hasAll: true, End: ^uint64(0)}), append(tails, nil)
		}
	}
	for i, d := range v.Disks {
		if v.mayBeginAtTail(d) && d.tail.Point().Index > d.Base.Index {
			v.Disks[i].Base = Rank{Era: v.Era, Point: d.tail.Point()}
		} else if start, ok := v.startOfEra(c.Charter(), d, tails[i]); ok {
			v.Disks[i].Base = start
		}
	}
	v.findOverrun(c.Charter())
	slices.SortStableFunc(v.Disks, func(a, b Disk) int { return b.Base.Compare(a.Base) })
	if best, r := v.Best(), c.Charter().Recovery(v.Shard, v.Era); r != nil && best.givesEraBase && !best.isOverrun && best.Base.Era < v.Era { // an empty server is about to have a base that revives nothing
		for i, d := range v.Disks {
			follows := d.isFilling && !d.isFrozen() && (d.State == frame.SeatLost || !slices.Contains(v.Members[:], d.Server))
			v.Disks[i].Unshown = d.Unshown || follows && d.Receipt.Index == 0 && (d.End == 0 || d.End == r.BaseIndex)
		}
	}
}

// open checks the signatures in an account.
func (v *Survey) open(c *charter.Checker, a Account) Disk {
	seat, isMember := a.Seat, slices.Contains(v.Members[:], a.Server)
	d := Disk{
		Server: a.Server, State: seat.State, Full: seat.Full, Unshown: seat.HasReceipt, End: seat.End, HasEntries: seat.HasEntries, Awaits: seat.Awaits,
		final: seat.Final, stamp: seat.Stamp, exhausted: seat.Exhausted, askedInVain: seat.AskedInVain, isFilling: seat.Filling,
	}
	if shard, rank, err := OpenRank(c, seat.Receipt); err == nil && shard == v.Shard {
		d.Receipt, d.Epoch, d.Unshown = rank, EpochOf(seat.Receipt).Epoch, false
		d.WholeUntil = WholeUntil(seat.Receipt)
	}
	if f, err := OpenFinal(c, seat.Receipt); err == nil && f.Epoch.Shard == v.Shard && !f.IsInherited(c.Charter()) {
		d.served = f.Epoch
		d.tail, _ = OpenTail(c, seat.Tail, v.Shard, f.Epoch.Number, f.Epoch.Seats.Servers())
	}
	d.Base, d.Unshown = d.Receipt, d.Unshown || seat.SeeksBase
	if t, err := frame.OpenTrail(c, seat.Trail); err == nil && t.Epoch.Shard == v.Shard && t.Epoch.Era == d.Receipt.Era && t.From.Index > d.Base.Index {
		d.Base.Point = t.From
	}
	if seat.Epoch == v.Epoch {
		d.atEraBase, d.givesEraBase = seat.AtEraBase, seat.GivesEraBase
		d.holdsBack, d.heldEra = isMember && seat.HoldsBack, seat.HeldEra
	}
	d.isStranded = isMember && seat.LacksBase && seat.State != frame.SeatLost
	d.hasAll = isMember && seat.Full && seat.State != frame.SeatLost && !d.isStranded
	if isMember && seat.Stalled > 0 {
		d.StoppedAt = a.Clock.Wall().Add(-seat.Stalled)
	}
	return d
}

// startOfEra returns the base that the firms gave the present era, if an older disk ends just there. It then has all that they kept, and nothing that they gave up.
func (v *Survey) startOfEra(c *charter.Charter, d Disk, tail []byte) (start Rank, ok bool) {
	r := c.Recovery(v.Shard, v.Era)
	if r == nil || r.BaseIndex == 0 || d.Unshown || d.Receipt.Era >= v.Era {
		return start, false
	}
	start = Rank{Era: v.Era, Point: reference.Point{Index: r.BaseIndex, Hash: r.BaseHash}}
	t, err := ReadTail(tail)
	isAdopted := v.Epoch == 0 && d.State != frame.SeatFrozen && d.Receipt.Index >= d.final && d.End == r.BaseIndex // which has erased its tail
	return start, d.atEraBase && d.Receipt.Index > 0 || d.Receipt.Point == start.Point || d.Base.Point == start.Point || err == nil && t.Point() == start.Point || isAdopted
}

// mayBeginAtTail reports whether the tail that a disk shows may be a base. It must be of the last epoch that has served, which is that of the disk's receipt.
//
// A stranded member has stopped, and has vouched for nothing in the present epoch, which therefore never has a receipt.
// Then an earlier epoch is the last, unless some server shows a receipt of a later one. Of the three that have one, at most two are faulty.
// Those two are the ones that call for the `recover`, so the word of a leader that is neither is enough, as a survivor's would be.
// So is that of the present epoch's leader, on a backup or under a new key, if no member has its own disk.
func (v *Survey) mayBeginAtTail(d Disk) bool {
	if d.tail == nil || d.served.Era != v.Era {
		return false
	}
	if d.served.Number == v.Epoch {
		return d.tail.IsSeconded() || len(v.Closers()) == 0
	}
	servedLater := func(other Disk) bool { return other.served != nil && other.served.Number > d.served.Number }
	isLast := slices.ContainsFunc(v.Disks, func(d Disk) bool { return d.isStranded }) && !slices.ContainsFunc(v.Disks, servedLater)
	return isLast && (d.tail.IsSeconded() || d.State != frame.SeatLost)
}
