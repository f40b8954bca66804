package member

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
)

// mostReserves bounds the servers that are tried beyond a shard's candidates. Each is pinged from then on.
const mostReserves = 16

// callReserve gives a place to a server that is no candidate, while two members run and no candidate of a third firm does.
func (s *standing) callReserve(now time.Duration) {
	if len(s.complaints) == 0 && s.reserve == 0 {
		return
	}
	if id := s.chooseReserve(now); id != s.reserve {
		s.reserve = id
		s.layOut()
	}
}

// chooseReserve returns 0 if none is needed. Both members try the same servers in the same order, and so ask the same one.
func (s *standing) chooseReserve(now time.Duration) charter.ID {
	var firms []charter.Firm
	members := 0
	for i, p := range s.places {
		isMember := s.m.epoch.Seats.Has(p.id)
		if p.id == s.reserve && !isMember || i != s.self && (p.peer.IsSilent(now) || p.peer.Exposed) {
			continue
		}
		if !slices.Contains(firms, s.firms[i]) {
			firms = append(firms, s.firms[i])
		}
		if isMember {
			members++
		}
	}
	if len(firms) >= charter.Seats || members < 2 || !s.m.isSeated() {
		return 0
	}
	union := s.m.srv.Checker.Charter()
	servers := union.Active()
	first, _ := slices.BinarySearch(servers, union.Home(s.m.shard)[0])
	for i, tried := 0, 0; i < len(servers) && tried < mostReserves; i++ {
		id := servers[(first+i)%len(servers)]
		if id != s.reserve && s.placeOf(id) >= 0 || slices.Contains(firms, union.Member(id).Firm) {
			continue
		}
		if peer := s.m.srv.Peers.Watch(id, now); !peer.IsSilent(now) && !peer.Exposed {
			return id
		}
		tried++
	}
	return 0
}
