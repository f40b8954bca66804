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
func (c *Charter) Outside(s Shard) []ID { return c.Arbiters(s, c.Roster(s)) }

// Arbiters returns who may decide between rival moves from one of a shard's rosters, in
// order: one active server of each firm that has no seat in that roster.
func (c *Charter) Arbiters(s Shard, from Roster) []ID {
	return slices.DeleteFunc(c.panel(s), func(id ID) bool {
		return !c.fits(id, others(from.Seats, 0)) || !c.fits(id, others(from.Seats, 1))
	})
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
