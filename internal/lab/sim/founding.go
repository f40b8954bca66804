package sim

import (
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/server"
)

// initialised takes the outcome of `ledgerwatch init` on a server's next disk.
func (m *member) initialised(err error) {
	if err != nil {
		m.w.breach(noError, "%s cannot be initialised: %v", m, err)
	}
}

// hasLog reports whether an honest server runs, and has some of a shard's log.
func (m *member) hasLog(shard charter.Shard) bool {
	p := m.process
	return p != nil && p.replicas[shard] != nil && p.replicas[shard].End().Index > 0
}

func (w *world) anyHasLog(shard charter.Shard, seats [charter.Seats]charter.ID) bool {
	return slices.ContainsFunc(seats[:], func(id charter.ID) bool { return w.member(id).hasLog(shard) })
}

// withKeeper gives a seat to a former holder that has kept its copy, if none of those named has a log.
func (w *world) withKeeper(shard charter.Shard, seats [charter.Seats]charter.ID) [charter.Seats]charter.ID {
	i := slices.IndexFunc(w.servers, func(m *member) bool { return m.hasLog(shard) && m.standing() == charter.Active })
	if i < 0 || w.anyHasLog(shard, seats) {
		return seats
	}
	keeper := w.servers[i]
	sameFirm := slices.IndexFunc(seats[:], func(id charter.ID) bool { return w.member(id).Firm == keeper.Firm })
	seats[max(sameFirm, 0)] = keeper.ID
	return seats
}

// markIfLost does what the operators' guide says before a waiver for a shard of which none of the servers that it
// names has a log: each stops, runs `init --shard`, and starts again.
func (w *world) markIfLost(shard charter.Shard, seats [charter.Seats]charter.ID) {
	if w.anyHasLog(shard, seats) {
		return
	}
	w.logf("shard %d is to start again empty", shard)
	w.count("shards started again empty")
	for _, id := range seats {
		m := w.member(id)
		w.crash(m, 0)
		m.initialised(server.MarkLost(m.nextDisk, w.charter, id, shard))
	}
}
