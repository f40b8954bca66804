package councillor

import "time"

// A rest keeps a busy council from deciding block after block. A block costs the same for one epoch as for hundreds,
// and where processors are short it takes them from the servers, whose proposals then trickle in all the more.
type rest struct {
	isDeciding   bool
	since, until time.Duration
}

// begin starts on a block if there is work and the rest is over, and reports whether one is wanted now.
func (r *rest) begin(hasWork bool, now time.Duration) bool {
	if !r.isDeciding {
		r.since = now
	}
	r.isDeciding = hasWork && now >= r.until
	return r.isDeciding
}

func (r *rest) decided(now time.Duration) {
	if r.isDeciding {
		r.isDeciding, r.until = false, max(r.until, r.since-restSaved)+decidingShare*min(now-r.since, longestCharged)
	}
}

// worthABlock is about as many proposals as one holds. Nothing is gained by waiting for more.
const worthABlock = 512

func (r *rest) end(now time.Duration) { r.until = min(r.until, now) }
