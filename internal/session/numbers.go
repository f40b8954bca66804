package session

import (
	"time"

	"quayside.example/ledgerwatch/reference"
)

// numbers names a shard's writes, so that each applies at most once. See [reference.Request].
//
// A series of numbers cannot go on for more than a window beyond an open write. One that waits for a lock, or long for its answer, would so stop
// all others, and they go on in a further series meanwhile. A shard never forgets a series, so the same few are used again.
type numbers struct {
	session uint64 // names the first series, and each next number another
	series  []series
}

const maxSeries = fewCalls

type series struct {
	next   uint64
	writes []*call // those just below next, from one that was open when the last was numbered
}

func (r series) hasRoom() bool { return len(r.writes) < reference.Window || r.writes[0].state == ended }

// slowSeries are enough for all that a shard may have in flight.
const slowSeries = mostInFlight / reference.Window

// inUse returns the first series that neither a lock nor a slow way holds up, which may be yet to begin.
func (n *numbers) inUse(now time.Duration) int {
	isSlow := false
	for i, r := range n.series {
		if r.hasRoom() {
			return i
		}
		first := r.writes[0]
		isSlow = isSlow || first.lockedAt == 0 && now-first.last.at >= clientWindow.Target
		if first.lockedAt == 0 && (!isSlow || i+1 >= slowSeries) {
			return i
		}
	}
	return min(len(n.series), maxSeries-1)
}

func (n *numbers) hasRoom(now time.Duration) bool {
	i := n.inUse(now)
	return i == len(n.series) || n.series[i].hasRoom()
}

func (n *numbers) hasNamed(c *call) bool { return c.request.Session-n.session < uint64(len(n.series)) }

func (n *numbers) assign(c *call, now time.Duration) {
	i := n.inUse(now)
	if i == len(n.series) {
		n.series = append(n.series, series{})
	}
	r := &n.series[i]
	for len(r.writes) > 0 && r.writes[0].state == ended {
		r.writes[0], r.writes = nil, r.writes[1:]
	}
	c.request.Session, c.request.Seq, c.request.Done = n.session+uint64(i), r.next, r.next-uint64(len(r.writes))
	r.next, r.writes = r.next+1, append(r.writes, c)
}
