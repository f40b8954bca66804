package sim

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/lab/rogue"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// probe has an honest client write to every shard, and then read every key that
// was ever written, which shows any write that was lost. It returns the number
// of operations that each shard still owes.
func (w *world) probe() (owed []int) {
	owed = make([]int, w.shards)
	p := cmp.Or(w.steward, pick(w, w.honest(w.clients)...)).process
	var insist func(op session.Op, then func())
	insist = func(op session.Op, then func()) {
		shard := w.shardOf(string(op.Key))
		owed[shard]++
		p.perform(op, 10*sec, func(r *session.Result) {
			p.after(0, func() {
				if owed[shard]--; r == nil {
					insist(op, then)
				} else {
					then()
				}
			})
		})
	}
	for shard := range charter.Shard(w.shards) {
		owed[shard]++
		p.after(afterglow, func() {
			owed[shard]--
			insist(session.Op{Kind: replica.Put, Key: w.freshKey(shard)}, func() {
				written := map[string]bool{}
				for _, o := range w.load.operations {
					if o.shard == shard && o.Kind != replica.Get {
						written[o.Key] = true
					}
				}
				for _, key := range slices.Sorted(maps.Keys(written)) {
					insist(session.Op{Kind: replica.Get, Key: []byte(key)}, func() {})
				}
			})
		})
	}
	return owed
}

func (w *world) freshKey(shard charter.Shard) []byte {
	for i := 0; ; i++ {
		if key := fmt.Sprint("probe", i); w.shardOf(key) == shard {
			return []byte(key)
		}
	}
}

// checkProgress demands that the probes are answered, and that every honest
// replica has caught up.
func (r *reckoning) checkProgress(owed []int) {
	for shard := range charter.Shard(r.shards) {
		var commits []uint64
		var views []string
		for _, m := range r.honest(r.seats(shard)) {
			v := m.view(shard)
			commits = append(commits, v.Commit)
			views = append(views, fmt.Sprintf("%s has term %d, leader %d, commit %d, last %d, waiting %t, below floor %t, bars an honest one %t",
				m, v.Term, v.Lead, v.Commit, v.Last, v.Waiting, v.BelowFloor, r.barsHonest(m, shard)))
		}
		// A checkpoint of the leader's appends one entry, which takes a moment to spread.
		if owed[shard] == 0 && (commits == nil || slices.Max(commits) <= slices.Min(commits)+1) {
			continue
		}
		if why := r.mustWait(shard); why != "" && r.now > r.healedAt+stillFor {
			r.exceptions["shard waits: "+why] = true
		} else {
			r.lacks(progress, "shard %d owes %d operations: %s", shard, owed[shard], strings.Join(views, "; "))
		}
	}
}

// checkRecovered demands that a server stops recovering, if all its shards are in honest hands.
func (r *reckoning) checkRecovered(owed []int) {
	troubled := func(shard charter.Shard) bool {
		return !r.serves(owed, shard) || len(r.honest(r.seats(shard))) < charter.Seats
	}
	for _, m := range r.honest(r.servers) {
		if !slices.ContainsFunc(r.charter.EverHeld(m.ID), troubled) && m.node.Status(0).Recovering > 0 {
			r.lacks(progress, "%s is still recovering", m)
		}
	}
}

