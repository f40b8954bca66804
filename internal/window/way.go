package window

import "time"

// FewCalls cause no overload, however slow their answers are.
const FewCalls = 64

// A way is a delay that a smaller window would not shorten. It shows among few calls, and is steady, as waits on full machines never are.
// Other senders' queues can look the same, and each would outbid the rest. So without credit it makes a target at most longestTarget times the usual one.
type way struct {
	delay      time.Duration // every answer since the one that took this has been within an eighth of it
	countsFrom time.Duration // or 0, if it has not shown among few calls
}

const (
	longestTarget = 3
	// A delay counts once it has been steady for steadyFor, or at once if it is a leap of so many times. A queue would have had to grow.
	steadyFor, leap = time.Second, 8
)

func (y *way) note(t Ticket, now time.Duration) {
	took, countsFrom := now-t.At, now+steadyFor
	if took > leap*y.delay {
		countsFrom = now
	}
	if (took - y.delay).Abs() > y.delay/8 {
		*y = way{delay: took}
	}
	if y.countsFrom == 0 && t.ahead <= FewCalls {
		y.countsFrom = countsFrom
	}
}

// target returns the longest that an answer takes with no queue, or 0 if that is not known.
func (y *way) target(now time.Duration) time.Duration {
	if y.countsFrom == 0 || now < y.countsFrom {
		return 0
	}
	return y.delay + y.delay/8
}
