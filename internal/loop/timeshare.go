package loop

import "time"

// mostCharged bounds what one piece of work counts for. Any longer, and the process was most likely paused.
const mostCharged = 500 * time.Millisecond

// A TimeShare keeps some work to one in so many Parts of a goroutine's time, after a Burst.
type TimeShare struct {
	Parts int
	Burst time.Duration
	spent time.Duration // when the pace will have covered all that was done
}

// Allows reports whether more work may begin.
func (s *TimeShare) Allows(now time.Duration) bool {
	return s.spent <= now+time.Duration(s.Parts)*s.Burst
}

// Charge counts work that has been done.
func (s *TimeShare) Charge(began, ended time.Duration) {
	s.spent = max(s.spent, began) + time.Duration(s.Parts)*min(ended-began, mostCharged)
}
