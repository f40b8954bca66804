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
	siblings   []charter.ID // holders that say so of a server of their own firm, which shows only that they have stopped themselves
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
				if f.ID != wait.For || !f.Successor && !c.LeftOut(wait.Shard, f) {
					continue
				}
				m := found[wait.Shard]
				if c.Member(f.ID).Firm == c.Member(s.ID).Firm {
					m.siblings = including(m.siblings, s.ID)
				} else {
					m.sayers, m.successors = including(m.sayers, s.ID), including(m.successors, f)
				}
				found[wait.Shard] = m
			}
		}
	}
	maps.DeleteFunc(found, func(_ charter.Shard, m missedMove) bool { return len(m.sayers) == 0 })
	return found
}

func including[T comparable](list []T, item T) []T {
	if slices.Contains(list, item) {
		return list
	}
	return append(list, item)
}

// waiverForMissedMove is like neededAmendment, for the first of those shards whose successor has kept a copy.
func waiverForMissedMove(c *charter.Charter, servers []client.ServerStatus) string {
	for _, shard := range slices.Sorted(maps.Keys(missedMoves(c, servers))) {
		if seats, found := SeatsForMissedMove(c, shard, servers); found {
			return waiverThatSeats(c, []charter.Shard{shard}, seats)
		}
	}
	return ""
}

// SeatsForMissedMove returns the seats of the waiver that the status names for a shard that is [Missed], if it names one.
// It seats every successor that has kept a copy, so that no false claim keeps a true one out.
func SeatsForMissedMove(c *charter.Charter, shard charter.Shard, servers []client.ServerStatus) (seats [charter.Seats]charter.ID, found bool) {
	seats, m := c.Seats(shard), missedMoves(c, servers)[shard]
	for _, f := range m.successors {
		keeps := func(s client.ServerStatus) bool {
			return s.ID == f.ID && !isMissing(c, &s) && slices.Contains(s.Kept, shard)
		}
		if slices.ContainsFunc(servers, keeps) {
			seats = withSuccessor(c, seats, f, append(holdersOut(c, shard, servers), m.unstopped(c, shard, f)...), m.dispensable(c, shard, f.ID, servers))
		}
	}
	if seats == c.Seats(shard) {
		return seats, false
	}
	return withoutEvicted(c, shard, seats), true
}

// withoutEvicted gives the seats of evicted servers to others, since no waiver may name one.
func withoutEvicted(c *charter.Charter, shard charter.Shard, seats [charter.Seats]charter.ID) [charter.Seats]charter.ID {
	for seat, id := range seats {
		if c.Member(id).Standing == charter.Evicted {
			seats = c.Refilled(seats, seat, slices.Concat(c.Successors(shard, seat), c.Active()))
		}
	}
	return seats
}

// dispensable returns the holders that a successor may replace, the missing first. One that has not stopped may have confirmed writes of its own,
// and only the word of two that have shows that it has none. A holder of the successor's own firm is the only one whose seat it can take.
func (m missedMove) dispensable(c *charter.Charter, shard charter.Shard, successor charter.ID, servers []client.ServerStatus) (ids []charter.ID) {
	for _, s := range servers {
		_, holds := c.SeatOf(shard, s.ID)
		sameFirm := c.Member(s.ID).Firm == c.Member(successor).Firm
		if holds && (len(m.sayers) >= 2 && (isMissing(c, &s) || sameFirm) || sameFirm && slices.Contains(m.siblings, s.ID)) {
			ids = append(ids, s.ID)
		}
	}
	return append(ids, m.sayers...)
}

// unstopped returns the third holder if only two have stopped for a last copy. It does not await that, and so would not give way to it.
func (m missedMove) unstopped(c *charter.Charter, shard charter.Shard, f charter.Former) []charter.ID {
	if seats := c.Seats(shard); len(m.sayers) == 2 && !f.Successor {
		return slices.DeleteFunc(seats[:], func(id charter.ID) bool { return slices.Contains(m.sayers, id) })
	}
	return nil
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
