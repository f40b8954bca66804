package charter

import "slices"

// panel returns one active server of each firm that has any: those of a shard's
// home, and then the nearest of the other firms.
func (c *Charter) panel(s Shard) []ID {
	if !c.has(s) {
		return nil
	}
	home := c.layout.home[s]
	panel := append(make([]ID, 0, len(c.firms)), home[:]...)
	for _, id := range c.layout.nearest[home[0]] {
		if c.fits(id, others(home, 0)) {
			panel = append(panel, id)
		}
	}
	return panel
}

// Residents returns, in seat order, who now holds the two seats of a shard other
// than the one that a server has or had last; or nobody, if it never had one.
func (c *Charter) Residents(s Shard, server ID) [2]ID {
	seat, ok := c.Held(s, server)
	if !ok {
		return [2]ID{}
	}
	return others(c.Seats(s), seat)
}

// Outside returns a shard's outside witnesses in the order in which they are
// called on: one active server of each firm that has no seat in it now.
func (c *Charter) Outside(s Shard) []ID { return c.unseated(c.panel(s), c.Roster(s)) }

// unseated keeps the servers whose firms have no seat in a roster.
func (c *Charter) unseated(servers []ID, r Roster) []ID {
	return slices.DeleteFunc(servers, func(id ID) bool {
		return !c.fits(id, others(r.Seats, 0)) || !c.fits(id, others(r.Seats, 1))
	})
}

// Arbiter returns the server of a fourth firm that approves a move from one of a shard's rosters.
// Two servers that both took themselves for it could approve rival moves, so it changes only when an
// amendment removes it from service.
func (c *Charter) Arbiter(s Shard, from Roster) ID {
	arbiters := c.Arbiters(s, from)
	return arbiters[len(arbiters)-1]
}

// Arbiters returns a roster's arbiter, after any that it has replaced.
func (c *Charter) Arbiters(s Shard, from Roster) []ID { return c.ArbitersAt(c.Version(), s, from) }

// ArbitersAt is Arbiters by the amendments up to a version. It leaves out any that were out of service by the roster's
// waiver: whoever knows the roster knows that too, so they have approved no move from it.
func (c *Charter) ArbitersAt(version int, s Shard, from Roster) (ids []ID) {
	for v := range version + 1 {
		then := c.At(v)
		if len(ids) > 0 && then.Member(ids[len(ids)-1]).Standing == Active {
			continue
		}
		if uint64(v) <= from.Waiver() {
			ids = nil
		}
		// A server of the shard's home that has no seat has probably lost it by being away, so it is the last resort.
		panel := then.panel(s)
		candidates := c.unseated(slices.Concat(panel[Seats:], panel[:Seats]), from)
		ids = append(ids, candidates[0])
	}
	return ids
}

// StandIns returns who may compare receipts in place of a seat's holder, in order: the
// outside witnesses, and then any other of the panel that is of the holder's own firm.
func (c *Charter) StandIns(s Shard, holder ID) []ID {
	own := slices.DeleteFunc(c.panel(s), func(id ID) bool { return id == holder || c.Member(id).Firm != c.Member(holder).Firm })
	return append(c.Outside(s), own...)
}

// MayRelease reports whether a server has ever been, or could have been, a
// witness of a shard. What a charter learns never makes that false again, so a
// release that one member accepts is accepted by all who know more.
func (c *Charter) MayRelease(s Shard, id ID) bool {
	if _, held := c.Held(s, id); held {
		return true
	}
	var seen *layout
	for v := c.Version(); v >= 0; v-- {
		then := c.At(v)
		if then.layout != seen && slices.Contains(then.panel(s), id) {
			return true
		}
		seen = then.layout
	}
	return false
}
