package replica

import "math"

// Room returns the weight of the writes that a leader would take before it answered
// Busy. A replica that does not lead refuses for other reasons, so its room has no limit.
func (r *Replica) Room() int {
	if r.membership != joined || !r.leads() {
		return math.MaxInt
	}
	entries := int(LongTail - min(r.tail(), LongTail)) // empty ones weigh nothing, but count
	return min(maxUncommitted-r.log.weightOf(r.commit, r.log.lastIndex()), entries*minWeight)
}

// Weigh returns how much of the Room a request would take.
func (r *Replica) Weigh(q *Request) int {
	if q.Op == Get {
		return 0
	}
	var encoded [1024]byte
	return weight(q.Append(encoded[:0]), q)
}

// MaxResultRoom is a leader's ResultRoom when no result is pending.
const MaxResultRoom = maxPending

// ResultRoom returns the size of the results that a leader would work out before it answered Busy,
// unless a follower acknowledges some first. Like Room, it has no limit for a replica that does not lead.
func (r *Replica) ResultRoom() int {
	if r.membership != joined || !r.leads() {
		return math.MaxInt
	}
	return maxPending - r.pending.size
}

// ResultSize returns how much of the ResultRoom a request would take.
func ResultSize(q *Request) int { return resultSize(q) }
