package charter

import "slices"

// MaxCandidates bounds the length of [Charter.Candidates].
const MaxCandidates = 8

// Candidates returns the servers among which a shard's members are chosen: its home, leader first, and then
// its successors in order. All are active, and no two are of one firm. It is nil if there is no such shard.
func (c *Charter) Candidates(s Shard) []ID {
	if !c.has(s) {
		return nil
	}
	c.layout.listed.Do(c.listCandidates) // most versions are never asked
	return c.layout.candidates[s]
}

// nearestStandIns returns the servers of other firms that are nearest to a home's leader, round the ring.
func (c *Charter) nearestStandIns(home [Seats]ID) (next []ID) {
	for _, id := range c.layout.nearest[home[0]] {
		if Seats+len(next) < MaxCandidates && c.fits(id, others(home, 0)) {
			next = append(next, id)
		}
	}
	return next
}

// listCandidates has the shards of one home begin with each of its successors in turn, so that the seats of a server that fails are shared among them all.
func (c *Charter) listCandidates() {
	l, turns, successors := c.layout, map[[Seats]ID]int{}, map[[Seats]ID][]ID{}
	standIns := c.nearestStandIns
	if slices.ContainsFunc(l.ring, func(p stop) bool { return c.Member(p.id).Site != "" }) {
		standIns = c.standInsBySite
	}
	l.candidates = make([][]ID, len(l.home))
	for s, home := range l.home {
		if turns[home] == 0 {
			successors[home] = standIns(home)
		}
		next := successors[home]
		first := turns[home] % max(len(next), 1)
		l.candidates[s] = slices.Clip(slices.Concat(home[:], next[first:], next[:first]))
		turns[home]++
	}
}
