package session

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/ranking"
	"quayside.example/ledgerwatch/reference"
)

// A Disk is what one server that answers has of a shard that does not serve.
type Disk struct {
	Server charter.ID
	State  string // its part in the shard's epoch
	Full   bool
	// Receipt is the newest for which it says that it has the records. It is checked. Unshown says that it has yet to show all that it has.
	Receipt ranking.Rank
	Unshown bool
	// Base is where the shard could begin again from this disk: at its tail, if that is beyond the receipt.
	Base       ranking.Rank
	epoch      uint64 // in which that receipt was made
	end        uint64 // of its ledger, by its own word, which can count against it and never for it
	final      uint64 // the index of its newest receipt, with or without the records
	hasEntries bool   // see [frame.SeatStatus]
	// isStranded says that it is a member with its own disk, which nobody supplies with the epoch's base. So it cannot close the epoch.
	isStranded bool
	// hasAll says that it is a full member with its own disk, which needs nothing from others.
	hasAll    bool
	stamp     uint64 // see [frame.SeatStatus]
	exhausted map[charter.ID]uint64
	awaits    []charter.ID
	// stoppedAt is, by a member's own clock, when it last saw a receipt or else when it started. It is zero if it does not say.
	stoppedAt time.Time
}

// FearsDisaster reports whether, by what was last heard, some shard may need a `recover`. Only then are servers asked for their remains.
func (s *Session) FearsDisaster() bool {
	c, away, stalledStandIns := s.charter(), map[charter.ID]bool{}, map[charter.Shard]int{}
	for _, id := range c.Servers() {
		p := s.peer(id)
		if !p.isReachable(s.host.Now()) || c.Member(id).Standing == charter.Evicted {
			away[id] = true
			continue
		}
		for _, seat := range p.status.Seats {
			if seat.State == seatLost || seat.State == seatFrozen {
				return true
			} else if seat.Stalled > 0 && !seat.Full {
				stalledStandIns[seat.Shard]++
			}
		}
	}
	for i := range s.shards {
		h, missing := &s.shards[i], 0
		for _, id := range s.membersOf(h) {
			if away[id] {
				missing++
			}
		}
		if missing >= 2 || missing+stalledStandIns[h.id] >= charter.Seats || h.mark.Alarm != "" {
			return true
		}
	}
	return false
}

// mayNeedRescue reports whether a shard has stopped in a way for which the firms may have to sign a `recover`.
// Beside a lost disk a rogue can stop it while it answers, and so chooses the cause that is shown.
func (v *survey) mayNeedRescue(h *ShardStatus) bool {
	return slices.Contains([]Cause{GoneBack, Frozen, MembersAway}, h.Cause) || !h.Serving && (v.lost(h) != nil || v.hasOnlyStandIns(h))
}

// hasOnlyStandIns reports whether two or three members answer that have their disks, and none has the records. A survivor leaves such a pair, and a successor begins so.
func (v *survey) hasOnlyStandIns(h *ShardStatus) bool {
	closers := without(v.answering(h.Members[:]), v.lost(h))
	return len(closers) >= 2 && len(without(closers, h.StandIns)) == 0
}

// lost returns the members that say that they lack their disks.
func (v *survey) lost(h *ShardStatus) []charter.ID {
	return v.where(h.Members[:], func(r *report) bool { return r.seat(h.Shard).State == seatLost })
}

