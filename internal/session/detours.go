package session

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
)

// A round needs two members' claims. Where a lost link keeps it from them, a member that it can reach passes the ask on.

// A way is how an ask gets to a server: directly, unless a detour names the server.
type way struct{ first, detour charter.ID }

// waysTo returns the ways by which a part asks the server in a seat. The direct one finds out when the link is back.
func (s *Session) waysTo(p *part, seat int, now time.Duration) []way {
	servers := p.epoch.Seats.Servers()
	ways := []way{{first: servers[seat]}}
	if !s.isLost(servers[seat], now) {
		return ways
	}
	reached := slices.DeleteFunc(servers[:], func(id charter.ID) bool { return s.isLost(id, now) })
	if areEnough := len(reached) >= 2 && p.tries == 0; !areEnough && len(reached) > 0 {
		ways = append(ways, way{reached[p.tries%len(reached)], ways[0].first})
	}
	return ways
}

// isLost reports whether there seems to be no link to a server. One that is merely busy says something now and then.
func (s *Session) isLost(id charter.ID, now time.Duration) bool {
	p := s.peer(id)
	return p.down || now < p.doubtedUntil && now-p.heardAt > busyClaimsPatience
}

// sealedPartOf returns what counts of claims that have come by a detour.
//
// Attack: the member between makes up the other's unsigned word, and so seems to be two that agree. Defence: that word is dropped.
// Only Stirred is kept, which any one member may say.
func sealedPartOf(f *frame.Claims) *frame.Claims {
	sealed := *f
	sealed.Declines = slices.DeleteFunc(slices.Clone(f.Declines), func(d frame.Decline) bool { return d.Why != frame.Stirred })
	sealed.Claims = slices.Clone(f.Claims)
	for i := range sealed.Claims {
		sealed.Claims[i].Settled = f.Query.Through
	}
	return &sealed
}

// A member declines a fresh revision that may lie below its shard's answered writes. But no claim says that it was asked for as fresh.
//
// Attack: the member between passes the ask on as for an old revision. Defence: the client reads that shard's clock itself, once.
// Every write since then was answered only after the union's time had passed it, and so lies below any fresh revision.

// checkClock reads a shard's clock, unless that has been done or is under way.
func (s *Session) checkClock(h *shard) {
	if h.checkedClock != 0 || h.isCheckingClock {
		return
	}
	h.isCheckingClock = true
	s.readClock(h.id, starvedPatience, func(result *Result, err error) {
		if h.isCheckingClock = false; err == nil {
			h.checkedClock = max(result.Index, 1)
		}
	})
}

// admitsDetour reports whether a round may take claims that have come by a detour.
func (r *round) admitsDetour(f *frame.Claims) bool {
	isInDoubt := func(m frame.Claim) bool {
		p := r.byShard[m.Shard]
		return p != nil && (r.s.shards[p.Shard].checkedClock == 0 || r.s.shards[p.Shard].checkedClock > r.Query.Through)
	}
	return !r.Fresh || !slices.ContainsFunc(f.Claims, isInDoubt)
}
