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
func (c *Charter) listCandidates() {
	l, byHome := c.layout, map[[Seats]ID][]ID{}
	l.candidates = make([][]ID, len(l.home))
	for s, home := range l.home {
		if byHome[home] == nil {
			list := slices.Clone(home[:])
			for _, id := range l.nearest[home[0]] {
				if len(list) < MaxCandidates && c.fits(id, others(home, 0)) {
					list = append(list, id)
				}
			}
			byHome[home] = slices.Clip(list)
		}
		l.candidates[s] = byHome[home]
	}
}