// mustWait says why the threat model lets a shard stand still, if it does.
func (r *reckoning) mustWait(shard charter.Shard) string {
	seats := r.seats(shard)
	var absent []int
	for i, m := range seats {
		if m.standing() == charter.Evicted || m.rogue && (m.acting && m.order.Ends != rogue.Harmless && m.withholds() || r.exposed(m)) {
			absent = append(absent, i)
		}
	}
	vacated := r.seen.vacated[shardIndex{shard, r.charter.Roster(shard).Number}]
	// A proof waives a voucher, and an evicted server's are still taken.
	mute := len(absent) == 1 && (seats[absent[0]].rogue || seats[absent[0]].retired) && !r.exposed(seats[absent[0]])
	switch {
	case len(absent) > 1:
		return "two of its three replicas are exposed, are evicted or do not answer"
	case len(absent) == 1 && vacated != nil && vacated.Seat != absent[0]:
		return "a replica that was to stay was lost while another seat was being vacated"
	case mute && slices.ContainsFunc(seats, func(m *member) bool { return m != seats[absent[0]] && !m.view(shard).Peers[absent[0]].Vouched }):
		return "a restarted replica needs the voucher of a server that does not answer (R14)"
	case len(absent) == 1 && r.holdsFloorAlone(seats[absent[0]], shard):
		return "a replica lost its disk, and only a server that is shunned or does not answer holds its floor (R14)"
	case len(absent) == 1 && slices.ContainsFunc(r.honest(seats), func(m *member) bool { return r.doubtsOffer(m, shard, seats[absent[0]]) }):
		return "a replica needs a snapshot from one that went back to an old disk, and the third is not there to back it"
	case len(absent) == 1 && slices.ContainsFunc(seats, func(m *member) bool { return m != seats[absent[0]] && m.starves(shard) }):
		return "a rogue's flood starves its own audit, so that it acknowledges nothing, and the third does not answer"
	case r.seen.majorityLost[shard]:
		return "a rogue wiped a second of its disks"
	}
	for _, a := range r.lies {
		if a.stream.Shard == shard && a.by.Server && replica.KindOf(a.entry) == replica.KindMessage && !r.oracle.outputs[wire.Sum(a.entry)] {
			return "a false message misled a replica, and a Byzantine server is caught, not masked"
		}
	}
	return ""
}

// holdsFloorAlone reports whether one of a shard's other two replicas has a floor that
// only this server's log reaches, after one of them began again from an empty or old disk.
// It must bar no honest one, or that could be what the shard waits for.
func (w *world) holdsFloorAlone(m *member, shard charter.Shard) bool {
	others := slices.DeleteFunc(w.seats(shard), func(o *member) bool { return o == m })
	own, a, b := m.replicaOf(shard), others[0].replicaOf(shard), others[1].replicaOf(shard)
	if waived := w.charter.Roster(shard).Waiver() > 0; own == nil || a == nil || b == nil || !waived && !others[0].lostDisk && !others[1].lostDisk {
		return false
	}
	return slices.ContainsFunc(others, func(o *member) bool {
		r := o.replicaOf(shard)
		return own.Reaches(r) && !a.Reaches(r) && !b.Reaches(r) && (o.rogue || !w.barsHonest(o, shard))
	})
}

// doubtsOffer reports whether a replica that lost its disk can reach its floor only by a
// snapshot from a stream that no audit can found. That stream's server must have gone back
// to a backup, neither may have recovered since, and the third must be the absent one.
func (w *world) doubtsOffer(m *member, shard charter.Shard, absent *member) bool {
	v := m.view(shard)
	if v.Offer == nil || v.Offer.From == absent.ID || !v.BelowFloor || w.barsHonest(m, shard) {
		return false
	}
	from := w.member(v.Offer.From)
	return m.lostTogether(from, w.now) && from.amnesia[len(from.amnesia)-1].from > 0 && !from.node.Witness().FoundedBy(m.ID, shard) &&
		m.node.Witness().NeedsAgreement(chain.Stream{Server: from.ID, Incarnation: v.Offer.Incarnation, Shard: shard})
}

// starves reports whether a rogue that lost its disk floods those whose answers it needs to catch up.
func (m *member) starves(shard charter.Shard) bool {
	return m.acting && m.order.Name == "challenge-flood" && m.lostDisk && m.view(shard).BelowFloor
}

// barsHonest reports whether a replica refuses its vote to an honest one.
func (w *world) barsHonest(m *member, shard charter.Shard) bool {
	for seat, o := range w.seats(shard) {
		if !o.rogue && o.standing() != charter.Evicted && m.view(shard).Peers[seat].Barred {
			return true
		}
	}
	return false
}
