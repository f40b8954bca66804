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

// markIfLost does what the operators' guide says before a waiver for a shard of which none of the servers that it
// names has a log: each stops, runs `init --shard`, and starts again.
func (w *world) markIfLost(shard charter.Shard, seats [charter.Seats]charter.ID) {
	hasLog := func(id charter.ID) bool {
		p := w.member(id).process
		return p != nil && p.replicas[shard] != nil && p.replicas[shard].End().Index > 0
	}
	if slices.ContainsFunc(seats[:], hasLog) {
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
