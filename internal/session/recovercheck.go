package session

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/closing"
	"quayside.example/ledgerwatch/internal/recovery/ranking"
	"quayside.example/ledgerwatch/reference"
)

// CheckRecoveries returns an error if a `recover` in the last amendment of next would lose more than it must, by the word of servers that are not gone.
// A shard or a base may be mistyped, and a better disk may have come back while the firms were signing.
func (s *Status) CheckRecoveries(next *charter.Charter, gone ...charter.ID) error {
	now := s.clock()
	for _, h := range s.Shards {
		if r := next.Recovery(h.Shard, next.Version()); r != nil && r.Epoch >= h.Epoch {
			// A server that only this amendment evicts is not gone while it answers.
			p := s.rescue(next.At(next.Version()-1), h, gone)
			if err := cmp.Or(p.check(next, r), p.checkTime(next, r, now)); err != nil {
				return err
			}
		}
	}
	return nil
}

func (p *rescue) check(next *charter.Charter, r *charter.Recovery) error {
	switch {
	case r.Epoch > p.Epoch: // it would lie in wait, for disks of which nothing is known yet
		return fmt.Errorf("the `recover` ends epoch %d of shard %d, whose newest known epoch is %d", r.Epoch, p.Shard, p.Epoch)
	case slices.ContainsFunc(r.Without, func(id charter.ID) bool { return !p.isLeftOut(id) }):
		return fmt.Errorf("the `recover` of shard %d goes on without a server that may yet supply what it has", p.Shard)
	case r.Survivor == 0:
		return cmp.Or(p.checkBase(next, reference.Point{Index: r.BaseIndex, Hash: r.BaseHash}), p.checkFirst(next, r))
	case slices.ContainsFunc(p.Disks, func(d Disk) bool { return d.Server == r.Survivor && p.left().IsBehind(d) }):
		return fmt.Errorf("another disk has writes of shard %d that the survivor %s lacks", p.Shard, next.Called(r.Survivor))
	}
	return nil
}

func (p *rescue) checkBase(next *charter.Charter, base reference.Point) error {
	isHere := func(id charter.ID) bool { return !slices.Contains(p.gone, id) }
	if p.Serving && slices.ContainsFunc(p.Members[:], isHere) {
		return fmt.Errorf("shard %d serves, and the `recover` would lose its writes", p.Shard)
	}
	if silenced := p.silenced(); len(silenced) > 0 {
		return fmt.Errorf("%s is an evicted member of shard %d, and may be back unheard (if it has its disk, name it as the survivor)", next.Called(silenced[0]), p.Shard)
	}
	for _, id := range p.Members {
		isEvicted := next.Member(id).Standing == charter.Evicted || next.DefersEviction(id)
		isGone := !isHere(id) || slices.Contains(p.undelivered, id) || isEvicted && !p.status.answers(id)
		if !isGone && !p.hasDiskOf(id) {
			return fmt.Errorf("%s is a member of shard %d, and is not known to have lost its disk", next.Called(id), p.Shard)
		}
	}
	if err := firstOf(p.left().Objections(next, base)); err != nil {
		return err
	}
	if best := p.best(); best.Server != 0 && best.Base.Point != base { // it is mistyped, or a tail that may have been abandoned
		return fmt.Errorf("the `recover` begins shard %d beyond its best disk, which is that of %s", p.Shard, next.Called(best.Server))
	}
	return nil
}

// checkFirst refuses a `recover` that can never take effect, since its first server cannot begin at its base.
func (p *rescue) checkFirst(next *charter.Charter, r *charter.Recovery) error {
	var first Disk
	if i := slices.IndexFunc(p.status.Shards[p.Shard].Disks, func(d Disk) bool { return d.Server == r.Seats[0] }); i >= 0 {
		first = p.status.Shards[p.Shard].Disks[i]
	}
	switch name := next.Called(r.Seats[0]); {
	case r.BaseIndex == 0 && first.HasEntries:
		return fmt.Errorf("%s holds a ledger of shard %d, and so cannot begin it empty: name another server first", name, p.Shard)
	case p.status.answers(r.Seats[0]) && first.End < r.BaseIndex, first.State == seatFrozen && first.Base.Index < r.BaseIndex: // a frozen copy fetches nothing
		return fmt.Errorf("%s does not hold the base of shard %d: name first the server that does", name, p.Shard)
	}
	return nil
}

// isUnderWay reports whether a `recover` in force names the best base, and three servers that answer, and waits for none that is left out. To sign it again would gain nothing.
func (p *rescue) isUnderWay() bool {
	r := p.awaitedRestore()
	if r == nil || slices.ContainsFunc(r.Seats[:], func(id charter.ID) bool { return p.isLeftOut(id) || !p.status.answers(id) }) {
		return false
	}
	return len(without(p.passedOver(p.best().Base.Point), r.Without)) == 0
}

