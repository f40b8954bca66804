package lease

import (
	"cmp"
	"slices"
	"time"
)

// hearings tell by when the leases' shard had passed a revision. They turn a stamp into a time of the gateway's own, so that no clock can shorten a lease.
type hearings struct {
	list    []hearing // ascending
	thinned int       // its length when it was last thinned
}

type hearing struct {
	through uint64
	counted time.Duration
}

// Old hearings are thinned out, which makes an answer late by at most this part of its age.
const coarseness = 1000

func (h *hearings) add(through uint64, counted time.Duration) {
	if last := len(h.list) - 1; last >= 0 && through < h.list[last].through { // a restore has set the shard back
		*h = hearings{}
	}
	if h.list = append(h.list, hearing{through, counted}); len(h.list) > 2*h.thinned+coarseness {
		h.thin(counted)
	}
}

func (h *hearings) thin(now time.Duration) {
	kept := h.list[:1]
	for i := 1; i < len(h.list); i++ {
		isLast := i == len(h.list)-1
		if isLast || h.list[i+1].counted-kept[len(kept)-1].counted > (now-h.list[i+1].counted)/coarseness {
			kept = append(kept, h.list[i])
		}
	}
	h.list, h.thinned = kept, len(kept)
}

// passed returns a time by which the shard had passed a revision, if it has been heard to.
func (h *hearings) passed(revision uint64) (counted time.Duration, isKnown bool) {
	i, _ := slices.BinarySearchFunc(h.list, revision, func(h hearing, revision uint64) int { return cmp.Compare(h.through, revision) })
	if i == len(h.list) {
		return 0, false
	}
	return h.list[i].counted, true
}
