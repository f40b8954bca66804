package session

import "time"

// A client has only so much in flight to one shard, resends included, and less once the leader turns calls away or lets them
// grow overdue. The others wait here, and are refused if that takes long. So the load on a server does not grow with the excess.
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
	// Until these times, the leader has lately said Busy, and a call has lately been shed.
	busyUntil, sheddingUntil time.Duration
}

func (f *flow) goesOn(now time.Duration) {
	if f.last == 0 || now-f.last > flowGap {
		f.since = now
	}
	f.last = now
}

// hasOutlasted reports whether a call has waited through enough of the flow to be refused. In an overload
// that has proved to last, that is soon: a long queue would only delay the answers and the refusals alike.
func (f *flow) hasOutlasted(c *call, now time.Duration) bool {
	timeout := c.deadline - c.startedAt
	allowed := min(max(shedAfter, timeout/10), timeout/2)
	if now < f.busyUntil && now < f.sheddingUntil {
		allowed /= 10
	}
	return f.last-max(c.startedAt, f.since) >= allowed
}

// shed refuses the calls that an overload has kept waiting, if they have surely had no effect.
func (s *Session) shed(h *shard, now time.Duration) {
	if now-h.flow.last > flowGap {
		return
	}
	for _, waiting := range [...]state{newRead, newWrite, resending} {
		for c := range h.calls[waiting].all {
			if !c.inDoubt() && h.flow.hasOutlasted(c, now) {
				h.flow.sheddingUntil = now + flowGap
				s.giveUp(c, ErrOverloaded, "it is sent more than it can answer")
			}
		}
	}
}
