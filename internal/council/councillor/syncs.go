package councillor

import "time"

// syncs are the last two of a node's that had anything to write.
type syncs struct {
	took    [2]time.Duration // the newest last
	endedAt time.Duration
}

func (s *syncs) note(began, now time.Duration) {
	s.took, s.endedAt = [2]time.Duration{s.took[1], now - began}, now
}

// isDue reports whether a tick may sync. A node hears nothing meanwhile, so on a slow disk it would hardly hear anything.
func (s *syncs) isDue(now time.Duration) bool {
	return now >= s.endedAt+min(restsInSync*s.took[1], longestUnsynced)
}

// SyncTime returns how long the node's syncs take, or 0 if it has lately made none. One stall does not count.
func (n *Node) SyncTime() time.Duration {
	if n.host.Now()-n.syncs.endedAt > syncTimeLasts {
		return 0
	}
	return min(n.syncs.took[0], n.syncs.took[1])
}
