package charter

import (
	"math"
	"slices"
)

// A spreader keeps each shard's copies in as many sites as three servers of three firms can be in.
// In a union without sites it accepts every home, so that placement is as it was before there were any.
type spreader struct {
	c *Charter
	// kinds are enough servers to stand for all: up to three for each site and for each firm. If any other
	// server would suit two members, so does one of those three, since the two can rule out only two.
	kinds []ID
	least int // the least [Crowding] that any home can have
}

func newSpreader(c *Charter, active []ID) *spreader {
	type kind struct {
		firm Firm
		site string
	}
	sp, seen, ofFirm, inSite := &spreader{c: c}, map[kind]bool{}, map[Firm]int{}, map[string]int{}
	for _, id := range active {
		m := c.Member(id)
		if k := (kind{m.Firm, m.Site}); !seen[k] && ofFirm[m.Firm] < Seats && (m.Site == "" || inSite[m.Site] < Seats) {
			sp.kinds, seen[k] = append(sp.kinds, id), true
			ofFirm[m.Firm]++
			inSite[m.Site]++
		}
	}
	for sp.least < Seats && !sp.canComplete([Seats]ID{}) {
		sp.least++
	}
	return sp
}

// canComplete reports whether a home's empty seats can be filled so that it is spread as well as any.
func (sp *spreader) canComplete(home [Seats]ID) bool {
	var sites [Seats]string
	for seat, id := range home {
		if id != 0 {
			sites[seat] = sp.c.Member(id).Site
		}
	}
	if Crowding(sites[:]...) > sp.least {
		return false
	}
	empty := slices.Index(home[:], 0)
	return empty < 0 || slices.ContainsFunc(sp.kinds, func(id ID) bool { return sp.suits(id, home, empty) })
}

// suits reports whether a server may take a seat of a home, by its firm and its site.
func (sp *spreader) suits(id ID, home [Seats]ID, seat int) bool {
	home[seat] = id
	return sp.c.fits(id, others(home, seat)) && sp.canComplete(home)
}

// vacate empties as few seats as it takes for each home to be spread. It keeps the leader if it can, and otherwise relieves the busiest.
func (m *mover) vacate() {
	for s, home := range m.home {
		if m.canComplete(home) {
			continue
		}
		best, least := home, math.MaxInt
		for emptied := 1; emptied < 1<<Seats; emptied++ {
			rest, cost := home, 0
			for seat, id := range home {
				if emptied&(1<<seat) != 0 {
					rest[seat] = 0
					cost += (Seats+count(seat == 0))*Seats*len(m.home) - m.load[id] // no load is above the number of shards
				}
			}
			if cost < least && m.canComplete(rest) {
				best, least = rest, cost
			}
		}
		for seat, id := range home {
			m.load[id] -= count(best[seat] != id)
		}
		m.home[s] = best
	}
}

// standInsBySite returns a home's successors in a union with sites: of each other firm at most one server. Each is in a site
// that has the fewest candidates so far, so that one is left outside any site. Among those it is the next after the leader, round the ring.
func (c *Charter) standInsBySite(home [Seats]ID) (next []ID) {
	firms, inSite := map[Firm]bool{}, map[string]int{}
	take := func(m *Member) {
		firms[m.Firm] = true
		inSite[m.Site] += count(m.Site != "")
	}
	for _, id := range home {
		take(c.Member(id))
	}
	circle := c.layout.ring
	start := slices.IndexFunc(circle, func(p stop) bool { return p.id == home[0] })
	for Seats+len(next) < MaxCandidates {
		var best *Member
		for i := range circle {
			if m := c.Member(circle[(start+i)%len(circle)].id); !firms[m.Firm] && (best == nil || inSite[m.Site] < inSite[best.Site]) {
				best = m
			}
		}
		if best == nil {
			break
		}
		take(best)
		next = append(next, best.ID)
	}
	return next
}