// rankDisks returns the disks of a shard's members and of all who have a copy, the best base first.
func (v *survey) rankDisks(c *charter.Checker, h *ShardStatus) (disks []Disk) {
	for _, id := range slices.Sorted(maps.Keys(v.reports)) {
		r := v.reports[id]
		seat, isListed := r.seats[h.Shard]
		isMember := slices.Contains(h.Members[:], id)
		switch {
		case r.Starting || isListed && isMember && seat.Epoch != h.Epoch:
		case isListed:
			d := Disk{Server: id, State: seat.State, Full: seat.Full, Unshown: seat.HasReceipt, end: seat.End, hasEntries: seat.HasEntries, stamp: seat.Stamp, exhausted: seat.Exhausted, awaits: seat.Awaits}
			if shard, rank, err := ranking.OpenRank(c, seat.Receipt); err == nil && shard == h.Shard {
				d.Receipt, d.epoch, d.Unshown = rank, ranking.EpochOf(seat.Receipt).Epoch, false
			}
			d.Base, d.final, d.Unshown = d.Receipt, seat.Final, d.Unshown || seat.SeeksBase
			d.isStranded = isMember && seat.LacksBase && seat.State != seatLost
			d.hasAll = isMember && seat.Full && seat.State != seatLost && !d.isStranded
			if isMember && seat.Stalled > 0 {
				d.stoppedAt = r.Clock.Wall().Add(-seat.Stalled)
			}
			disks = append(disks, d)
		case isMember:
			disks = append(disks, Disk{Server: id, State: seatOpen, Full: true, hasAll: true, end: ^uint64(0)})
		}
	}
	for i, d := range disks {
		if t := v.tailOf(c, h, disks, d); t != nil && t.Point().Index > d.Base.Index {
			disks[i].Base = ranking.Rank{Era: h.Era, Point: t.Point()}
		} else if start, ok := v.startOfEra(h, d); ok {
			disks[i].Base = start
		}
	}
	slices.SortStableFunc(disks, func(a, b Disk) int { return b.Base.Compare(a.Base) })
	return disks
}

// startOfEra returns the base that the firms gave the present era, if an older disk ends just there. It then has all that they kept, and nothing that they gave up.
func (v *survey) startOfEra(h *ShardStatus, d Disk) (start ranking.Rank, ok bool) {
	r := v.charter.Recovery(h.Shard, h.Era)
	if r == nil || r.BaseIndex == 0 || d.Unshown || d.Receipt.Era >= h.Era {
		return start, false
	}
	start = ranking.Rank{Era: h.Era, Point: reference.Point{Index: r.BaseIndex, Hash: r.BaseHash}}
	t, err := ranking.ReadTail(v.reports[d.Server].seats[h.Shard].Tail)
	isAdopted := h.Epoch == 0 && d.State != seatFrozen && d.Receipt.Index >= d.final && d.end == r.BaseIndex // which has erased its tail
	return start, d.Receipt.Point == start.Point || err == nil && t.Point() == start.Point || isAdopted
}

// tailOf returns the tail that a disk shows, if that may be a base. It must be of the last epoch that has served, which is that of the disk's receipt.
//
// A stranded member has stopped, and has vouched for nothing in the present epoch, which therefore never has a receipt.
// Then an earlier epoch is the last, unless some server shows a receipt of a later one. Of the three that have one, at most two are faulty.
// Those two are the ones that call for the `recover`, so the word of a leader that is neither is enough, as a survivor's would be.
// So is that of the present epoch's leader, on a backup or under a new key, if no member has its own disk.
func (v *survey) tailOf(c *charter.Checker, h *ShardStatus, disks []Disk, d Disk) ranking.Tail {
	served := v.lastServed(c, h, d)
	if served == nil || served.Era != h.Era {
		return nil
	}
	t, _ := ranking.OpenTail(c, v.reports[d.Server].seats[h.Shard].Tail, h.Shard, served.Number, served.Seats.Servers())
	isPresent := served.Number == h.Epoch
	hasSurvivor := slices.ContainsFunc(disks, h.isCloser)
	if !t.IsSeconded() && (isPresent && hasSurvivor || !isPresent && d.State == seatLost) {
		return nil
	}
	servedLater := func(other Disk) bool {
		e := v.lastServed(c, h, other)
		return e != nil && e.Number > served.Number
	}
	if isPresent || slices.ContainsFunc(disks, func(d Disk) bool { return d.isStranded }) && !slices.ContainsFunc(disks, servedLater) {
		return t
	}
	return nil
}

// lastServed returns the epoch of the receipt that a disk shows, or nil.
func (v *survey) lastServed(c *charter.Checker, h *ShardStatus, d Disk) *epoch.Certified {
	f, err := ranking.OpenFinal(c, v.reports[d.Server].seats[h.Shard].Receipt)
	if err != nil || f.Epoch.Shard != h.Shard || f.IsInherited(c.Charter()) {
		return nil
	}
	return f.Epoch
}

