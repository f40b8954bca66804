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
type ring []stop

// A stop is a server on a ring.
type stop struct {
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
			rows[next] = append(rows[next], stop{id, f})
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

// A rota is the order in which servers are due a seat: round a ring, three laps
// to each ring, so that every three neighbours on it come up together once.
type rota struct {
	rings []ring
	laps  []int    // by firm
	due   [][]turn // by firm: what is left of its lap
}

type turn struct {
	id   ID
	when int
}

func newRota(rings []ring, firms int) *rota {
	r := &rota{rings: rings, laps: make([]int, firms), due: make([][]turn, firms)}
	for f := range firms {
		r.startLap(f)
	}
	return r
}

func (r *rota) startLap(firm int) {
	lap := r.laps[firm]
	r.laps[firm]++
	ring := r.rings[lap/Seats%len(r.rings)]
	start := 0
	if len(ring)%Seats == 0 { // every lap would cut the ring at the same places
		start = lap % Seats
	}
	for i := range ring {
		if p := ring[(start+i)%len(ring)]; p.firm == firm {
			r.due[firm] = append(r.due[firm], turn{p.id, lap*len(ring) + i})
		}
	}
}

// next takes the turn of the first server whose firm is eligible.
func (r *rota) next(eligible func(firm int) bool) stop {
	first, when := 0, math.MaxInt
	for f, due := range r.due {
		if due[0].when < when && eligible(f) {
			first, when = f, due[0].when
		}
	}
	id := r.due[first][0].id
	if r.due[first] = r.due[first][1:]; len(r.due[first]) == 0 {
		r.startLap(first)
	}
	return stop{id, first}
}

// deal gives each shard three servers of different firms.
func deal(rings []ring, firms, shards int) [][Seats]ID {
	// The most even shares come of ignoring all but one limit: a firm cannot have
	// more seats than there are shards.
	owed := make([]int, firms)
	r := newRota(rings, firms)
	for range Seats * shards {
		owed[r.next(func(f int) bool { return owed[f] < shards }).firm]++
	}

	// Those shares can always be met, by first seating any firm that is owed a
	// seat in every shard that is left.
	seats := make([][Seats]ID, shards)
	r = newRota(rings, firms)
	for s := range seats {
		var seated [Seats]int
		for seat := range Seats {
			least := 1
			if slices.Contains(owed, shards-s) {
				least = shards - s
			}
			p := r.next(func(f int) bool { return owed[f] >= least && !slices.Contains(seated[:seat], f) })
			seated[seat], seats[s][seat] = p.firm, p.id
			owed[p.firm]--
		}
	}
	return seats
}

// nearest returns, by ID, the next server of each other firm round the ring.
// Neighbours get nearly the same list, so a server has few peers that may stand in for it.
func (r ring) nearest(firms int) [][]ID {
	last, present := ID(0), map[int]bool{}
	for _, p := range r {
		last, present[p.firm] = max(last, p.id), true
	}
	lists := make([][]ID, last+1)
	for i, from := range r {
		seen := make([]bool, firms)
		seen[from.firm] = true
		for j := i + 1; len(lists[from.id]) < len(present)-1; j++ {
			if p := r[j%len(r)]; !seen[p.firm] {
				seen[p.firm] = true
				lists[from.id] = append(lists[from.id], p.id)
			}
		}
	}
	return lists
}
