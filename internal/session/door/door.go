// Package door decides which transactions may join one of a client's queues. It does no I/O and is given its time.
//
// While a queue grows, a newcomer is refused at once if it would not be served in its own time. Nothing else is held against a long queue,
// so a burst, a stall's pile and a pool of callers that each wait for their answer are all served.
//
// A flood would keep the queue that long, and leave it behind when it ended. So a queue that keeps growing while it is served
// is from then on kept short. That is the wrong thing for a pool, whose callers would only call again, and cost more than if they waited.
// So the door opens if its refusals multiply the demand. It also opens now and then, to see whether the queue still grows (journal/doors-and-shares.md).
package door

import (
	"cmp"
	"math"
	"time"

	"quayside.example/ledgerwatch/internal/window"
)

const (
	// The load is sampled so often. It is a flood once floodSamples more have shown growth than not, and the wait is over longWait.
	sampleEvery, floodSamples, longWait = 400 * time.Millisecond, 4, 1500 * time.Millisecond
	// In a flood, one may join those that are served in shortWait, or fewWaiting.
	shortWait, fewWaiting = 250 * time.Millisecond, 2
	// A flood is over once the queue could have served all, or has refused nobody for calmAfter.
	// The door opens after firstClosed in any case, and then after twice as long each time.
	calmAfter, firstClosed = 2 * time.Second, 30 * time.Second
	// Refusals have multiplied the demand if it is repeatedTimes what it was without them, and fewRepeats more in a sample.
	repeatedTimes, fewRepeats = 3, 16
	// The pace is that of about the last paceOver, or paceTurns if those take longer. It is unknown until the queue has moved for as much.
	paceOver, paceTurns = time.Second, 6
	// A queue that has not moved for stoppedAfter, and for stoppedTurns at its pace, waits for an outage to end.
	stoppedAfter, stoppedTurns = time.Second, 3
)

// A Door is for one goroutine. The zero value is ready.
type Door struct {
	// So many have lately left the queue in so many seconds. Both fade.
	served, seconds float64
	turns           int           // in all
	movedFor        time.Duration // likewise
	movedAt         time.Duration // when one last left the queue, or the first joined it
	usedAt          time.Duration // when one last found others waiting

	sampleAt            time.Duration
	past                [3]Load // at the last samples, the newest first. Transactions end in waves, so one is too few
	came, cameUnrefused int     // since the last sample, and between the last two with no refusal
	wasFull, hasRefused bool    // since then
	growth              int     // the samples that have shown it, less those that have not

	closedFor              time.Duration
	closedUntil, refusedAt time.Duration
	caughtUpAt             time.Duration // when the queue would be empty if nobody were refused, but at most longWait after the last came
}

// A Load counts the transactions that wait in one queue, and all of the client's. Callers that only move from queue to queue are no flood.
type Load struct{ Waiting, All int }

// Admits reports whether a transaction with some time may join the queue.
func (d *Door) Admits(l Load, timeout, now time.Duration) bool {
	switch {
	case l.Waiting > 0:
		d.usedAt = now
	case d.IsIdle(now):
		*d = Door{movedAt: now}
	default:
		d.movedAt = now
	}
	d.sample(l, timeout, now)
	d.noteDemand(now)
	if d.isClosed(now) && l.Waiting >= fewWaiting && d.waitFor(l) > shortWait {
		d.refusedAt, d.hasRefused = now, true
		return false
	}
	// A pool takes a moment to arrive, so the growth must have lasted for about a sixth of the newcomer's time.
	hasGrown := d.growth >= min(int(timeout/(6*sampleEvery)), floodSamples)
	isFull := hasGrown && !d.hasStopped(now) && d.waitFor(l) > window.MayWait(timeout, d.pace())
	d.wasFull, d.hasRefused = d.wasFull || isFull, d.hasRefused || isFull
	return !isFull
}

// noteDemand counts a newcomer, and opens the door if the queue could have served all before it.
// Refusals alone do not show a flood, since a shut door also refuses a burst.
func (d *Door) noteDemand(now time.Duration) {
	if now > d.caughtUpAt {
		d.closedUntil = 0
	}
	d.came, d.caughtUpAt = d.came+1, min(max(d.caughtUpAt, now)+d.pace(), now+longWait)
}

// Served notes that a transaction has had its turn while others wait.
func (d *Door) Served(now time.Duration) {
	took := min(now-d.movedAt, d.longestTurn())
	fade := math.Exp(-float64(took) / float64(max(paceOver, paceTurns*d.pace())))
	d.served, d.seconds = d.served*fade+1, d.seconds*fade+took.Seconds()
	d.turns, d.movedFor, d.movedAt = d.turns+1, d.movedFor+took, now
}

// IsIdle reports whether the door of an empty queue can be forgotten.
func (d *Door) IsIdle(now time.Duration) bool { return now-d.usedAt > calmAfter }

// pace returns the time from one to the next, or 0 if that is unknown.
func (d *Door) pace() time.Duration {
	if d.turns < paceTurns || d.movedFor < paceOver {
		return 0
	}
	return time.Duration(d.seconds / d.served * float64(time.Second))
}

func (d *Door) waitFor(l Load) time.Duration { return time.Duration(l.Waiting) * d.pace() }

func (d *Door) longestTurn() time.Duration { return max(stoppedAfter, stoppedTurns*d.pace()) }

func (d *Door) hasStopped(now time.Duration) bool { return now-d.movedAt > d.longestTurn() }

func (d *Door) isClosed(now time.Duration) bool {
	return now < d.closedUntil && now-d.refusedAt < calmAfter
}

func (d *Door) sample(l Load, timeout, now time.Duration) {
	if now < d.sampleAt {
		return
	}
	more, newCallers := l.Waiting-d.past[2].Waiting, l.All-d.past[0].All
	hasGrown := more >= 2+l.Waiting/16 && 2*len(d.past)*newCallers >= more
	switch {
	case d.hasRefused && d.came > repeatedTimes*d.cameUnrefused+fewRepeats:
		d.growth, d.closedUntil = 0, 0
	case d.hasStopped(now) || now-d.sampleAt > calmAfter:
		d.growth = 0
	case hasGrown || d.wasFull:
		d.growth = min(d.growth+1, floodSamples)
	default:
		d.growth = max(d.growth-1, 0)
	}
	if !d.hasRefused {
		d.cameUnrefused = d.came
	}
	d.past, d.sampleAt = [...]Load{l, d.past[0], d.past[1]}, now+sampleEvery
	d.came, d.wasFull, d.hasRefused = 0, false, false
	if d.growth == floodSamples && d.waitFor(l) > min(longWait, timeout/2) && !d.isClosed(now) {
		d.closedFor = cmp.Or(2*d.closedFor, firstClosed)
		d.closedUntil, d.refusedAt, d.caughtUpAt = now+d.closedFor, now, now+longWait
	}
}
