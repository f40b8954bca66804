package session

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/window"
)

func weight(c *call) int { return window.Weight(len(c.value)) }

// A lineup is three servers, of which the first leads. Its shards wait in the same queues and stall for the same faults,
// so they share one window, for resends too. Other calls wait here, or are refused if that would take long.
// So the load on a server grows neither with the excess nor with the number of its shards.
type lineup struct {
	servers [charter.Seats]charter.ID
	shards  int
	window  window.Window
	waiting []*shard // those that may have a call to send, in turn
	isReady bool     // listed as such in the Session
}

// seat moves a shard that has no call in flight to the line-up of its newest epoch.
// An overload outlasts an epoch, and may be what ended it, so then the shard gains no room by that.
func (s *Session) seat(h *shard, isOverloaded bool) {
	var servers [charter.Seats]charter.ID
	for i, seat := range h.epoch().Seats {
		servers[i] = seat.Server
	}
	if s.lineups[servers] == nil {
		s.lineups[servers] = &lineup{servers: servers, window: s.overdraft.New(clientWindow)}
	}
	old := h.lineup
	h.lineup, h.isWaiting = s.lineups[servers], false
	if h.lineup.shards++; old == nil {
		return
	}
	if isOverloaded {
		h.lineup.window.NarrowTo(&old.window)
	}
	old.waiting = slices.DeleteFunc(old.waiting, func(other *shard) bool { return other == h })
	if old.shards--; old.shards == 0 {
		delete(s.lineups, old.servers)
	}
}

// A client with no more calls than these has caused no overload, however slow the answers are. No window holds it back.
const fewCalls = window.FewCalls

// hasRoom reports whether a call may leave. A shard may always have one in flight, so that others which have stalled cannot shut it out.
func (s *Session) hasRoom(l *lineup, c *call, now time.Duration) bool {
	return c.isUrgent || l.window.Room() > 0 || c.shard.inFlight == 0 || s.underWay*weight(c) <= fewCalls || s.mayOverdraw(c, now)
}

// mayOverdraw reports whether a call may use the room that other line-ups have earned. That is for lateness which all shards share.
// A shard that is later than the others has a queue of its own, and more calls would only lengthen that.
func (s *Session) mayOverdraw(c *call, now time.Duration) bool {
	h := c.shard
	waited := h.flow.took
	if oldest := h.calls[flying].first; oldest != nil {
		waited = max(waited, now-oldest.last.at)
	}
	return !h.flow.isSlow() && !s.isLaterThanOthers(waited) && c.tries == 0 && h.lineup.window.MayOverdraw(weight(c), now)
}

func (s *Session) isLaterThanOthers(took time.Duration) bool {
	return took > max(clientWindow.Target, 2*s.latency)
}

// mostInFlight bounds the weight of a slow shard's calls, however wide the window is. Any other has at most a burst.
const mostInFlight = 4096

// isHeld reports whether a shard is to be sent nothing, whatever room its line-up has.
func (h *shard) isHeld(now time.Duration) bool {
	return h.gap != nil || now < h.pausedUntil || h.inFlight >= mostInFlight || h.inFlight >= clientWindow.Burst && !h.flow.isSlowButAtWork(now) || h.inFlight > 0 && h.probes > 0 && h.calls[resending].first == nil
}

// queue returns the weight that waits for room, and for how much of the flow the first of it has.
func (h *shard) queue() (waiting int, waited time.Duration) {
	if h.queued == 0 || h.lineup == nil {
		return 0, 0
	}
	first := h.flow.last
	for _, state := range [...]state{newRead, newWrite, queuedTxn} {
		if c := h.calls[state].first; c != nil {
			first = min(first, c.startedAt)
		}
	}
	return h.queued - max(h.lineup.window.Room(), 0), h.flow.last - max(first, h.flow.since)
}

// admits reports whether a new call may wait here. In an outage any may.
func (h *shard) admits(timeout, now time.Duration) bool {
	waiting, waited := h.queue()
	return h.queued == 0 || !h.flow.isAtWork(now) || h.backlog.Admits(waiting, waited, window.MayWait(timeout, h.flow.took))
}

// noteWork notes that a shard has answered a weight of calls, which took so long.
func (h *shard) noteWork(weight int, took, now time.Duration) {
	h.backlog.Served(weight, took, now)
	h.flow.goesOn(now)
}

// A flow is a shard's latest run of being at work: of answering calls, or of turning them away. A call that waits
// through one does so for the load alone. The time of an outage does not count, so what that has piled up can drain.
type flow struct {
	since, last time.Duration
	took        time.Duration // by the last answer
	lapsed      bool          // since then, a call that was sent has run out of time
}

// gap returns for how long the shard may say nothing and still be at work. One that is slow is not therefore out of service.
func (f *flow) gap() time.Duration { return max(flowGap, 2*f.took) }

func (f *flow) isAtWork(now time.Duration) bool { return f.last != 0 && now-f.last <= f.gap() }

func (f *flow) isSlowButAtWork(now time.Duration) bool {
	return f.took >= clientWindow.Target && f.isAtWork(now)
}

// isSlow reports whether the calls that have waited longest may have too little time left to be answered.
func (f *flow) isSlow() bool { return f.lapsed || f.took > flowGap }

func (f *flow) goesOn(now time.Duration) {
	if !f.isAtWork(now) {
		f.since = now
	}
	f.last = now
}

// hasOutlasted reports whether a call has waited through the flow for as long as it may,
// or for as long as an answer takes and has less than that left.
func (f *flow) hasOutlasted(startedAt, deadline time.Duration) bool {
	waited := f.last - max(startedAt, f.since)
	return waited >= window.MayWait(deadline-startedAt, f.took) || waited >= f.took && deadline-f.last <= f.took+f.took/8
}

// shed refuses the oldest calls, if they should not have been admitted and have surely had no effect.
func (s *Session) shed(h *shard) {
	for _, waiting := range [...]state{newRead, newWrite, resending, queuedTxn} {
		for c := range h.calls[waiting].all {
			if c.inDoubt() || c.isUrgent || !h.flow.hasOutlasted(c.startedAt, c.deadline) {
				break
			}
			s.giveUp(c, ErrOverloaded, "it is sent more than it can answer")
		}
	}
}
