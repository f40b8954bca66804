package member

import (
	"time"

	"quayside.example/ledgerwatch/internal/closing"
	"quayside.example/ledgerwatch/internal/server/policy"
	"quayside.example/ledgerwatch/internal/storage/fetch"
	"quayside.example/ledgerwatch/reference"
)

// A shard goes home as soon as its returning server has caught up. The shards that move together share the council's blocks and
// the servers' syncs, so to move a few at a time would only make the trouble last longer. See journal/checks-under-load.md.

// awaitTurn decides whether a server with no seat keeps quiet about having caught up. It never does towards a shard that needs it.
func (s *standing) awaitTurn(now time.Duration) {
	m := s.m
	s.awaitsTurn = false
	if m.state != Outside || !m.filler.hasCaughtUp() || s.lacksRecords() {
		return
	}
	lineup, ok := s.lineup(&m.epoch.Seats)
	if !ok || s.self < 0 || s.recovery() != nil {
		return
	}
	v := s.view(lineup, now)
	if v.Broken() {
		return
	}
	if s.awaitsTurn = s.wouldCostVersions(lineup); s.awaitsTurn {
		return
	}
	v.Full |= policy.Only(s.self)
	next, _ := policy.Decide(v)
	// While it catches up with other shards its vouches would lag, and it would lose the seat again.
	s.couldGoHome.runWhile(next.Seats.Has(s.self), now)
	isEarly := m.srv.Fetches.IsBusy(now) && now-s.couldGoHome.since < awaitsOthersFor
	s.awaitsTurn = !s.couldGoHome.isRunning || isEarly
}

// wouldCostVersions reports whether this server lacks old versions, and could take the seat of a member that may have them.
func (s *standing) wouldCostVersions(now policy.Lineup) (would bool) {
	for i := range (now.Seats &^ policy.Home).All() {
		would = would || s.places[i].report.Report == nil || s.places[i].is(closing.Whole)
	}
	return would && s.m.copy.VersionsWant() != nil
}

// stepToBase fetches in one answer the few entries that a server which has caught up still lacks.
// To go by the newest receipt, as a stand-in does, would leave a gap, and the shard would wait for three round trips or more.
func (f *filler) stepToBase(from fetch.Source) {
	m := f.m
	stretch := fetch.Stretch{To: m.epoch.Base, Floor: m.copy.Final().Index, Likely: m.copy.Head().Index, Own: m.copy, OneAnswer: true}
	f.fetch.Entries(from, stretch, func(entries []*reference.Entry, _ bool) {
		joins := len(entries) > 0 && m.copy.Has(entries[0].Before())
		if joins {
			m.splice(entries)
		}
		f.ended(joins)
	})
}