// A rescue works out one shard's `recover`. The advice and the checks before signing both go by it.
type rescue struct {
	ShardStatus
	charter *charter.Charter
	status  *Status
	gone    []charter.ID
}

func (s *Status) rescue(c *charter.Charter, h ShardStatus, gone []charter.ID) *rescue {
	p := &rescue{ShardStatus: h, charter: c, status: s, gone: gone}
	p.Disks = slices.DeleteFunc(slices.Clone(h.Disks), func(d Disk) bool { return p.isGone(d.Server) })
	return p
}

func (p *rescue) isGone(id charter.ID) bool {
	return slices.Contains(p.gone, id) || p.charter.Member(id).Standing == charter.Evicted
}

// closers returns the disks of the members that could close the epoch.
func (p *rescue) closers() []Disk {
	return slices.DeleteFunc(slices.Clone(p.Disks), func(d Disk) bool { return !p.isCloser(d) })
}

func (h *ShardStatus) isCloser(d Disk) bool {
	return slices.Contains(h.Members[:], d.Server) && d.State != seatLost && d.State != seatFrozen
}

func (h *ShardStatus) hasFullSurvivor() bool {
	return h.Cause != GoneBack && slices.ContainsFunc(h.Disks, func(d Disk) bool { return h.isCloser(d) && d.hasAll })
}

// awaitsDiscarding reports whether frozen copies would make a survivor's `recover` vain.
// It may seat two of them, which never fill, or find too few other firms.
func (p *rescue) awaitsDiscarding() bool {
	frozen := slices.DeleteFunc(slices.Clone(p.Discardable()), p.isGone)
	return len(frozen) >= 2 || len(frozen) == 1 && len(p.ofThreeFirms(p.charter.Servers())) < charter.Seats
}

// isNeeded reports whether the epoch cannot end otherwise, and all that is left of the shard is known.
func (p *rescue) isNeeded() bool {
	for _, id := range p.Members {
		if !p.isGone(id) && !p.hasDiskOf(id) {
			return false
		}
	}
	isKnown := !slices.ContainsFunc(p.Disks, func(d Disk) bool { return d.Unshown })
	closers := p.closers()
	noneCanFill := !slices.ContainsFunc(closers, func(d Disk) bool { return d.Full }) && p.survivor() == 0 && !p.hasFirstBase()
	return isKnown && (len(closers) < 2 || noneCanFill || p.Cause == GoneBack)
}

// hasFirstBase reports whether the shard has yet to serve, and some disk can work out the records with which it is to begin.
func (p *rescue) hasFirstBase() bool {
	return p.Epoch == 0 && p.best().Base.Point == epoch.First(p.charter, p.Shard).Base
}

func (h *ShardStatus) hasDiskOf(id charter.ID) bool {
	return slices.ContainsFunc(h.Disks, func(d Disk) bool { return d.Server == id })
}

func (s *Status) answers(id charter.ID) bool {
	return slices.ContainsFunc(s.Servers, func(server ServerStatus) bool { return server.ID == id && server.Reachable })
}

// best returns the disk with the newest base. A frozen one counts unless another has come as far as the present era:
// it has writes that were given up, but may have the last of those that were kept.
func (h *ShardStatus) best() (d Disk) {
	isSound := func(d Disk) bool { return d.State != seatFrozen }
	hasEra := slices.ContainsFunc(h.Disks, func(d Disk) bool { return isSound(d) && d.Base.Era >= h.Era && d.Base.Index > 0 })
	if i := slices.IndexFunc(h.Disks, func(d Disk) bool { return isSound(d) || !hasEra && d.Base.Index > 0 }); i >= 0 {
		d = h.Disks[i]
	}
	return d
}

// GoesFurther reports whether one of the disks says that its ledger goes on beyond the best base, or is final beyond that one's receipt.
// The tail after that receipt may be one which a later epoch has abandoned.
func (h *ShardStatus) GoesFurther(d Disk) bool {
	best := h.best()
	return d.end > best.Base.Index || d.final > best.Receipt.Index
}

