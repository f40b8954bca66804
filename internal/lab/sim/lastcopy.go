package sim

import (
	"cmp"
	"maps"
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/gateway"
)

// A shard stops if a waiver has left out a copy with writes that it lacks, and a second holder cannot answer for those. No server can
// tell whether they were confirmed (journal/bug-l96-waiver-leaves-out-the-last-honest-copy.md). So the oracle demands that the status
// names that copy, that the run bears it out, and that all else follows once the firms have seated its server, or have evicted a rogue.

// maxRemedies is how often the firms end such a stop of one shard: once for each holder that a waiver can leave out.
const maxRemedies = charter.Seats

// checkLastCopies has the firms do that for a stop that lasts. Only an amendment that they have signed gives the union more time.
func (r *recovery) checkLastCopies() {
	for shard := range charter.Shard(r.shards) {
		probe, formers := &r.probes[shard], r.charter.Formers(shard, 0)
		i := slices.IndexFunc(formers, func(f charter.Former) bool { return r.stoppedFor(shard, f) && r.mayBeLastCopy(shard, f) })
		if i < 0 {
			probe.stoppedAt = 0
			continue
		}
		r.lacks(serves, "shard %d has stopped for the copy on %s", shard, r.member(formers[i].ID))
		probe.stoppedAt = cmp.Or(probe.stoppedAt, r.now)
		lasts := r.now-probe.stoppedAt >= rescueAfter/2 // before they would try anything else
		if lasts && probe.remedies < maxRemedies && r.endStop(shard, r.member(formers[i].ID)) {
			probe.remedies++
			probe.stoppedAt, probe.servedAt, r.deadline, r.settleBy = 0, r.now, r.now+recoveryLimit, r.now+recoveryLimit
			return // a new server may be yet to start
		}
	}
}

// endStop evicts a rogue, or signs the waiver that the status names. It reports whether the firms have signed anything.
func (r *recovery) endStop(shard charter.Shard, keeper *member) bool {
	version := r.charter.Version()
	if r.logf("shard %d has stopped for the copy on %s", shard, keeper); keeper.rogue {
		r.count("rogues evicted that a shard has stopped for (H184)")
		r.evictServer(keeper)
	} else if seats, named := gateway.SeatsForMissedMove(r.charter, shard, r.statuses()); named {
		r.count("waivers that seat a copy which another had left out")
		r.seatLastCopy(shard, seats)
		r.demandBack(shard, keeper)
	}
	return r.charter.Version() > version
}

// seatLastCopy signs that waiver. It is there to keep confirmed writes, so the holder that it unseats is no further failed seat.
// It undoes all that was written without the copy, also once every server had caught up. That is conceded if it is unconfirmed, and two seats had failed.
func (r *recovery) seatLastCopy(shard charter.Shard, seats [charter.Seats]charter.ID) {
	d := &r.damage[shard]
	losses, allUntil := maps.Clone(d.losses), d.allUntil
	if d.unconfirmedUntil != 0 {
		d.unconfirmedUntil = max(d.unconfirmedUntil, r.now)
	}
	r.waive(shard, seats)
	d.losses, d.allUntil = losses, allUntil
}

// demandBack has later reads show the confirmed writes of a copy that has been seated again, however many seats had failed.
// That takes a copy which has them all, as no holder gives up one confirmed write for another.
func (r *recovery) demandBack(shard charter.Shard, keeper *member) {
	if _, seated := r.charter.SeatOf(shard, keeper.ID); !seated || r.damage[shard].contested {
		return
	}
	var kept []*operation
	for e := keeper.lastingLog(shard); e != nil; e = e.parent {
		if o := r.confirmedAs(shard, e); o != nil {
			kept = append(kept, o)
		}
	}
	lacked := func(o *operation) bool {
		return o.shard == shard && o.wrote() && o.confirmed() && !slices.Contains(kept, o)
	}
	if slices.ContainsFunc(r.load.operations, lacked) {
		return
	}
	for _, o := range kept {
		r.count("confirmed writes that a last copy must bring back")
		o.dueBackAt = r.now
	}
}

// statuses returns as much of a poll as that waiver depends on. No rogue answers it.
func (r *recovery) statuses() (servers []client.ServerStatus) {
	for _, m := range r.servers {
		s := client.ServerStatus{ID: m.ID, State: r.steward.process.disputes().State(m.ID).String()}
		if m.process != nil && !m.rogue {
			said := m.process.status()
			s.Reachable, s.Arbiters, s.Kept = true, said.Arbiters, said.Kept
		}
		servers = append(servers, s)
	}
	return servers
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

// noteMadeGood is called before a waiver. It notes the holders that have all their writes and await nobody's word, whatever befell them earlier.
// That goes by their own status, which can only take an excuse away.
func (w *world) noteMadeGood(shard charter.Shard) {
	roster := w.charter.Roster(shard)
	for _, m := range w.honest(w.seats(shard)) {
		if m.process == nil || m.process.checker.Charter().Roster(shard) != roster {
			continue
		}
		said := m.process.status()
		waits := slices.ContainsFunc(said.Arbiters, func(wait frame.Wait) bool { return wait.Shard == shard })
		if slices.Contains(said.Intact, shard) && slices.Contains(said.Whole, shard) && !waits {
			m.madeGood = append(m.madeGood, rosterName{shard, roster})
		}
	}
}

// mayBeLastCopy reports whether another of a former's roster has failed, and had not made that good by the waiver.
// An honest former must also have a write that an honest holder lacks.
func (r *recovery) mayBeLastCopy(shard charter.Shard, f charter.Former) bool {
	keeper := r.member(f.ID)
	failed := func(id charter.ID) bool {
		m := r.member(id)
		forgot := (m.lostDisk || m.lostPower) && !slices.Contains(m.madeGood, rosterName{shard, f.Roster})
		return m != keeper && (forgot || r.silent(id))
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