// restore returns the `recover` with a base that servers would act on, by their clocks, or nil.
func (p *rescue) restore() *charter.Recovery {
	r := closing.Recovery(p.charter, &epoch.Epoch{Shard: p.Shard, Number: p.Epoch, Era: p.Era}, p.status.clock())
	if r == nil || r.Survivor != 0 || closing.SilencesMembers(p.charter, r, p.Members) {
		return nil
	}
	return r
}

// awaitedRestore returns that, unless a better disk has overtaken it.
func (p *rescue) awaitedRestore() *charter.Recovery {
	r := p.restore()
	if r == nil || p.checkFirst(p.charter, r) != nil || p.best().Base.Point != (reference.Point{Index: r.BaseIndex, Hash: r.BaseHash}) {
		return nil
	}
	return r
}

// heldBack returns the `recover` that has begun the epoch, if its members have yet to open that, or nil.
func (p *rescue) heldBack() *charter.Recovery {
	if !p.left().IsHeldBack() {
		return nil
	}
	return ranking.RestoreBefore(p.charter, p.Shard, p.Era, p.Epoch)
}

// holdingUp returns a server for which those that a `recover` names are waiting, or 0.
func (p *rescue) holdingUp(r *charter.Recovery) charter.ID {
	var awaited []charter.ID
	for _, d := range p.Disks {
		if slices.Contains(r.Seats[:], d.Server) {
			awaited = append(awaited, d.Awaits...)
		}
	}
	awaited = slices.DeleteFunc(awaited, func(id charter.ID) bool { return !p.charter.Is(id, charter.Server) })
	if overrun := p.left().Overrun(); r.Era == p.Era && len(overrun) > 0 {
		return overrun[0].Server
	} else if r.Era == p.Era {
		return cmp.Or(awaited...)
	}
	return cmp.Or(p.survivor(), cmp.Or(awaited...))
}

// explainRestores adds to the reason of each shard that waits for its new era.
func (s *Status) explainRestores(c *charter.Charter) {
	for i := range s.Shards {
		h := &s.Shards[i]
		if h.Serving || c.NewestRecovery(h.Shard) == nil {
			continue
		}
		p := s.rescue(c, *h, nil)
		if r := cmp.Or(p.restore(), p.heldBack()); r != nil && p.holdingUp(r) != 0 {
			h.Reason = fmt.Sprintf("amendment %d waits, since %s says that it has survived: sign any newer `recover` that `ledgerwatch charter disks` prints, and name it with --gone or evict it only to give its writes up. Otherwise %s", r.Era, c.Called(p.holdingUp(r)), h.Reason)
			continue
		}
		r := p.awaitedRestore()
		if r == nil {
			continue
		}
		named := fmt.Sprintf("%s, %s and %s", c.Called(r.Seats[0]), c.Called(r.Seats[1]), c.Called(r.Seats[2]))
		wait := fmt.Sprintf("amendment %d begins it again once %s all answer and consent", r.Era, named)
		if r.Lease > 0 {
			wait += fmt.Sprintf(", and its old members' leases have run out, within %v", r.Lease.Round(time.Second))
		}
		h.Reason = wait + "; if one of those three fails, name it with `ledgerwatch charter disks --gone`. Otherwise " + h.Reason
	}
}

// eraLead is how far a `recover` may be dated ahead of the servers' clocks. Its shards' transactions and listings wait for that time.
const eraLead = 5 * time.Second

// clock returns the median of the clocks of the servers that answer, or zero.
func (s *Status) clock() time.Time {
	var clocks []time.Time
	for _, server := range s.Servers {
		if server.Reachable {
			clocks = append(clocks, server.clock.Add(server.Age))
		}
	}
	return median(clocks)
}

// checkTime refuses a `recover` whose drafter's clock was wrong in a way that matters.
// Before version 4 of the rules, its time alone tells readers which revisions may have lost writes. So it must not be one at which the shard still served.
func (p *rescue) checkTime(next *charter.Charter, r *charter.Recovery, now time.Time) error {
	const remedy = "correct the clock of the machine that drafted it, and draft it again"
	if !now.IsZero() && r.Time.Sub(now) > eraLead {
		return fmt.Errorf("the `recover` of shard %d is dated %v ahead of the servers: %s", p.Shard, r.Time.Sub(now).Round(time.Second), remedy)
	}
	if now.Sub(r.Time) > closing.RecoveryLapse {
		return fmt.Errorf("by the servers' clocks the `recover` of shard %d has lapsed: draft it again", p.Shard)
	}
	var stops []time.Time
	for _, d := range p.Disks {
		if !d.StoppedAt.IsZero() {
			stops = append(stops, d.StoppedAt)
		}
	}
	if r.Survivor == 0 && next.Rules() < charter.FourthRules && r.Time.Before(median(stops)) {
		return fmt.Errorf("the `recover` of shard %d is dated before that is known to have stopped: %s", p.Shard, remedy)
	}
	return nil
}

func median(times []time.Time) time.Time {
	if len(times) == 0 {
		return time.Time{}
	}
	slices.SortFunc(times, time.Time.Compare)
	return times[len(times)/2]
}
