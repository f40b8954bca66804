package policy

import (
	"cmp"
	"slices"
	"time"
)

// A ranking lists the servers that have been slow by some measure, the slowest first. It tells how much of that is common.
type ranking []ranked

type ranked struct {
	peer  *Peer
	level time.Duration
}

func (ps *Peers) rank(of func(*Peer) time.Duration) ranking {
	r := make(ranking, 0, len(ps.all))
	for _, p := range ps.all {
		if level := of(p); level > 0 {
			r = append(r, ranked{p, level})
		}
	}
	slices.SortFunc(r, func(a, b ranked) int { return cmp.Compare(b.level, a.level) })
	return r
}

// overAThird is how many servers it takes to make slowness common. So a few slow machines do not pass for an overload.
func (ps *Peers) overAThird() int { return len(ps.all)/3 + 1 }

// reachedBy returns the level that so many servers have reached, among them those of two firms besides the server that is judged.
//
// Attack: a firm stalls, or says so, and a slow server of another firm makes the second. Defence: that one does not count as a firm.
// It does where only two servers are watched: there is no second firm to ask then, and no server to replace it.
func (r ranking) reachedBy(servers int, judged *Peer) time.Duration {
	if len(r) < servers {
		return 0
	}
	ps := judged.peers
	var first *Peer
	for _, next := range r {
		switch {
		case next.peer == judged && len(ps.all) > 2:
		case first == nil:
			first = next.peer
		case ps.FirmOf(next.peer.ID) != ps.FirmOf(first.ID):
			return min(next.level, r[servers-1].level)
		}
	}
	return 0
}