// survivor returns a member that can close the epoch alone, or 0. One cannot if it is stranded or nobody has the records for
// its ledger, and should not if another disk has a receipt beyond that ledger's end.
func (p *rescue) survivor() charter.ID {
	best := p.newestReceipt()
	for _, d := range p.closers() {
		canFill := d.final > 0 && best.Era == p.Era && best.Index >= d.final || slices.ContainsFunc(p.Disks, func(d Disk) bool { return d.Full })
		if canFill && !d.isStranded && !p.isBehind(d) {
			return d.Server
		}
	}
	return 0
}

func (p *rescue) newestReceipt() (best ranking.Rank) {
	for _, d := range p.Disks {
		if d.State != seatFrozen && d.Receipt.Compare(best) > 0 {
			best = d.Receipt
		}
	}
	return best
}

// isBehind reports whether another disk has a receipt beyond the end of this one's ledger.
func (p *rescue) isBehind(d Disk) bool {
	best := p.newestReceipt()
	return d.end < best.Index && best.Era >= p.Era
}

// CheckGathered returns an error if some ledger goes on beyond the best base, and a server that could use more has yet to learn that there is no more to be had of it.
// No time that passes ends the wait, since a slow server and an empty one are alike until it answers.
func (h ShardStatus) CheckGathered(c *charter.Charter, gone ...charter.ID) error {
	h.Disks = slices.DeleteFunc(slices.Clone(h.Disks), func(d Disk) bool { return d.State == seatFrozen || slices.Contains(gone, d.Server) })
	best := h.best()
	for _, d := range h.Disks {
		if canUseMore := d.isStranded || d.Server == best.Server && d.Base.Index > 0 && !d.hasAll; !canUseMore {
			continue
		}
		for _, other := range h.Disks {
			stamp, isAnswered := d.exhausted[other.Server]
			if h.GoesFurther(other) && other.Server != d.Server && (!isAnswered || stamp != other.stamp) {
				return fmt.Errorf("%s has yet to take what %s has of shard %d: see that both are upgraded and reach each other, and try again", c.Called(d.Server), c.Called(other.Server), h.Shard)
			}
		}
	}
	return nil
}

// reseat returns servers of three firms that answer, of which the first has the best disk, and that disk's base.
func (p *rescue) reseat() (seats []string, base ranking.Rank) {
	best := p.best()
	order := slices.Concat([]charter.ID{best.Server}, p.charter.Candidates(p.Shard), p.charter.Active())
	if best.Base.Index == 0 { // a copy with a ledger never begins an empty era, so those come last
		order = append(p.withoutDisks(order, func(d Disk) bool { return d.hasEntries }), order...)
	}
	chosen := p.ofThreeFirms(order)
	// One copy that freezes is replaced like any member. Two would cost another amendment.
	if len(chosen) == charter.Seats && len(p.withoutDisks(chosen[1:], p.mayFreeze)) == 0 {
		chosen = p.ofThreeFirms(slices.Concat(chosen[:2], p.withoutDisks(order, p.mayFreeze), order))
	}
	for _, id := range chosen {
		seats = append(seats, p.charter.Called(id))
	}
	return seats, best.Base
}

// mayFreeze reports whether a disk has more than the best base, or has missed a `recover` that the best disk has not.
func (p *rescue) mayFreeze(d Disk) bool {
	return p.GoesFurther(d) || d.Receipt.Index > 0 && d.Receipt.Era < p.best().Receipt.Era
}

// withoutDisks returns those of some servers that have no disk which passes a test.
func (p *rescue) withoutDisks(servers []charter.ID, test func(Disk) bool) []charter.ID {
	return slices.DeleteFunc(slices.Clone(servers), func(id charter.ID) bool {
		return slices.ContainsFunc(p.Disks, func(d Disk) bool { return d.Server == id && test(d) })
	})
}

// ofThreeFirms returns the first of some servers that can take a seat, one for each of up to three firms.
func (p *rescue) ofThreeFirms(order []charter.ID) (chosen []charter.ID) {
	best, firms := p.best(), map[charter.Firm]bool{}
	for _, id := range order {
		if len(chosen) == charter.Seats || !p.status.answers(id) || p.isGone(id) || slices.Contains(p.Frozen, id) && id != best.Server {
			continue
		}
		if firm := p.charter.Member(id).Firm; !firms[firm] {
			firms[firm], chosen = true, append(chosen, id)
		}
	}
	return chosen
}
