package charter

import (
	"cmp"
	"slices"
)

// orderSeats sorts each shard's servers into the order in which they lead. Servers
// lead equally many shards, and each one's shards fall evenly to its peers.
func orderSeats(seats [][Seats]ID, servers int) {
	led := make([][]Shard, servers+1)
	follows := map[[2]ID]int{} // by leader and follower
	for s, team := range seats {
		familiar := func(id ID) int {
			return follows[[2]ID{id, team[0]}] + follows[[2]ID{id, team[1]}] + follows[[2]ID{id, team[2]}]
		}
		leader := slices.MinFunc(team[:], func(a, b ID) int {
			return cmp.Or(len(led[a])-len(led[b]), familiar(a)-familiar(b))
		})
		led[leader] = append(led[leader], Shard(s))
		for _, id := range team {
			if id != leader {
				follows[[2]ID{leader, id}]++
			}
		}
	}

	// Every shift lowers the sum of the squares of the loads, so this ends.
	for shifted := true; shifted; {
		shifted = false
		least := len(slices.MinFunc(led[1:], func(a, b []Shard) int { return len(a) - len(b) }))
		for id := range led {
			if len(led[id]) >= least+2 && shiftLead(seats, led, ID(id)) {
				shifted = true
			}
		}
	}

	seconds := make([]int, servers+1)
	for id, shards := range led {
		inherits := map[ID]int{}
		for _, s := range shards {
			team := &seats[s]
			i := slices.Index(team[:], ID(id))
			a, b := team[(i+1)%Seats], team[(i+2)%Seats]
			if cmp.Or(inherits[a]-inherits[b], seconds[a]-seconds[b]) > 0 {
				a, b = b, a
			}
			inherits[a]++
			seconds[a]++
			*team = [Seats]ID{ID(id), a, b}
		}
	}
}

// shiftLead looks for a chain of servers, each of which can hand a shard to the
// next, from busy to one that leads at least two fewer, and hands them on.
func shiftLead(seats [][Seats]ID, led [][]Shard, busy ID) bool {
	type shift struct {
		from  ID
		shard Shard
	}
	reached := map[ID]shift{busy: {}}
	for queue := []ID{busy}; len(queue) > 0; queue = queue[1:] {
		at := queue[0]
		if len(led[at])+2 <= len(led[busy]) {
			for ; at != busy; at = reached[at].from {
				h := reached[at]
				led[at] = append(led[at], h.shard)
				led[h.from] = slices.DeleteFunc(led[h.from], func(s Shard) bool { return s == h.shard })
			}
			return true
		}
		for _, s := range led[at] {
			for _, id := range seats[s] {
				if _, ok := reached[id]; !ok {
					reached[id] = shift{at, s}
					queue = append(queue, id)
				}
			}
		}
	}
	return false
}
