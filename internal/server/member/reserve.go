package member

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
)

// callReserve gives a place to a server that is no candidate, while two members run and no candidate of a third firm will sit.
func (s *standing) callReserve(now time.Duration) {
	if len(s.complaints) == 0 && s.reserve == 0 {
		return
	}
	if id := s.chooseReserve(now); id != s.reserve {
		s.reserve = id
		s.layOut()
	}
}

// chooseReserve returns 0 if none is needed. Both members go round the same servers, and stay with the first of which neither complains.
// If they get out of step, the one in the earlier seat decides. Each that is tried is pinged from then on.
func (s *standing) chooseReserve(now time.Duration) charter.ID {
	var firms []charter.Firm
	var asked []charter.ID
	members, isRefused := 0, false
	for i, p := range s.places {
		seat := s.m.epoch.Seats.Of(p.id)
		isUnwilling := seat < 0 && (p.ground != "" || s.isAccused(i, now))
		if p.id == s.reserve && seat < 0 {
			isRefused = isUnwilling
			continue
		}
		if i != s.self && (isUnwilling || p.peer.IsSilent(now) || p.peer.Exposed) {
			continue
		}
		if isPrompt := i == s.self || !p.peer.Stutters(); isPrompt && !slices.Contains(firms, s.firms[i]) {
			firms = append(firms, s.firms[i])
		}
		if seat >= 0 {
			members++
		}
		if seat >= 0 && seat < s.m.seat() && p.report.Report != nil {
			asked = p.report.Asks
		}
	}
	if len(firms) >= charter.Seats || members < 2 || !s.m.isSeated() {
		return 0
	}
	reserves := s.reserves(firms)
	from := max(0, slices.Index(reserves, s.reserve))
	if theirs := slices.IndexFunc(reserves, func(id charter.ID) bool { return slices.Contains(asked, id) }); theirs >= 0 {
		return reserves[theirs]
	} else if isRefused {
		from++
	}
	for i := range reserves {
		id := reserves[(from+i)%len(reserves)]
		if peer := s.m.srv.Peers.Watch(id, now); !peer.IsSilent(now) && !peer.Exposed {
			return id
		}
	}
	return 0
}

// reserves returns the servers after the shard's home that have no place of their own, and are of none of some firms.
// Those that are draining come last, the newest first.
func (s *standing) reserves(taken []charter.Firm) (ids []charter.ID) {
	union := s.m.srv.Checker.Charter()
	servers := union.Active()
	first, _ := slices.BinarySearch(servers, union.Home(s.m.shard)[0])
	draining := slices.DeleteFunc(slices.Clone(union.Servers()), func(id charter.ID) bool { return !s.m.isDraining(id) })
	slices.Reverse(draining)
	for _, id := range slices.Concat(servers[first:], servers[:first], draining) {
		if (id == s.reserve || s.placeOf(id) < 0) && !slices.Contains(taken, union.Member(id).Firm) {
			ids = append(ids, id)
		}
	}
	return ids
}
