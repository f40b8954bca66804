package window

import (
	"cmp"
	"time"
)

// A Backlog decides which calls may join a queue. One is refused, before any work is spent on it, if its own time would not
// last through the wait. One that has joined is meant to be served.
//
// A long queue is no overload, as a burst or a stall leaves one too. An overload is demand that keeps outrunning the service.
// Only then is the queue kept short, since a long one would never drain. Each call counts as demand when it comes,
// whatever its time-out and whatever becomes of it. So a refusal changes nothing, and a stall needs no excuse.
type Backlog struct {
	// Whole optionally counts this queue's calls together with others'. Demand that has only moved among them is no flood,
	// and an overload of the whole is one of each.
	Whole *Backlog
	// standsFor is how long a long queue may fail to shrink, under a demand that was carried before. It is 5 s if it is 0.
	standsFor time.Duration

	rate     float64 // a second: about the most that has lately been served
	drift    float64 // from -1 to 1: how much more has lately come than was served
	excess   float64 // how fast the last period raised the pressure, if the queue was long
	pressure time.Duration
	cameAt   time.Duration
	// So many calls of a silence may still come, until some time.
	owed      int
	owedUntil time.Duration
	period    period
}

// A period ends when a call is served. It is as long as an answer takes, or shortestPeriod, and counts for twice that at most.
type period struct {
	since        time.Duration
	quickest     time.Duration // of its answers
	came, served int
	cameLate     int // to a long queue
}

const (
	// shortWait is the longest in an overload, or a hundredth of a call's time if that is more.
	shortWait      = 100 * time.Millisecond
	shortestPeriod = 180 * time.Millisecond

	// While a long queue does not shrink, pressure grows in each second by the part that demand is above the rate, up to mostExcess.
	// So a flood is an overload after half a second, and no single burst is one. While the queue is short, it falls by relief.
	mostExcess, relief     = 2, 0.5
	overload, mostPressure = time.Second, 1300 * time.Millisecond
	// No one period shows an overload, however long answers take.
	mostRise = overload * 3 / 4
	// A queue counts as long if more than one call in manyLate finds it so.
	manyLate         = 8
	usuallyStandsFor = 5 * time.Second
	// A queue shrinks if its drift is below this. Each period has driftWeight in that, as calls and answers come in clumps.
	shrinkingDrift, driftWeight = -0.08, 1.0 / 3

	// The rate rises at once, and takes about fallsIn to fall, so that a moment's slowness refuses nothing.
	fallsIn = 5 * time.Second
	// longestSilence bounds what a flood gains by resting first.
	longestSilence = 5 * time.Second
	// spareRate is added to it, since a few calls say little of what could be served.
	spareRate = 4
)

// MayWait returns how much of its time a call may spend in a queue, if its answer will take about so long after that.
func MayWait(timeout, latency time.Duration) time.Duration {
	return timeout - min(max(3*latency, timeout/4), timeout/2)
}

// Came counts a call of some weight that finds so many waiting, of which the first has waited for so long.
func (b *Backlog) Came(weight, waiting int, waited, now time.Duration) {
	isLong := b.isLonger(shortWait, waiting, waited)
	for ; b != nil; b = b.Whole {
		if silence := now - b.cameAt; silence >= 2*shortestPeriod {
			b.noteSilence(silence, now)
		}
		b.cameAt = now
		if b.owed > 0 && now < b.owedUntil {
			b.owed -= weight
		} else if b.period.came += weight; isLong {
			b.period.cameLate += weight
		}
	}
}

// noteSilence learns that no call has come for a while. Its share may yet come, if the callers or this process were paused, and is no new demand.
func (b *Backlog) noteSilence(silence, now time.Duration) {
	if silence >= overload {
		b.pressure = 0
	}
	if silence = min(silence, longestSilence); b.Whole == nil && !b.IsOverloaded() {
		if now >= b.owedUntil {
			b.owed = 0
		}
		b.owed, b.owedUntil = max(b.owed, b.servedIn(silence)), max(b.owedUntil, now+silence)
	}
}

// Served notes that some calls have been served, which took so long after they had left the queue.
func (b *Backlog) Served(n int, took, now time.Duration) {
	if b.Whole != nil {
		b.Whole.Served(n, took, now)
	}
	p := &b.period
	p.served, p.quickest = p.served+n, min(p.quickest, took)
	if elapsed, length := now-p.since, max(shortestPeriod, p.quickest); elapsed >= length {
		b.reckon(elapsed.Seconds(), min(elapsed, 2*length, fallsIn))
		*p = period{since: now, quickest: took}
	}
}

// reckon learns from a period that has ended.
func (b *Backlog) reckon(seconds float64, countsFor time.Duration) {
	demand, service := float64(b.period.came)/seconds, float64(b.period.served)/seconds
	b.rate = max(service, b.rate+float64(countsFor)/float64(fallsIn)*(service-b.rate))
	b.drift += driftWeight * ((demand-service)/max(demand, service) - b.drift)
	b.excess = 0
	if b.drift >= shrinkingDrift {
		least := float64(overload) / float64(cmp.Or(b.standsFor, usuallyStandsFor))
		b.excess = min(max(demand/(b.rate+spareRate)-1, least), mostExcess)
	}
	b.pressure = min(max(b.pressure+min(time.Duration(b.growth()*float64(countsFor)), mostRise), 0), mostPressure)
}

func (b *Backlog) growth() float64 {
	switch {
	case b.period.cameLate*manyLate <= b.period.came:
		return -relief
	case b.Whole != nil:
		return min(b.excess, b.Whole.excess)
	}
	return b.excess
}

// IsOverloaded reports whether demand keeps outrunning the service.
func (b *Backlog) IsOverloaded() bool {
	return b.pressure >= overload || b.Whole != nil && b.Whole.IsOverloaded()
}

// Admits reports whether a call that may wait for some time can join so many others, of which the first has waited for so long.
func (b *Backlog) Admits(waiting int, waited, mayWait time.Duration) bool {
	if b.IsOverloaded() {
		return !b.isLonger(min(max(shortWait, mayWait/100), mayWait), waiting, waited)
	}
	return b.isInTime(waiting, waited, mayWait)
}

func (b *Backlog) isInTime(waiting int, waited, mayWait time.Duration) bool {
	// The rate is only what has been asked for, until a queue has stood for a while. One of many may yet get the others' share.
	isUntried := waited < mayWait/2 && (waited < 2*shortestPeriod || b.Whole != nil)
	return isUntried || waiting <= b.servedIn(mayWait)
}

func (b *Backlog) isLonger(wait time.Duration, waiting int, waited time.Duration) bool {
	return waited > wait || waiting > b.servedIn(wait)
}

// servedIn returns about how many calls are served in a time.
func (b *Backlog) servedIn(d time.Duration) int { return int((b.rate + spareRate) * d.Seconds()) }
