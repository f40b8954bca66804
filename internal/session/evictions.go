package session

import (
	"fmt"
	"slices"

	"quayside.example/ledgerwatch/charter"
)

// CheckEvictions refuses the amendment that leads to next if it evicts a server that may hold a shard's old versions, before
// two members that stay have them all. Nobody listens to an evicted server, so what only it has is lost. The disks of those that are gone do not count.
func (s *Status) CheckEvictions(next *charter.Charter, gone ...charter.ID) error {
	now := next.At(next.Version() - 1)
	for _, id := range now.Servers() {
		if next.Member(id).Standing != charter.Evicted || now.Member(id).Standing == charter.Evicted || slices.Contains(gone, id) {
			continue
		}
		for i := range s.Shards {
			h := &s.Shards[i]
			isRecovered := next.Recovery(h.Shard, next.Version()) != nil // which has its own check
			if !isRecovered && s.countWhole(h, next) < 2 && h.mayHaveHeld(now, id) {
				return fmt.Errorf("%s may have old versions of shard %d that two other members are not yet known to have", next.Called(id), h.Shard)
			}
		}
	}
	return nil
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
