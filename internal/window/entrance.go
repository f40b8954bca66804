package window

import (
	"slices"
	"time"
)

// An Entrance is where calls wait for a client's own goroutine. Its user locks it.
//
// A client can be given more than it has the processor for. If it began all of that, it would hear every answer late, take the
// servers for slow, and spend its time on calls that run out of theirs. So it takes only a short round's work at a time.
// The rest waits here, which costs nothing, and the excess is refused on its caller's goroutine.
type Entrance[Call any] struct {
	// Latency is about how long a call takes once it has been taken.
	Latency time.Duration

	queue   []Entry[Call]
	taken   int           // of those, at the front
	movedAt time.Duration // when a round was last taken, or the queue was seen empty
	askedAt time.Duration // for a round, even an empty one
	backlog Backlog
}

// An Entry is a call that has entered at some time, and has so long from then.
type Entry[Call any] struct {
	Call        Call
	At, Timeout time.Duration
}

const (
	// A round has as many calls as have lately been taken in roundTime, or leastRound if that is more.
	roundTime, leastRound = 25 * time.Millisecond, 512
	// A queue that is overdue by standsFor is an overload, however short. Callers with a bounded pool keep the rest of it themselves.
	standsFor = 1500 * time.Millisecond
	// maxEntries bounds the queue in any case.
	maxEntries = 1 << 16
)

// IsStale reports whether a call has waited so long that it must be refused, as it might leave only to run out of time.
func (e *Entry[Call]) IsStale(now time.Duration) bool {
	return now-e.At > max(e.Timeout/2, 4*roundTime)
}

// Len counts the calls that wait.
func (e *Entrance[Call]) Len() int { return len(e.queue) - e.taken }

// Admit decides whether a call with a time-out may enter.
func (e *Entrance[Call]) Admit(timeout, now time.Duration) bool {
	if e.Len() == 0 {
		e.movedAt = now
		e.backlog.Emptied(now)
	}
	// Until the next round nobody knows whether the whole process has stalled, so the queue is judged as of the last.
	isStrict := e.backlog.isStrict(now) || e.backlog.overdue(e.movedAt) >= standsFor
	if e.Len() >= 2*e.roundSize() && (isStrict || !e.hasRoom(timeout)) {
		e.backlog.Refused(timeout, now)
		return false
	}
	// In an overload, a call that is short of time would only take the place of one that can be answered.
	return timeout >= 2*e.Latency || !isStrict
}

func (e *Entrance[Call]) hasRoom(timeout time.Duration) bool {
	return e.Len() < maxEntries && e.backlog.Admits(e.Len(), e.movedAt-e.queue[e.taken].At, timeout, false, e.movedAt)
}

func (e *Entrance[Call]) roundSize() int { return max(e.backlog.servedIn(roundTime), leastRound) }

// Add has a call wait that was admitted.
func (e *Entrance[Call]) Add(entry Entry[Call]) { e.queue = append(e.queue, entry) }

// Take returns the next round's calls, in the room of the last. It must be called often even while none waits, so that it can tell a pause of the client.
func (e *Entrance[Call]) Take(last []Entry[Call], now time.Duration) []Entry[Call] {
	if pause := now - e.askedAt; e.askedAt != 0 && IsPause(pause) {
		e.resume(pause, now)
	}
	e.askedAt = now
	next := e.queue[e.taken:][:min(e.Len(), e.roundSize())]
	round := append(last[:0], next...)
	if len(round) == 0 {
		return round
	}
	clear(next)
	e.backlog.Served(len(round), now)
	if e.movedAt = now; round[0].IsStale(now) && e.backlog.overdue(now) >= 0 {
		e.backlog.Refused(round[0].Timeout, now)
	}
	if e.taken += len(round); 2*e.taken >= len(e.queue) {
		e.queue, e.taken = slices.Delete(e.queue, 0, e.taken), 0
	}
	return round
}

// resume has the calls that sat out a pause enter again, with the time that they have left.
func (e *Entrance[Call]) resume(pause, now time.Duration) {
	e.backlog.Resumed(pause, e.Len(), now)
	if e.backlog.overdue(now) >= 0 { // their queue stood before the pause
		return
	}
	for i := e.taken; i < len(e.queue); i++ {
		if entry := &e.queue[i]; now-entry.At < entry.Timeout {
			entry.At, entry.Timeout = now, entry.Timeout-max(now-entry.At, 0)
		}
	}
}
