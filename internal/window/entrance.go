package window

import (
	"math"
	"slices"
	"time"
)

// An Entrance is where calls wait for a client's own goroutine, and for room in its [Bound]. Its user locks it.
//
// A client can be given more than it has the processor for. If it began all of that, it would hear every answer late, take the
// servers for slow, and spend its time on calls that run out of theirs. So it takes only a short round's work at a time.
// The rest waits here, which costs nothing, and the excess is refused on its caller's goroutine.
type Entrance[Call any] struct {
	// Latency is about how long a call takes once it has been taken.
	Latency time.Duration
	// Bound optionally says how many calls may be taken. Only Take uses it.
	Bound *Bound

	queue   []Entry[Call]
	taken   int           // of those, at the front
	movedAt time.Duration // when a round was last taken, or the queue was seen empty
	isHeld  bool          // the bound has cut the last round short
	backlog Backlog
	// As of the last round: the calls in flight, those of them that the bound has no room for, and the calls that were taken.
	inFlight, beyondBound, unserved int
}

// An Entry is a call that has entered at some time, and has so long from then.
type Entry[Call any] struct {
	Call        Call
	At, Timeout time.Duration
}

const (
	// A round has as many calls as have lately been taken in roundTime, or leastRound if that is more.
	roundTime, leastRound = 25 * time.Millisecond, 512
	// A queue that does not shrink for standsFor is an overload. Callers with a bounded pool keep the rest of it themselves, unseen.
	// One of less than two rounds may stand: that is a pool of callers who each wait for their answer.
	standsFor, forEver = 2 * time.Second, time.Duration(math.MaxInt64)
	// maxEntries bounds the queue in any case.
	maxEntries = 1 << 16
)

// IsStale reports whether a call has waited so long that it must be refused, as it might leave only to run out of time.
func (e *Entry[Call]) IsStale(now time.Duration) bool {
	return now-e.At > max(MayWait(e.Timeout, 0), 4*roundTime)
}

// Len counts the calls that wait.
func (e *Entrance[Call]) Len() int { return len(e.queue) - e.taken }

// IsBehind reports whether calls wait for nothing but the client's goroutine.
func (e *Entrance[Call]) IsBehind() bool { return e.Len() > 0 && !e.isHeld }

// Came counts a call as demand, whatever becomes of it.
func (e *Entrance[Call]) Came(now time.Duration) {
	if e.Len() == 0 {
		e.movedAt = now
	}
	waiting, waited := e.beyondRounds()
	e.backlog.standsFor = standsFor
	if e.isShort() {
		e.backlog.standsFor = forEver
	}
	e.backlog.Came(1, waiting, waited, now)
}

// HasRoom reports whether a call would be taken within half of its time. Other queues follow.
func (e *Entrance[Call]) HasRoom(timeout time.Duration) bool {
	waiting, waited := e.beyondRounds()
	return waiting == 0 || waiting < maxEntries && e.backlog.isInTime(waiting, waited, timeout/2)
}

// Sheds reports whether a call is best refused, if that costs far less than to answer it. In an overload that keeps the queue short.
// Dearer refusals would take the processor from the calls that are served.
//
// Nothing is refused while nothing waits. Only calls that are taken can correct the estimates, and show that an overload is over.
func (e *Entrance[Call]) Sheds(timeout time.Duration) bool {
	if e.Len() == 0 {
		return false
	}
	if !e.backlog.IsOverloaded() {
		return !e.HasRoom(timeout)
	}
	// A call that is short of time would only take the place of one that can be answered.
	waiting, waited := e.beyondRounds()
	return timeout < 2*e.Latency || !e.backlog.Admits(waiting, waited, timeout/2)
}

// beyondRounds returns how many calls wait, and for how long the first has, unless two rounds will take them all and the bound lets them.
// Until the next round nobody knows whether the whole process has stalled, so that is as of the last.
func (e *Entrance[Call]) beyondRounds() (waiting int, waited time.Duration) {
	if e.Len() == 0 || e.isShort() && !e.isHeld {
		return 0, 0
	}
	return e.Len() + e.beyondBound, e.movedAt - e.queue[e.taken].At
}

func (e *Entrance[Call]) isShort() bool { return e.Len() < 2*e.roundSize() }

func (e *Entrance[Call]) roundSize() int { return max(e.backlog.servedIn(roundTime), leastRound) }

// Add has a call wait that was admitted.
func (e *Entrance[Call]) Add(entry Entry[Call]) { e.queue = append(e.queue, entry) }

// Take returns the next round's calls, in the room of the last. Stale ones are for the caller to refuse.
func (e *Entrance[Call]) Take(last []Entry[Call], now time.Duration) []Entry[Call] {
	next := e.queue[e.taken:][:min(e.Len(), e.roundSize())]
	stale := 0
	for stale < len(next) && next[stale].IsStale(now) {
		stale++
	}
	fresh := len(next) - stale
	if e.Bound != nil {
		fresh = min(fresh, e.Bound.Room(now))
	}
	next, e.isHeld = next[:stale+fresh], stale+fresh < len(next)
	round := append(last[:0], next...)
	e.noteService(fresh, now)
	if len(round) == 0 {
		return round
	}
	clear(next)
	e.movedAt = now
	if e.taken += len(round); 2*e.taken >= len(e.queue) {
		e.queue, e.taken = slices.Delete(e.queue, 0, e.taken), 0
	}
	return round
}

// noteService counts the calls that were taken as served, less what they have added to those in flight.
// Otherwise the start of a flood would pass for capacity, and nothing would be learnt while the bound then drains.
func (e *Entrance[Call]) noteService(taken int, now time.Duration) {
	served := taken
	if b := e.Bound; b != nil {
		served, e.unserved = e.unserved-(b.used-e.inFlight), taken
		e.inFlight, e.beyondBound = b.used, max(b.used-int(b.size), 0)
	}
	if served > 0 {
		e.backlog.Served(served, 0, now)
	} else {
		e.unserved += served
	}
}
