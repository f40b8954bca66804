package charter

import "slices"

// Successors returns who may take a seat of a shard, in order: its holder at home, the
// shard's panel, and if those are fewer than three, all others round the ring,
// first those of the leaver's firm. All are active, have no seat in the shard,
// and are of neither stayer's firm.
func (c *Charter) Successors(s Shard, seat int) []ID {
	if !c.has(s) || seat < 0 || seat >= Seats || c.Roster(s).spent() {
		return nil
	}
	seats, home := c.Seats(s), c.Home(s)
	var order []ID
	queued := map[ID]bool{seats[seat]: true}
	queue := func(id ID) {
		if !queued[id] && c.fits(id, others(seats, seat)) {
			order, queued[id] = append(order, id), true
		}
	}
	queue(home[seat])
	for _, id := range c.panel(s) {
		queue(id)
	}
	if len(order) >= Seats {
		return order
	}
	r := c.layout.ring
	from := slices.IndexFunc(r, func(p place) bool { return p.id == home[0] })
	for _, own := range []bool{true, false} {
		for i := range r {
			if p := r[(from+i)%len(r)]; own == (Firm(p.firm) == c.Member(seats[seat]).Firm) {
				queue(p.id)
			}
		}
	}
	return order
}
