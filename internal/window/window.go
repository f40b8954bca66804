// Package window has the one rule by which clients and leaders bound their work in progress: have no more under way
// than is answered in a short time, and a few calls besides.
//
// If n calls were under way when one left, and its answer took t, then n·target/t would have been answered in the target time.
// The window is that and a spare few: a constant, and √n. So it follows what calls really cost, of whatever kind, and wherever they queue.
//
// The spare few make it fair. Senders that share a queue see the same t, and all come to the same window.
// One that needs less than that is never held back. FAST TCP shares a link in the same way.
//
// A client has many windows, and one [Bound] on all of its calls. What that holds back waits at its [Entrance].
//
// What a window holds back waits in a queue. A [Backlog] is the one rule for which calls may join such a queue, and which are refused.
package window

import (
	"cmp"
	"math"
	"time"
)

// WeightBytes of a value count as one more call.
const WeightBytes = 8 << 10

// Weight returns what a call with so many bytes counts for.
func Weight(bytes int) int { return 1 + bytes/WeightBytes }

// Over a long way, the target is so many times what an answer takes with no queue, but at most twice the usual target.
const timesQuickest = 3

// Limits are a window's constants.
type Limits struct {
	Spare  int           // may be under way however slow the answers are
	Burst  int           // may be added at once while they are quick
	Target time.Duration // for an answer, its waits in queues included
}

// A Window bounds the weight of the calls that are under way. It is for one goroutine.
type Window struct {
	limits     Limits
	size, used int
	answered   int           // in all
	took       time.Duration // a moving average
	quickest   time.Duration // about what an answer takes with no queue; 0 before the first
	way        way
	hasCredit  bool
	shrunkAt   time.Duration
	overdraft  *Overdraft    // or nil
	overdrawn  int           // its part of that
	fullUntil  time.Duration // a call that has left before this earns none
}

// A Ticket is what a window must be told of a call when that is answered.
type Ticket struct {
	At       time.Duration // when it left
	ahead    int           // the weight that was then under way, with its own
	answered int           // by then
}

// New returns a window that is wide open.
func New(limits Limits) Window { return Window{limits: limits, size: limits.Burst} }

// Room returns the weight that may still leave. While that is positive, a call of any weight may.
func (w *Window) Room() int { return w.size - w.used }

// Take counts a weight as under way, until Give.
func (w *Window) Take(weight int, now time.Duration) Ticket {
	if w.used += weight; w.Room() <= 0 {
		w.fullUntil = now + overdraftTime
	}
	w.account()
	return Ticket{now, w.used, w.answered}
}

// Give says that a weight is no longer under way, whether or not it was answered.
func (w *Window) Give(weight int) {
	w.used -= weight
	w.account()
}

// Credit says whether the server has had room for every call, by its last answer. A steady delay is then no queue of other senders', however long it is.
func (w *Window) Credit(has bool) { w.hasCredit = has }

// Answered learns from the time that a weight has taken. It moves the window by at most that weight, or takes away unused room.
func (w *Window) Answered(t Ticket, weight int, now time.Duration) {
	w.way.note(t, now)
	w.AnsweredByShortcut(t, weight, now)
}

// AnsweredByShortcut is Answered for a call that has gone only a part of the usual way.
func (w *Window) AnsweredByShortcut(t Ticket, weight int, now time.Duration) {
	w.answered += weight
	if w.overdraft != nil && t.At >= w.fullUntil {
		w.overdraft.earn(weight, now)
	}
	took := w.measure(t, now)
	switch target := w.target(now); {
	case t.At < w.shrunkAt:
	case took <= target/2:
		w.size = min(max(w.size, t.ahead)+weight, t.ahead+w.limits.Burst)
	default:
		n := max(t.ahead, w.answered-t.answered) // answers need not come in order
		fits := int(time.Duration(n)*target/took) + int(math.Sqrt(float64(n))) + w.limits.Spare
		w.size = min(w.size, w.limits.Spare+2*max(w.used, t.ahead))
		w.size = min(max(fits, w.size-weight), w.size+weight)
	}
}

func (w *Window) target(now time.Duration) time.Duration {
	way := w.way.target(now)
	if w.hasCredit {
		way *= 2 // so that the window opens at once
	} else {
		way = min(way, longestTarget*w.limits.Target)
	}
	return max(w.limits.Target, timesQuickest*w.quickest, way)
}

// measure returns how long an answer took, or the recent average if that is less, since one slow answer is no queue.
func (w *Window) measure(t Ticket, now time.Duration) time.Duration {
	took := max(now-t.At, 1)
	w.quickest = min(cmp.Or(w.quickest, 2*w.limits.Target/timesQuickest), took) // the first may have met a queue
	w.took = (3*cmp.Or(w.took, took) + took) / 4
	return min(took, w.took)
}

// TurnedAway learns that there was no room for a call. It counts once for all that were under way together.
func (w *Window) TurnedAway(t Ticket, now time.Duration) {
	if t.At >= w.shrunkAt {
		w.size, w.shrunkAt = max(w.limits.Spare, min(w.used, w.size)/2), now+1
	}
}

// NarrowTo leaves the window no wider than another, whose calls it is about to take over.
// They will queue from the start, so a new window cannot measure its quickest answer.
func (w *Window) NarrowTo(other *Window) {
	w.size, w.quickest = min(w.size, w.used+other.size), cmp.Or(w.quickest, other.quickest)
}
