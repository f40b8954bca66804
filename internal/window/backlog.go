package window

import "time"

// A Backlog decides which calls may join a queue. One that would wait too long, at the rate at which the queue has lately
// been served, is refused before any work is spent on it. One that has joined is meant to be served.
//
// A long queue alone is no overload, as a burst or a stall leaves one too. So it is first given time to drain.
// Once a call has been refused, the queue is kept short: a long one would only delay the answers.
type Backlog struct {
	rate         float64 // a second
	served       int     // since that was reckoned
	reckonedAt   time.Duration
	emptiedAt    time.Duration
	excused      int // by a stall, which has piled up half as many
	excusedUntil time.Duration
	refusedAt    time.Duration // or 0
	// patience is the longest time-out that has lately come, as far as that lengthens a call's wait.
	patience, patientAt time.Duration
}

const (
	// A call may wait for usualWait, or a tenth of its time if that is more, but never for more than half.
	// For strictFor after a refusal it may wait a tenth of that.
	usualWait, strictFor = time.Second, time.Second
	// Any queue has leastPatience to drain. A stall of that length or more earns it so many times the stall, up to mostPatience.
	// At two thirds of capacity it needs twice the stall.
	leastPatience, timesStall, mostPatience = 500 * time.Millisecond, 3, 10 * time.Second

	// The rate rises at once and falls slowly, so that a moment's slowness refuses nothing.
	reckonEvery, fallWeight = 200 * time.Millisecond, 0.125
	// spareRate is added to it, since a few calls say little of what could be served.
	spareRate = 4
)

// IsPause reports whether a gap in service is long enough to excuse a queue.
func IsPause(gap time.Duration) bool { return gap >= leastPatience }

// Resumed notes that service goes on after a pause, in which so many calls have piled up. As many as would have been served may yet come from callers.
// That excuses no queue which stood before the pause, or an overload that stutters would never be found out.
func (b *Backlog) Resumed(pause time.Duration, piled int, now time.Duration) {
	if !IsPause(pause) || b.emptiedAt < now-pause-leastPatience {
		return
	}
	if now >= b.excusedUntil {
		b.excused = 0
	}
	// A short pause takes nothing away from what a long one has earned.
	b.excused = max(b.excused, 2*piled, 2*b.servedIn(pause))
	b.excusedUntil = max(b.excusedUntil, now+min(timesStall*pause, mostPatience))
}

// Served notes that some calls have been served.
func (b *Backlog) Served(n int, now time.Duration) {
	b.served += n
	if elapsed := now - b.reckonedAt; elapsed >= reckonEvery {
		rate := float64(b.served) / elapsed.Seconds()
		b.rate, b.served, b.reckonedAt = max(rate, b.rate+fallWeight*(rate-b.rate)), 0, now
	}
}

// Emptied notes that no call waits.
func (b *Backlog) Emptied(now time.Duration) { b.emptiedAt = now }

// servedIn returns about how many calls are served in a time.
func (b *Backlog) servedIn(d time.Duration) int { return int((b.rate + spareRate) * d.Seconds()) }

// overdue returns for how long the queue has outlasted its time to drain, which is negative while it has not.
func (b *Backlog) overdue(now time.Duration) time.Duration {
	return now - max(b.emptiedAt+leastPatience, b.excusedUntil)
}

// Admits reports whether a call with a time-out may join so many others, of which the first has waited for so long.
// isOverloaded says that an overload is known of in another way.
func (b *Backlog) Admits(waiting int, waited, timeout time.Duration, isOverloaded bool, now time.Duration) bool {
	if t := min(timeout, 2*usualWait); t >= b.patience || now-b.patientAt > strictFor {
		b.patience, b.patientAt = t, now
	}
	allowed := min(max(usualWait, timeout/10), max(timeout/2, 0))
	switch isExcused := now < b.excusedUntil; {
	case b.isStrict(now) || isOverloaded && !isExcused:
		return waiting <= b.servedIn(allowed/10) && waited <= allowed/10
	case now < b.emptiedAt+leastPatience, waited < allowed/2, isExcused && waiting-b.excused <= b.servedIn(allowed):
		return true
	}
	return waiting <= b.servedIn(2*allowed-waited) // the mean of the wait that is seen and the one that is foreseen
}

// Refused notes that a call with a time-out was refused for the load, and reports whether that shows an overload.
// It does not if other callers have far more time.
func (b *Backlog) Refused(timeout, now time.Duration) (isOverload bool) {
	if isOverload = timeout >= b.patience/2; isOverload {
		b.refusedAt = now
	}
	return isOverload
}

// isStrict reports whether the queue is being kept short.
func (b *Backlog) isStrict(now time.Duration) bool { return b.HasRefusedWithin(strictFor, now) }

// HasRefusedWithin reports whether a call has been refused so lately.
func (b *Backlog) HasRefusedWithin(d, now time.Duration) bool {
	return b.refusedAt != 0 && now-b.refusedAt < d
}
