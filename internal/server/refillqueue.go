package server

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/storage"
)

// A server with an empty disk is offered all its shards at once. If it fetched them all together, it
// would need memory for a part of each, and none would be whole before the end. So they take turns.

// A refillGroup is the snapshots that wait for each other. Each sending firm has its own, so that a slow
// one holds up only itself. A shard that is only behind does not wait for those that start from nothing.
type refillGroup struct {
	firm        charter.Firm
	fromNothing bool
}

// A refillPlace is a snapshot's place in a group. It lapses unless it is claimed again in time.
type refillPlace struct {
	group refillGroup
	until time.Duration
}

func (p *refillPlace) leave() {
	if p != nil {
		p.until = 0
	}
}

// A refillQueue holds the places of all groups, oldest first.
type refillQueue struct{ places []*refillPlace }

// stand claims a place again, or a new one at the back if it has lapsed or was in another group.
func (q *refillQueue) stand(p *refillPlace, group refillGroup, now time.Duration) *refillPlace {
	if p == nil || p.group != group || p.until <= now {
		p.leave()
		p = &refillPlace{group: group}
		q.places = append(slices.DeleteFunc(q.places, func(other *refillPlace) bool { return other.until <= now }), p)
	}
	p.until = now + placeKeptFor
	return p
}

// ahead returns how many snapshots come before one in its group.
func (q *refillQueue) ahead(p *refillPlace, now time.Duration) (n int) {
	for _, other := range q.places[:slices.Index(q.places, p)] {
		if other.group == p.group && other.until > now {
			n++
		}
	}
	return n
}

const (
	// With two snapshots from a firm, one's part is read while the other's is stored. More only delay the first.
	maxRefills = 2
	// The parts that are on their way may take one part in refillsPart of a server's memory.
	refillsPart = 8
)

// refillsAtOnce returns how many snapshots of a group are fetched together.
func (n *Node) refillsAtOnce() int {
	if n.MemoryBytes == 0 {
		return maxRefills
	}
	groups := 2 * (n.charter().Firms() - 1)
	return min(max(1, n.MemoryBytes/refillsPart/groups/storage.MaxSnapshotPart), maxRefills)
}
