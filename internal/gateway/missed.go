package gateway

import (
	"maps"
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
)

// A shard stops if a waiver has missed a move, as only a successor from that move may have its confirmed writes.
// So it does for a holder that a waiver has left out with the last copy, which counts as a successor here.
// A second waiver brings those back, if it seats that server. The holders keep their disks, and give way only to a log that shows the move.

// A missedMove is what a shard's holders say that they have stopped for.
type missedMove struct {
	sayers     []charter.ID
	successors []charter.Former
}

// missedMoves returns that for each such shard. A holder is believed only as far as the charter bears it out, and about no server of its own firm.
func missedMoves(c *charter.Charter, servers []client.ServerStatus) map[charter.Shard]missedMove {
	found := map[charter.Shard]missedMove{}
	for _, s := range servers {
		for _, wait := range s.Arbiters {
			_, holds := c.SeatOf(wait.Shard, s.ID)
			if _, seated := c.SeatOf(wait.Shard, wait.For); !wait.Lost || !holds || seated || isMissing(c, &s) {
				continue
			}
			for _, f := range c.Formers(wait.Shard, 0) {
				if m := found[wait.Shard]; (f.Successor || c.LeftOut(wait.Shard, f)) && f.ID == wait.For && c.Member(f.ID).Firm != c.Member(s.ID).Firm {
					found[wait.Shard] = missedMove{including(m.sayers, s.ID), including(m.successors, f)}
				}
			}
		}
	}
	return found
}

func including[T comparable](list []T, item T) []T {
	if slices.Contains(list, item) {
		return list
	}
	return append(list, item)
}

// waiverForMissedMove is like neededAmendment, for the first of those shards whose successor has kept a copy.
// It seats every one that has, so that no false claim keeps a true one out.
func waiverForMissedMove(c *charter.Charter, servers []client.ServerStatus) string {
	found := missedMoves(c, servers)
	for _, shard := range slices.Sorted(maps.Keys(found)) {
		seats, m := c.Seats(shard), found[shard]
		for _, f := range m.successors {
			keeps := func(s client.ServerStatus) bool {
				return s.ID == f.ID && !isMissing(c, &s) && slices.Contains(s.Kept, shard)
			}
			if slices.ContainsFunc(servers, keeps) {
				seats = withSuccessor(c, seats, f, holdersOut(c, shard, servers), m.dispensable(c, shard, servers))
			}
		}
		if seats != c.Seats(shard) {
			return waiverThatSeats(c, []charter.Shard{shard}, seats)
		}
	}
	return ""
}

// dispensable returns the holders that may be replaced, the missing first. One that has not stopped may have confirmed writes of its own,
// and only the word of two that have shows that it has none.
func (m missedMove) dispensable(c *charter.Charter, shard charter.Shard, servers []client.ServerStatus) (ids []charter.ID) {
	for _, s := range servers {
		if _, holds := c.SeatOf(shard, s.ID); holds && len(m.sayers) >= 2 && isMissing(c, &s) {
			ids = append(ids, s.ID)
		}
	}
	return append(ids, m.sayers...)
}

// holdersOut returns those that are exposed or evicted. Nobody would take their logs.
func holdersOut(c *charter.Charter, shard charter.Shard, servers []client.ServerStatus) (ids []charter.ID) {
	for _, s := range servers {
		if _, holds := c.SeatOf(shard, s.ID); holds && isOut(c, &s) {
			ids = append(ids, s.ID)
		}
	}
	return ids
}

// withSuccessor gives a successor the seat of a holder that is out, or else of one of some others.
// If it can, it keeps those of the missed roster, which may have the writes too.
func withSuccessor(c *charter.Charter, seats [charter.Seats]charter.ID, f charter.Former, out, holders []charter.ID) [charter.Seats]charter.ID {
	strangers := slices.DeleteFunc(slices.Clone(holders), func(id charter.ID) bool { return slices.Contains(f.Roster.Seats[:], id) })
	for _, id := range slices.Concat(out, strangers, holders) {
		if seat := slices.Index(seats[:], id); seat >= 0 && !slices.Contains(seats[:], f.ID) {
			seats = c.Refilled(seats, seat, []charter.ID{f.ID})
		}
	}
	return seats
}
