package session_test

import (
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/internal/session"
)

// H2111. A burst leaves a queue of under a second, which drains. Every call has ten seconds, but for one.
func TestOneImpatientCallHasNoOtherRefused(t *testing.T) {
	const capacity, load, burst = 20, 16, 800
	for _, impatient := range []int{0, 1} {
		l := newQueuedLeader(t)
		all := slices.Concat(l.offer(3*time.Second, capacity+2, capacity), l.offer(session.TickEvery, burst, capacity), l.offer(700*time.Millisecond, load, capacity))
		for range impatient {
			l.s.Start(get("k"), 50*time.Millisecond, func(*session.Result, error) {})
		}
		all = append(all, l.offer(8*time.Second, load, capacity)...)
		l.offer(2*time.Second, 0, capacity)
		total := len(all)
		if failed := slices.DeleteFunc(all, func(o *outcome) bool { return o.ended && o.err == nil }); len(failed) > 0 {
			t.Errorf("beside %d with 50 ms, %d of %d calls with %v failed, such as with: %v", impatient, len(failed), total, timeout, failed[0].err)
		}
	}
}
