package policy

import (
	"cmp"
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/reference"
)

// The union's time is the middle one of its firms' clocks. Every server works out the same, whatever its own shows.
// So revisions follow real time across shards that have no member in common (journal/the-unions-time.md).
//
// Attack: a rogue, beside a clock that is fast, takes a shard's clock into the future for good. Defence: a firm counts once, and three must nearly agree.

// OverruledBy is the most by which the union's time can be past the third latest firm's clock.
const OverruledBy = time.Second

const (
	// clockCountsFor is how long the clock of a silent server still counts, so that a failure does not move the middle.
	clockCountsFor = time.Minute
	// reckonEvery is how often the time is worked out afresh.
	reckonEvery = 20 * time.Millisecond
)

// A reckoning is what the union's time was at some moment.
type reckoning struct {
	time reference.Time
	at   time.Duration
}

type firmsClock struct {
	firm  charter.Firm
	shows reference.Time
}

// UnionTime returns the union's time, given this server's own. It is 0 while the clocks of fewer than three firms are known.
func (ps *Peers) UnionTime(self charter.ID, own reference.Time, now time.Duration) reference.Time {
	if ps.reckoned.time == 0 || now-ps.reckoned.at >= reckonEvery {
		clocks := append(make([]firmsClock, 0, 1+len(ps.all)), firmsClock{ps.FirmOf(self), own})
		for _, p := range ps.all {
			if p.clock != 0 && now-p.heard < clockCountsFor {
				clocks = append(clocks, firmsClock{ps.FirmOf(p.ID), p.Clock(now)})
			}
		}
		ps.reckoned = reckoning{middleOfFirms(clocks), now}
	}
	if ps.reckoned.time == 0 {
		return 0
	}
	return ps.reckoned.time + reference.Time(now-ps.reckoned.at)
}

// middleOfFirms takes the middle clock of each firm, and the middle one of those. Of two in the middle it takes the earlier.
func middleOfFirms(clocks []firmsClock) reference.Time {
	slices.SortFunc(clocks, func(a, b firmsClock) int { return cmp.Or(cmp.Compare(a.firm, b.firm), cmp.Compare(a.shows, b.shows)) })
	var firms []reference.Time
	first := 0
	for i, c := range clocks {
		if i+1 == len(clocks) || clocks[i+1].firm != c.firm {
			firms, first = append(firms, clocks[(first+i)/2].shows), i+1
		}
	}
	if len(firms) < charter.Seats {
		return 0
	}
	slices.Sort(firms)
	return min(firms[(len(firms)-1)/2], firms[len(firms)-charter.Seats]+reference.Time(OverruledBy))
}
