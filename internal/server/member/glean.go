package member

import (
	"encoding/binary"
	"hash/fnv"
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/storage/fetch"
	"quayside.example/ledgerwatch/internal/transport"
)

// A gleaning is how a server makes sure that no other has more to give it, while a shard lacks its records and nothing else gets it further.
// It asks one server after another for all that could help. Nobody is advised to give up a write until that has been answered in full, and in vain.
type gleaning struct {
	dueAt    time.Duration
	round    []charter.ID // those that it has yet to ask
	stranger int          // counts through the servers that have no place

	from   charter.ID // the one that it is asking, or 0
	stamps []uint64   // of its answers so far

	// exhausted has the stamp of each source that has had nothing for this copy, while that had the stamp own.
	own       uint64
	exhausted map[charter.ID]uint64
}

// stamp returns a number, never 0, that changes whenever the server may have more to give, or could take more.
func (m *Member) stamp() uint64 {
	after, to, _ := m.copy.Gap()
	extent := []uint64{m.epoch.Number, m.copy.Ran().Index, after.Index, to.Index, m.copy.Final().Index, m.copy.Head().Index, uint64(len(m.filler.waypoints)), 0}
	if m.filler.nearest != nil {
		extent[len(extent)-1] = m.filler.nearest.Vouches[0].Point.Index
	}
	if m.filler.salvaged != nil {
		extent = append(extent, m.filler.salvaged.Point().Index)
	}
	h := fnv.New64a()
	_ = binary.Write(h, binary.BigEndian, extent) // a hash takes anything
	return h.Sum64() | 1
}

// exhausted returns the sources that are known to have nothing for the copy as it is now.
func (f *filler) exhausted() map[charter.ID]uint64 {
	if f.gleaning.own != f.m.stamp() {
		return nil
	}
	return f.gleaning.exhausted
}

// gleans reports whether the shard lacks its records, and this copy could use more than it has.
func (f *filler) gleans() bool {
	m := f.m
	isOfUse := m.isSeated() && !m.hasBase() || m.copy.HeldIndex() > 0 || m.copy.Ran().Index > 0
	return isOfUse && !m.isFull() && m.standing.lacksRecords()
}

// glean asks the next server of a round, and reports whether it has.
func (f *filler) glean(now time.Duration) bool {
	m, g := f.m, &f.gleaning
	g.from, g.stamps = 0, nil
	if !f.gleans() {
		*g, f.fetch.Credential = gleaning{dueAt: now + gleanEvery}, nil
		return false
	}
	f.fetch.Credential = f.formerSeat()
	if own := m.stamp(); own != g.own {
		g.own, g.exhausted, g.dueAt = own, map[charter.ID]uint64{}, now+gleanEvery
	}
	if len(g.round) == 0 && now >= g.dueAt {
		g.round = f.nextRound(now)
	}
	if len(g.round) == 0 {
		return false
	}
	g.from, g.round = g.round[0], g.round[1:]
	if m.standing.placeOf(g.from) < 0 && m.epoch.Number > 0 { // nobody else tells it
		m.srv.Out.Tell(transport.Peer{Member: g.from}, m.epoch)
	}
	from := fetch.Source{Server: g.from, Urgent: true, Wait: 2 * m.srv.Peers.Timeout(), Stamped: func(s uint64) { g.stamps = append(g.stamps, s) }}
	if m.isSeated() && !m.hasBase() {
		f.reachBase(from)
	} else {
		f.fetch.Newest(from, m.srv.Checker, func(final *epoch.Final) { f.gather(from, final) })
	}
	return true
}

// nextRound returns each server with a place that is heard, and a few others, since any may once have been a member.
func (f *filler) nextRound(now time.Duration) (round []charter.ID) {
	m, servers := f.m, f.m.srv.Checker.Charter().Servers()
	for _, p := range m.standing.places {
		if p.peer != nil && !p.peer.IsSilent(now) {
			round = append(round, p.id)
		}
	}
	for range min(strangersInRound, len(servers)) {
		f.gleaning.stranger++
		if id := servers[f.gleaning.stranger%len(servers)]; id != m.srv.Self.Server && m.standing.placeOf(id) < 0 {
			round = append(round, id)
		}
	}
	return round
}

// gleaned ends the questions to one server, unless it has just supplied a part of the gap.
func (f *filler) gleaned(succeeded bool) {
	m, g := f.m, &f.gleaning
	g.dueAt = m.srv.Now() + gleanEvery
	if succeeded {
		f.misses, f.notBefore, f.supplier, f.encores = 0, 0, g.from, turnLength
		return
	}
	f.noteNoNews(g.from)
	if stamps := slices.Compact(g.stamps); len(stamps) == 1 && stamps[0] != 0 && m.standing.lacksRecords() {
		g.exhausted[g.from] = stamps[0]
	}
}
