package charter

import (
	"bytes"
	"math"
	"slices"

	"quayside.example/ledgerwatch/wire"
)

// Placement depends only on which firm each server belongs to, the number of
// shards and scatter. Keys have no part in it, so nobody can grind for witnesses.
// Any change to its results is a new version of the charter.

// A ring is a circle of all the servers, in which those of one firm are far
// apart. A shard takes three neighbours, so a ring gives a server four peers.
type ring []place

type place struct {
	id   ID
	firm int
}

// makeRing returns the ring of that number, given each firm's servers.
func makeRing(staff [][]ID, number int) ring {
	firms := make([]int, len(staff))
	for i := range firms {
		firms[i] = i
	}
	firms = shuffled(firms, number, 0)
	slices.SortStableFunc(firms, func(a, b int) int { return len(staff[b]) - len(staff[a]) })

	// Written down the columns of a table as tall as the largest firm, and read
	// along its rows, a firm's servers end up at least a row apart.
	rows := make([]ring, len(staff[firms[0]]))
	next := 0
	for _, f := range firms {
		for _, id := range shuffled(staff[f], number, 1+f) {
			rows[next] = append(rows[next], place{id, f})
			next = (next + 1) % len(rows)
		}
	}
	return slices.Concat(rows...)
}

// shuffled returns a copy of list in an order fixed by the ring's number and the
// salt. The first ring keeps the order of the charter.
func shuffled[T int | ID](list []T, number, salt int) []T {
	list = slices.Clone(list)
	if number == 0 {
		return list
	}
	lots := make(map[T]wire.Hash, len(list))
	for _, v := range list {
		lots[v] = wire.Sum(wire.AppendCount(wire.AppendCount(wire.AppendCount(nil, number), salt), int(v)))
	}
	slices.SortFunc(list, func(a, b T) int {
		x, y := lots[a], lots[b]
		return bytes.Compare(x[:], y[:])
	})
	return list
}

// makeRings returns as many rings as give a server about scatter peers, or as
// the shards can fill: a ring is used up by one shard for each server.
func makeRings(staff [][]ID, shards, scatter int) []ring {
	var rings []ring
	peers := map[[2]ID]bool{}
	for {
		r := makeRing(staff, len(rings))
		rings = append(rings, r)
		for i, a := range r {
			for step := 1; step < Seats; step++ {
				b := r[(i+step)%len(r)]
				peers[[2]ID{a.id, b.id}], peers[[2]ID{b.id, a.id}] = true, true
			}
		}
		if len(peers) >= len(r)*(min(scatter, len(r))-1) || len(rings)*len(r) >= shards {
			return rings
		}
	}
}

// deal gives each shard the three servers of different firms that hold the
// fewest seats so far. Among equals it goes round a ring, three laps to each, so
// that a ring's every three neighbours share a shard.
func deal(rings []ring, firms, shards int) [][Seats]ID {
	type turn struct {
		id   ID
		when int
	}
	queues := make([][]turn, firms) // each firm's servers, in the order in which they are due
	laps := make([]int, firms)
	refill := func(f int) {
		lap := laps[f]
		laps[f]++
		r := rings[lap/Seats%len(rings)]
		start := 0
		if len(r)%Seats == 0 { // every lap would cut the ring at the same places
			start = lap % Seats
		}
		for i, p := range slices.Concat(r[start:], r[:start]) {
			if p.firm == f {
				queues[f] = append(queues[f], turn{p.id, lap*len(r) + i})
			}
		}
	}
	for f := range firms {
		refill(f)
	}
	seats := make([][Seats]ID, shards)
	for s := range seats {
		var seated [Seats]int
		for seat := range Seats {
			first, when := 0, math.MaxInt
			for f, q := range queues {
				if q[0].when < when && !slices.Contains(seated[:seat], f) {
					first, when = f, q[0].when
				}
			}
			seated[seat], seats[s][seat] = first, queues[first][0].id
			if queues[first] = queues[first][1:]; len(queues[first]) == 0 {
				refill(first)
			}
		}
	}
	return seats
}

// nearest returns, by ID, the next server of each other firm round the ring.
// Neighbours get nearly the same list, so a server has few outside witnesses.
func (r ring) nearest(firms int) [][]ID {
	lists := make([][]ID, len(r)+1)
	for i, from := range r {
		seen := make([]bool, firms)
		seen[from.firm] = true
		for j := i + 1; len(lists[from.id]) < firms-1; j++ {
			if p := r[j%len(r)]; !seen[p.firm] {
				seen[p.firm] = true
				lists[from.id] = append(lists[from.id], p.id)
			}
		}
	}
	return lists
}
