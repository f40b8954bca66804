package session

import (
	"fmt"
	"slices"

	"quayside.example/ledgerwatch/charter"
)

// CheckEvictions refuses the amendment that leads to next if it evicts a server that may hold a shard's old versions, before
// two members that stay have them all. Nobody listens to an evicted server, so what only it has is lost. The disks of those that are gone do not count.
func (s *Status) CheckEvictions(next *charter.Charter, gone ...charter.ID) error {
	for _, id := range without(next.Evicts(), gone) {
		for i := range s.Shards {
			h := &s.Shards[i]
			isRecovered := next.Recovery(h.Shard, next.Version()) != nil // which has its own check
			if !isRecovered && s.mayNeed(h, next, id) {
				return fmt.Errorf("%s may have old versions of shard %d that two other members are not yet known to have", next.Called(id), h.Shard)
			}
		}
	}
	return nil
}

// MayNeed reports whether some shard may still need a server's old versions, once next is in force.
func (s *Status) MayNeed(next *charter.Charter, id charter.ID) bool {
	return slices.ContainsFunc(s.Shards, func(h ShardStatus) bool { return s.mayNeed(&h, next, id) })
}

func (s *Status) mayNeed(h *ShardStatus, next *charter.Charter, id charter.ID) bool {
	return h.mayHaveHeld(next.At(next.Version()-1), id) && s.countWhole(h, next) < 2
}

// countWhole counts the members that a charter does not evict, and that say that they have a shard's records and old versions.
func (s *Status) countWhole(h *ShardStatus, c *charter.Charter) (whole int) {
	for _, server := range s.Servers {
		stays := slices.Contains(h.Members[:], server.ID) && c.Member(server.ID).Standing != charter.Evicted
		if stays && server.Reachable && !server.Starting && !slices.Contains(h.StandIns, server.ID) && !slices.Contains(h.Filling, server.ID) {
			whole++
		}
	}
	return whole
}

// mayHaveHeld reports whether a server is a member that may have the records, or has ever been dealt a seat.
func (h *ShardStatus) mayHaveHeld(c *charter.Charter, id charter.ID) bool {
	for version := range c.Version() + 1 {
		if home := c.At(version).Home(h.Shard); slices.Contains(home[:], id) {
			return true
		}
	}
	return slices.Contains(h.Members[:], id) && !slices.Contains(h.StandIns, id)
}
