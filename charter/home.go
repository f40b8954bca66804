package charter

import (
	"math"
	"slices"
	"sync"
)

// A layout is where one version wants the shards. It names
// active servers only. Like the founding placement it depends on no key, and any
// change to its results is a new version of the charter.
type layout struct {
	home    [][Seats]ID
	ring    ring
	nearest [][]ID // by ID: the next server of each other firm round the ring

	listed     sync.Once
	candidates [][]ID // by shard, once listed
}

// Home returns where the amendments want a shard: three active servers of three firms, its leader first.
func (c *Charter) Home(s Shard) [Seats]ID {
	if !c.has(s) {
		return [Seats]ID{}
	}
	return c.layout.home[s]
}

// A mover works out the shards' homes after an amendment.
type mover struct {
	*amending
	*spreader
	home [][Seats]ID
	load []int // by ID
	fair int
}

// cost rates a server for a seat: the lower, the better. strangers is how many new peers
// the seat would give it, and each weighs as much as a twentieth of a fair share of
// seats. Callers double it, and add 1 to break ties.
func (m *mover) cost(load, strangers int) int { return 20*load + m.fair*strangers }

// place returns the layout after the changes, having moved few seats.
func (r *amending) place() *layout {
	active := r.Active()
	m := &mover{amending: r, spreader: newSpreader(r.Charter, active), home: slices.Clone(r.layout.home), load: make([]int, len(r.members)+1), fair: Seats * r.shards / len(active)}
	was := slices.Clone(m.home)
	for s := range m.home {
		for seat, id := range m.home[s] {
			id = r.heir(id)
			m.home[s][seat] = id
			m.load[id]++
		}
	}
	m.vacate()
	m.refill(was, active)

	var circle ring
	for _, p := range r.layout.ring {
		if id := r.heir(p.id); id != 0 {
			circle = append(circle, stop{id, p.firm})
		}
	}
	for _, id := range r.added {
		if id = r.heir(id); id != 0 {
			m.share(id)
			circle = circle.with(stop{id, int(r.Member(id).Firm)})
		}
	}
	for _, id := range active {
		if r.hasNewSites && m.load[id] < m.fair {
			m.share(id)
		}
	}
	return &layout{home: m.home, ring: circle, nearest: circle.nearest(len(r.firms))}
}

// heir returns the active server that a server now is, or 0.
func (r *amending) heir(id ID) ID {
	for r.heirs[id] != 0 {
		id = r.heirs[id]
	}
	if r.Member(id).Standing != Active {
		return 0
	}
	return id
}

// refill gives each empty seat to a lightly loaded server, and among equals to
// one of the firm that had it.
func (m *mover) refill(was [][Seats]ID, active []ID) {
	peers := map[[2]ID]bool{}
	meet := func(seats [Seats]ID) {
		for i, a := range seats {
			b := seats[(i+1)%Seats]
			peers[[2]ID{a, b}], peers[[2]ID{b, a}] = true, true
		}
	}
	for _, seats := range m.home {
		meet(seats)
	}
	for s := range m.home {
		seats := &m.home[s]
		for seat := range seats {
			if seats[seat] != 0 {
				continue
			}
			stay, firm, least := others(*seats, seat), m.Member(was[s][seat]).Firm, math.MaxInt
			for _, id := range active {
				strangers := count(stay[0] != 0 && !peers[[2]ID{id, stay[0]}], stay[1] != 0 && !peers[[2]ID{id, stay[1]}])
				if cost := 2*m.cost(m.load[id], strangers) + count(m.Member(id).Firm != firm); cost < least && m.suits(id, *seats, seat) {
					seats[seat], least = id, cost
				}
			}
			m.load[seats[seat]]++
			meet(*seats)
		}
	}
}

// share gives a server seats of the most loaded ones until it has a fair
// share, and among equals so that it leads a third of its shards.
func (m *mover) share(id ID) {
	var teams [][Seats]ID
	shards, peers, leads := map[[Seats]ID][]Shard{}, make([]bool, len(m.load)), 0
	for s, seats := range m.home {
		if slices.Contains(seats[:], id) {
			peers[seats[0]], peers[seats[1]], peers[seats[2]] = true, true, true
			leads += count(seats[0] == id)
		} else if shards[seats] = append(shards[seats], Shard(s)); len(shards[seats]) == 1 {
			teams = append(teams, seats)
		}
	}
	for m.load[id] < m.fair {
		team, taken, least := 0, 0, math.MaxInt
		for i, seats := range teams {
			for seat, giver := range seats {
				stay := others(seats, seat)
				cost := 2*m.cost(-m.load[giver], count(!peers[stay[0]], !peers[stay[1]])) + count((seat == 0) != (Seats*leads < m.load[id]))
				if cost < least && m.load[giver] > m.load[id]+1 && m.suits(id, seats, seat) {
					team, taken, least = i, seat, cost
				}
			}
		}
		if least == math.MaxInt {
			return
		}
		seats := teams[team]
		m.home[shards[seats][0]][taken] = id
		if shards[seats] = shards[seats][1:]; len(shards[seats]) == 0 {
			teams = slices.Delete(teams, team, team+1)
		}
		m.load[seats[taken]]--
		m.load[id]++
		leads += count(taken == 0)
		for _, peer := range others(seats, taken) {
			peers[peer] = true
		}
	}
}

// with returns the ring with one more server, as far as can be from its firm's.
func (r ring) with(p stop) ring {
	at, widest := len(r), 0
	for i := range r {
		if r[i].firm != p.firm {
			continue
		}
		gap := 1
		for r[(i+gap)%len(r)].firm != p.firm {
			gap++
		}
		if gap > widest {
			at, widest = (i+gap/2)%len(r)+1, gap
		}
	}
	return slices.Insert(r, at, p)
}

// others returns the holders of all seats but one, in seat order.
func others(seats [Seats]ID, seat int) [2]ID {
	switch seat {
	case 0:
		return [2]ID{seats[1], seats[2]}
	case 1:
		return [2]ID{seats[0], seats[2]}
	}
	return [2]ID{seats[0], seats[1]}
}

// fits reports whether a server is of another firm than those who stay.
func (c *Charter) fits(id ID, stay [2]ID) bool {
	firm := c.Member(id).Firm
	return !slices.ContainsFunc(stay[:], func(other ID) bool { return other != 0 && c.Member(other).Firm == firm })
}

// count returns how many of the facts are true.
func count(facts ...bool) (n int) {
	for _, fact := range facts {
		if fact {
			n++
		}
	}
	return n
}
