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

// listCandidates takes as successors the servers of other firms that are nearest to the leader, round the ring.
// The shards of one home begin with each of those in turn, so that the seats of a server that fails are shared among them all.
func (c *Charter) listCandidates() {
	l, turns := c.layout, map[[Seats]ID]int{}
	l.candidates = make([][]ID, len(l.home))
	for s, home := range l.home {
		var next []ID
		for _, id := range l.nearest[home[0]] {
			if Seats+len(next) < MaxCandidates && c.fits(id, others(home, 0)) {
				next = append(next, id)
			}
		}
		first := turns[home] % max(len(next), 1)
		l.candidates[s] = slices.Clip(slices.Concat(home[:], next[first:], next[:first]))
		turns[home]++
	}
}
