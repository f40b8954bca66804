package policy

import (
	"cmp"
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/reference"
)

// OverruledBy is how far apart two clocks may be, and still bear each other out.
const OverruledBy = time.Second

const (
	// A firm's first keepersEach servers are timekeepers. They share firmWeight, which any number of them divides.
	keepersEach, firmWeight = 4, 12
	// reckonEvery is how often the time is worked out afresh.
	reckonEvery = 20 * time.Millisecond
)

// A UnionClock gives the union's time: the middle one of the timekeepers' clocks. Every server listens to the same ones, whatever its own shows.
// So revisions follow real time across shards that have no member in common (journal/the-unions-time.md).
//
// Attack: a rogue, beside a few wrong clocks, takes every shard into the past or the future while others are down.
// Defence: each firm has the same weight, and a time is taken up only if over half of all weight, heard or not, bears it out.
type UnionClock struct {
	keepers  []timekeeper
	needed   int // the weight that must be exceeded
	time     reference.Time
	at       time.Duration // when that was the time
	isAgreed bool          // by a majority, then
}

type timekeeper struct {
	peer   *Peer // nil for this server
	weight int
	shows  reference.Time
}

// Follow has a server watch the timekeepers of a charter.
func (u *UnionClock) Follow(c *charter.Charter, self charter.ID, peers *Peers, now time.Duration) {
	var chosen []charter.ID
	counts := map[charter.Firm]int{}
	for _, id := range c.Servers() {
		if m := c.Member(id); m.Standing == charter.Active && counts[m.Firm] < keepersEach {
			counts[m.Firm]++
			chosen = append(chosen, id)
		}
	}
	u.keepers, u.needed = nil, max(len(counts)*firmWeight/2, (charter.Seats-1)*firmWeight)
	for _, id := range chosen {
		k := timekeeper{weight: firmWeight / counts[c.Member(id).Firm]}
		if id != self {
			k.peer = peers.Watch(id, now)
		}
		u.keepers = append(u.keepers, k)
	}
}

// IsAgreed reports whether a majority bore out the time that was last given. If not, another server may have none.
func (u *UnionClock) IsAgreed() bool { return u.isAgreed }

// Time returns the union's time, given this server's own, or 0 if too few clocks are heard to agree.
func (u *UnionClock) Time(own reference.Time, now time.Duration) reference.Time {
	if now-u.at >= reckonEvery {
		u.reckon(u.heard(own, now), now)
	}
	if u.time == 0 {
		return 0
	}
	return u.time + reference.Time(now-u.at)
}

// heard returns the timekeepers that are not silent, the earliest first.
func (u *UnionClock) heard(own reference.Time, now time.Duration) []timekeeper {
	heard := make([]timekeeper, 0, len(u.keepers))
	for _, k := range u.keepers {
		if k.peer == nil {
			k.shows = own
		} else if !k.peer.IsSilent(now) {
			k.shows = k.peer.Clock(now)
		}
		if k.shows != 0 {
			heard = append(heard, k)
		}
	}
	slices.SortFunc(heard, func(a, b timekeeper) int { return cmp.Compare(a.shows, b.shows) })
	return heard
}

// reckon keeps a time going that has lost its majority, while two firms' weight still bears it out.
// Otherwise one restart could hand a shard over to its members' wrong clocks.
func (u *UnionClock) reckon(heard []timekeeper, now time.Duration) {
	middle, carried := middleOf(heard), u.time+reference.Time(now-u.at)
	u.at, u.isAgreed = now, weightNear(middle, heard) > u.needed
	switch {
	case u.isAgreed:
		u.time = middle
	case u.time == 0 || weightNear(carried, heard) < 2*firmWeight:
		u.time = 0
	case middle.Sub(carried).Abs() <= OverruledBy:
		u.time = middle
	default:
		u.time = carried
	}
}

// middleOf takes the later of two in the middle.
func middleOf(heard []timekeeper) (middle reference.Time) {
	all, earlier := 0, 0
	for _, k := range heard {
		all += k.weight
	}
	for _, k := range heard {
		if 2*earlier <= all {
			middle = k.shows
		}
		earlier += k.weight
	}
	return middle
}

func weightNear(t reference.Time, heard []timekeeper) (weight int) {
	for _, k := range heard {
		if k.shows.Sub(t).Abs() <= OverruledBy {
			weight += k.weight
		}
	}
	return weight
}
