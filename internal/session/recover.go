package session

import (
	"cmp"
	"maps"
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/recovery/ranking"
	"quayside.example/ledgerwatch/reference"
)

// A Disk is what one server that answers has of a shard that does not serve.
type Disk = ranking.Disk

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
			if seat.State == seatLost || seat.State == seatFrozen || seat.HoldsBack {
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
	return slices.Contains([]Cause{GoneBack, Frozen, MembersAway}, h.Cause) || !h.Serving && (v.lost(h) != nil || v.hasOnlyStandIns(h) || v.isHeldBack(h))
}

func (v *survey) isHeldBack(h *ShardStatus) bool {
	return v.where(h.Members[:], func(r *report) bool { return r.seat(h.Shard).HoldsBack }) != nil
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

// rankDisks adds to a shard's status what is left of it.
func (v *survey) rankDisks(c *charter.Checker, h *ShardStatus) {
	var accounts []ranking.Account
	for _, id := range slices.Sorted(maps.Keys(v.reports)) {
		r := v.reports[id]
		account := ranking.Account{Server: id, Starting: r.Starting, Clock: r.Clock}
		if seat, isListed := r.seats[h.Shard]; isListed {
			account.Seat = new(seat)
		}
		accounts = append(accounts, account)
	}
	left := h.left()
	left.Rank(c, accounts)
	h.Disks, h.unknown = left.Disks, left.Unknown
}

func (h *ShardStatus) left() ranking.Survey {
	return ranking.Survey{Shard: h.Shard, Epoch: h.Epoch, Era: h.Era, Members: h.Members, Disks: h.Disks, Unknown: h.unknown}
}

// A rescue works out one shard's `recover`. The advice and the checks before signing both go by it.
type rescue struct {
	ShardStatus
	charter *charter.Charter
	status  *Status
	gone    []charter.ID
	// undelivered are the servers that answer, and whose disks are left out all the same.
	undelivered []charter.ID
}

func (s *Status) rescue(c *charter.Charter, h ShardStatus, gone []charter.ID) *rescue {
	p := &rescue{ShardStatus: h, charter: c, status: s, gone: gone}
	p.undelivered = h.left().Without(p.isGone).Undelivered(c)
	if r := cmp.Or(p.restore(), p.heldBack()); r != nil { // the firms have decided that already
		p.undelivered = append(p.undelivered, r.Without...)
	}
	left := h.left().Without(p.isLeftOut)
	p.Disks, p.unknown = left.Disks, left.Unknown
	return p
}

func (p *rescue) isGone(id charter.ID) bool {
	return slices.Contains(p.gone, id) || p.charter.Member(id).Standing == charter.Evicted
}

func (p *rescue) isLeftOut(id charter.ID) bool {
	return p.isGone(id) || slices.Contains(p.undelivered, id)
}

// passedOver returns the servers that are left out, and for which those that a `recover` names would otherwise wait.
func (p *rescue) passedOver(base reference.Point) (ids []charter.ID) {
	for _, o := range p.status.Shards[p.Shard].left().Objections(p.charter, base) {
		ids = append(ids, o.Server)
	}
	for _, d := range p.Disks { // a rogue may tell only servers that it has more
		ids = append(ids, slices.DeleteFunc(slices.Clone(d.Awaits), func(id charter.ID) bool { return !p.status.answers(id) })...)
	}
	slices.Sort(ids)
	return slices.DeleteFunc(slices.Compact(ids), func(id charter.ID) bool {
		return !p.isLeftOut(id) || p.charter.Member(id).Standing == charter.Evicted || p.charter.AwaitsUpgrade()
	})
}

func (h *ShardStatus) hasFullSurvivor() bool {
	return h.Cause != GoneBack && h.left().HasFullCloser()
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
		if !p.isLeftOut(id) && !p.hasDiskOf(id) {
			return false
		}
	}
	isKnown := !slices.ContainsFunc(p.Disks, func(d Disk) bool { return d.Unshown })
	closers := p.left().Closers()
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

// lackingRoom returns the servers that would give no consent to a seat.
func (s *Status) lackingRoom() (ids []charter.ID) {
	for _, server := range s.Servers {
		if server.lacksRoom {
			ids = append(ids, server.ID)
		}
	}
	return ids
}

func (p *rescue) best() Disk { return p.left().Best() }

// GoesFurther reports whether one of the disks says that its ledger goes on beyond the best base, or is final beyond that one's receipt.
func (h *ShardStatus) GoesFurther(d Disk) bool { return h.left().GoesFurther(d) }

func (p *rescue) survivor() charter.ID { return p.left().Survivor() }

// CheckGathered returns an error if some ledger goes on beyond the best base, and a server that could use more has yet to learn that there is no more to be had of it.
func (h ShardStatus) CheckGathered(c *charter.Charter, gone ...charter.ID) error {
	return firstOf(h.left().Without(func(id charter.ID) bool { return slices.Contains(gone, id) }).Ungathered(c))
}

func firstOf(objections []ranking.Objection) error {
	if len(objections) == 0 {
		return nil
	}
	return objections[0].Why
}

// reseat returns servers of three firms that answer, of which the first has the best disk, and that disk's base.
func (p *rescue) reseat() (seats []string, base ranking.Rank) {
	best := p.best()
	others := slices.Concat(p.charter.Candidates(p.Shard), p.charter.Active())
	order := slices.Concat([]charter.ID{best.Server}, without(others, p.status.lackingRoom()), others)
	if best.Base.Index == 0 { // a copy with a ledger never begins an empty era, so those come last
		order = append(p.withoutDisks(order, func(d Disk) bool { return d.HasEntries }), order...)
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
		if len(chosen) == charter.Seats || !p.status.answers(id) || p.isLeftOut(id) || slices.Contains(p.Frozen, id) && id != best.Server {
			continue
		}
		if firm := p.charter.Member(id).Firm; !firms[firm] {
			firms[firm], chosen = true, append(chosen, id)
		}
	}
	return chosen
}
