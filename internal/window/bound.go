package window

import (
	"cmp"
	"math"
	"time"
)

// A Bound limits all of a client's calls in flight to those that are answered in a target time. It is for one goroutine.
//
// Each [Window] keeps a few places however late the answers are, and a client of a large union has hundreds of windows.
// Together they can fill its own link or processor with seconds of work, and then no answer comes in time.
//
// Each answer says how many calls would have been answered in the target time, as it does to a window. The bound follows the median of that,
// with more weight on quick answers. So it narrows only if nearly all are late. The calls of a slow or stopped shard take no room from others, whose answers are quick beside them.
//
// Late answers need not mean a queue: every disk may be slow. If fewer calls are answered no sooner, the target is raised instead.
type Bound struct {
	size      float64
	target    time.Duration
	floor     time.Duration // of the target, however little time a call has
	baseRTT   time.Duration // about what an answer takes with no queue
	used      int
	answered  int           // in all
	heardAt   time.Duration // when an answer last came, or a call left alone
	waryUntil time.Duration // late answers have lately closed the bound
	period    answers       // since the target was last reviewed
	earlier   delay         // of a late period, until one with far more or fewer calls has been compared with it, or one is not late
}

// answers sums those of a period, which begins with the first.
type answers struct {
	since       time.Duration
	count, late int
	sum         delay
}

// A delay is how long an answer took, and among how many calls.
type delay struct {
	took  time.Duration
	among int
}

const (
	// The least target is twice a window's, so the bound is idle while the windows keep theirs.
	leastTarget, mostTarget = 500 * time.Millisecond, 5 * time.Second
	// A calm union's answers seldom take longer than this.
	leastFloor = 125 * time.Millisecond
	// So many more calls may leave at once while answers are quick.
	boundBurst = 4096
	// That is not so for waryFor after late answers have closed the bound, or a flood would fill the queue again as soon as that has drained.
	waryFor = 2 * time.Second
	// A queue that all calls share lets none be quick. So one quick answer outweighs several late ones.
	quickWeight = 8
	// A period lasts so long, and then the target is reviewed.
	reviewEvery = 250 * time.Millisecond
)

// NewBound returns a bound that is wide open.
func NewBound() *Bound { return &Bound{size: boundBurst, target: leastTarget, floor: leastFloor} }

// Room returns how many more calls may leave. A silence is an outage and no overload, so any number may then.
func (b *Bound) Room(now time.Duration) int {
	if b.isSilent(now) {
		return math.MaxInt32
	}
	return max(int(b.size)-b.used, 0)
}

func (b *Bound) isSilent(now time.Duration) bool { return now-b.heardAt > 2*max(b.target, b.floor) }

// Take counts a call as in flight, until Give. The first after a rest opens the bound again.
func (b *Bound) Take(now time.Duration) Ticket {
	if b.used == 0 {
		if b.isSilent(now) {
			b.size = max(b.size, boundBurst)
		}
		b.heardAt = now
	}
	b.used++
	return Ticket{now, b.used, b.answered}
}

// Give says that a call is no longer in flight, whether or not it was answered.
func (b *Bound) Give() { b.used-- }

// Answered learns from the time that a call with some deadline has taken. It must also hear of answers that come after that.
func (b *Bound) Answered(t Ticket, deadline, now time.Duration) {
	b.answered++
	b.heardAt = now
	d := delay{took: max(now-t.At, 1), among: max(t.ahead, b.answered-t.answered)} // answers need not come in order
	b.baseRTT = min(cmp.Or(b.baseRTT, d.took), d.took)
	target := b.targetFor(t, deadline)
	b.period.add(d, target, now)
	if now-b.period.since >= reviewEvery {
		b.reviewTarget()
		b.period = answers{}
	}
	fits := b.fits(d, target, now)
	step := 1 + 1/max(float64(d.among)/8, 16) // so that an eighth of the calls can move the bound by a factor of e
	if fits > b.size && d.took <= target/2 {
		step = 1 + quickWeight*(step-1)
	}
	if isClosed := max(fits, b.size) <= float64(b.used); isClosed && !b.isQuick(d, target) {
		b.waryUntil = now + waryFor
	}
	b.size = min(max(fits, b.size/step), b.size*step)
}

// fits returns the size that one answer calls for.
func (b *Bound) fits(d delay, target, now time.Duration) float64 {
	switch among := float64(d.among); {
	case b.isQuick(d, target) && now >= b.waryUntil:
		return 2*among + boundBurst
	case d.took <= target/2:
		return max(2*among, b.size)
	default:
		return max(among*float64(target)/float64(d.took), FewCalls)
	}
}

// isQuick reports whether an answer shows no queue. Over a long way that is one which is in time, and takes about as long as it must.
func (b *Bound) isQuick(d delay, target time.Duration) bool {
	return d.took <= max(target/2, min(timesQuickest*b.baseRTT, target))
}

// AnsweredAfterLock is Answered for a call that may have waited for a lock. If it is late, that says nothing of the load.
func (b *Bound) AnsweredAfterLock(t Ticket, deadline, now time.Duration) {
	if now-t.At <= b.targetFor(t, deadline) {
		b.Answered(t, deadline, now)
	}
}

// targetFor is shorter for a call with little time. Otherwise the queue would outgrow the time-outs before any answer seemed late.
func (b *Bound) targetFor(t Ticket, deadline time.Duration) time.Duration {
	return max(min(b.target, (deadline-t.At)/2), b.floor)
}

func (a *answers) add(d delay, target, now time.Duration) {
	if a.count++; a.count == 1 {
		a.since = now
	}
	a.sum = delay{a.sum.took + d.took, a.sum.among + d.among}
	if d.took > target {
		a.late++
	}
}

// reviewTarget raises the target above a delay that is no queue of this client's: one that is the same among far more or fewer calls, or that few calls have.
// Only the second is sure enough to overrule the callers' time-outs.
func (b *Bound) reviewTarget() {
	p := &b.period
	mean, isLate := delay{p.sum.took / time.Duration(p.count), p.sum.among / p.count}, 2*p.late > p.count
	areApart := 4*min(mean.among, b.earlier.among) <= 3*max(mean.among, b.earlier.among)
	tookAsLong := (mean.took - b.earlier.took).Abs() <= mean.took/8
	b.target, b.floor = lowered(b.target, mean.took, leastTarget), lowered(b.floor, mean.took, leastFloor)
	if mean.among <= FewCalls {
		b.baseRTT += (mean.took - b.baseRTT) / 16
	}
	switch raised := min(mean.took*3/2, mostTarget); {
	case !isLate:
		b.earlier = delay{}
	case mean.among <= FewCalls:
		b.floor, b.earlier = max(b.floor, raised), delay{}
	case areApart && tookAsLong:
		b.target, b.earlier = max(b.target, raised), delay{}
	case areApart:
		b.earlier = mean
	}
}

// lowered returns a smaller target if answers are far quicker, or have come to take that long too, which shows a queue after all.
func lowered(target, took, least time.Duration) time.Duration {
	if took < target/2 || 8*took > 7*target {
		return max(target*15/16, least)
	}
	return target
}
