package session

import "time"

// A client has only so much in flight to one shard, resends included, and less once the leader turns calls away or they grow
// slow. The others wait here, and are refused if that takes long. So the load on a server does not grow with the excess.
const (
	minWindow, maxWindow = 4, 1024
	weightBytes          = 8 << 10 // of a value count as one more call
	// The window grows by one for each answer, but for a while after it has shrunk only for every so many.
	growEvery = 16
)

func weight(c *call) int { return 1 + len(c.value)/weightBytes }

// A window bounds the weight of a shard's flying calls.
type window struct {
	size, used  int
	answers     int
	quickest    time.Duration // about what an answer takes with no queue; 0 before the first
	shrunkAt    time.Duration
	pausedUntil time.Duration
}

func fullWindow() window { return window{size: maxWindow} }

func (w *window) isOpen(now time.Duration) bool { return w.used < w.size && now >= w.pausedUntil }

// shrink answers a sign of overload, once for all the calls that were in flight together.
func (w *window) shrink(sentAt, now time.Duration) {
	if w.shrunkAt == 0 || sentAt > w.shrunkAt {
		w.size, w.shrunkAt = max(minWindow, min(w.used, w.size)*2/3), now
	}
}

// adapt takes the time of a call that was sent once. A queue can build up where nobody says Busy, as in a connection
// or before a starved process. So an answer that took far longer than the quickest is a sign of overload too.
func (w *window) adapt(sentAt, now time.Duration) {
	took := now - sentAt
	if w.quickest == 0 || took < w.quickest {
		w.quickest = max(took, 1)
	}
	switch {
	case took < 2*w.quickest+queueFor:
		w.grow(now)
	case w.used <= minWindow: // This client has not made the queue, and the shard may just have become slower.
		w.quickest += (took - w.quickest) / 8
	default:
		w.shrink(sentAt, now)
	}
}

func (w *window) grow(now time.Duration) {
	w.answers++
	if w.answers%growEvery == 0 || now-w.shrunkAt > waryFor {
		w.size = min(w.size+1, maxWindow)
	}
}

// A flow is a shard's latest run of being at work: of answering calls, or of turning them away. A call that waits
// through one does so for the load alone. The time of an outage does not count, so what that has piled up can drain.
type flow struct {
	since, last time.Duration
	shedAt      time.Duration // when a call was last shed, or 0
	took        time.Duration // by the last answer
	lapsed      bool          // since then, a call that was sent has run out of time
}

// gap returns for how long the shard may say nothing and still be at work. One that is slow is not therefore out of service.
func (f *flow) gap() time.Duration { return max(flowGap, 2*f.took) }

// isSlow reports whether the calls that have waited longest may have too little time left to be answered.
func (f *flow) isSlow() bool { return f.lapsed || f.took > flowGap }

func (f *flow) hasShedWithin(d, now time.Duration) bool { return f.shedAt != 0 && now-f.shedAt < d }

func (f *flow) goesOn(now time.Duration) {
	if f.last == 0 || now-f.last > f.gap() {
		f.since = now
	}
	f.last = now
}

// hasOutlasted reports whether a call has waited through enough of the flow to be refused. In an overload
// that has proved to last, that is soon: a long queue would only delay the answers and the refusals alike.
func (f *flow) hasOutlasted(c *call, now time.Duration) bool {
	timeout := c.deadline - c.startedAt
	allowed := min(max(shedAfter, timeout/10), timeout/2)
	if f.hasShedWithin(f.gap(), now) {
		allowed /= 10
	}
	return f.last-max(c.startedAt, f.since) >= allowed
}

// shed refuses the calls that an overload has kept waiting, if they have surely had no effect.
func (s *Session) shed(h *shard, now time.Duration) {
	if now-h.flow.last > h.flow.gap() {
		return
	}
	for _, waiting := range [...]state{newRead, newWrite, resending} {
		for c := range h.calls[waiting].all {
			if !c.inDoubt() && h.flow.hasOutlasted(c, now) {
				h.flow.shedAt = now
				s.giveUp(c, ErrOverloaded, "it is sent more than it can answer")
			}
		}
	}
}
