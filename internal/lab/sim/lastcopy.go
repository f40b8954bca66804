package sim

import (
	"cmp"
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
)

// A shard stops if a waiver has left out a copy with writes that it lacks, and a second holder cannot answer for those. No server can
// tell whether they were confirmed (journal/bug-l96-waiver-leaves-out-the-last-honest-copy.md). So the oracle demands that the status
// names that copy, that the run bears it out, and that all else follows once the firms have seated its server, or have evicted a rogue.

// checkLastCopies has the firms do that for a stop that lasts.
func (r *recovery) checkLastCopies() {
	for shard := range charter.Shard(r.shards) {
		probe, formers := &r.probes[shard], r.charter.Formers(shard, 0)
		i := slices.IndexFunc(formers, func(f charter.Former) bool { return r.stoppedFor(shard, f) && r.mayBeLastCopy(shard, f) })
		if i < 0 {
			probe.stoppedAt = 0
			continue
		}
		r.lacks(serves, "shard %d has stopped for the copy on %s", shard, r.member(formers[i].ID))
		if probe.stoppedAt = cmp.Or(probe.stoppedAt, r.now); r.now-probe.stoppedAt >= rescueAfter/2 { // before they would try anything else
			r.endStop(shard, formers[i])
			probe.stoppedAt, probe.servedAt, r.deadline, r.settleBy = 0, r.now, r.now+recoveryLimit, r.now+recoveryLimit
			return // a new server may be yet to start
		}
	}
}

func (r *recovery) endStop(shard charter.Shard, f charter.Former) {
	keeper, seats := r.member(f.ID), r.charter.Seats(shard)
	if r.logf("shard %d has stopped for the copy on %s", shard, keeper); keeper.rogue {
		r.count("rogues evicted that a shard has stopped for (H184)")
		r.evictServer(keeper)
		return
	}
	r.count("waivers that seat a copy which another had left out")
	stranger := slices.IndexFunc(seats[:], func(id charter.ID) bool { return !slices.Contains(f.Roster.Seats[:], id) })
	r.waive(shard, r.charter.Refilled(seats, max(stranger, 0), []charter.ID{f.ID}))
}

// stoppedFor reports whether an honest holder's status names a former that the charter still leaves out, and has not evicted.
func (r *recovery) stoppedFor(shard charter.Shard, f charter.Former) bool {
	if _, seated := r.charter.SeatOf(shard, f.ID); seated || !r.charter.LeftOut(shard, f) || r.member(f.ID).standing() == charter.Evicted {
		return false
	}
	return slices.ContainsFunc(r.running(r.seats(shard)), func(p *process) bool {
		return slices.Contains(p.status().Arbiters, frame.Wait{Shard: shard, For: f.ID, Lost: true})
	})
}

// mayBeLastCopy reports whether another of a former's roster has failed. An honest former must also have a write that an honest holder lacks.
func (r *recovery) mayBeLastCopy(shard charter.Shard, f charter.Former) bool {
	keeper := r.member(f.ID)
	failed := func(id charter.ID) bool {
		m := r.member(id)
		return m != keeper && (m.lostDisk || m.lostPower || r.silent(id))
	}
	if !slices.ContainsFunc(f.Roster.Seats[:], failed) {
		return false
	} else if keeper.rogue {
		return true
	}
	last := keeper.lastingLog(shard)
	for last != nil && last.write.Op == 0 {
		last = last.parent
	}
	return last != nil && slices.ContainsFunc(r.honest(r.seats(shard)), func(m *member) bool { return !m.lastingLog(shard).includes(last) })
}
