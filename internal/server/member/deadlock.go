package member

import (
	"time"

	"quayside.example/ledgerwatch/internal/server/policy"
)

// Members choose the same line-up because they have the same reports.
//
// Attack: the third member tells each of the others another story, so that their wishes never meet, or each leaves the change to the other.
// Defence: once a change is long overdue, a member also pursues with each peer what the policy chooses from those two's reports alone.
// Two honest members then agree, whatever the third says. This begins no change that the policy does not want, so it adds none under load.

// isDeadlocked reports whether the policy has long wanted a change of a broken shard, and this member still has nothing to propose.
func (s *standing) isDeadlocked(now time.Duration) bool {
	peers := s.m.srv.Peers
	return s.changing.isRunning && s.m.closer.proposal == nil && peers.Waited(s.changing.since, now) > deadlockTimeouts*peers.Timeout()
}

// pursueInPairs is given the view from all reports.
func (s *standing) pursueInPairs(all *policy.View, now time.Duration) {
	for peer := range (all.Closers &^ policy.Only(s.self)).All() {
		pair := policy.Only(s.self) | policy.Only(peer)
		v := &policy.View{Firms: all.Firms, Sites: all.Sites, Now: all.Now, Stopped: true, Closers: pair, Full: all.Full}
		if all.Full&pair == pair {
			v.Full = pair
		}
		s.addFailures(v, pair, now)
		if next, choice := policy.Decide(v); choice == policy.Change {
			s.pursue(next, now)
		}
	}
}
