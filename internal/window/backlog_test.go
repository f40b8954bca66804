package window_test

import (
	"testing"
	"time"

	"quayside.example/ledgerwatch/internal/window"
)

// A line is a queue with a backlog. Its calls have ten seconds each.
type line struct {
	backlog window.Backlog
	now     time.Duration
	cameAt  []time.Duration
}

// offer has so many calls come in each millisecond, and serves so many.
func (l *line) offer(d time.Duration, calls, capacity int) (refused int) {
	for range d / time.Millisecond {
		l.now += time.Millisecond
		for range calls {
			var waited time.Duration
			if len(l.cameAt) > 0 {
				waited = l.now - l.cameAt[0]
			}
			l.backlog.Came(1, len(l.cameAt), waited, l.now)
			if l.backlog.Admits(len(l.cameAt), waited, window.MayWait(10*time.Second, 0)) {
				l.cameAt = append(l.cameAt, l.now)
			} else {
				refused++
			}
		}
		if n := min(len(l.cameAt), capacity); n > 0 {
			l.backlog.Served(n, 0, l.now)
			l.cameAt = l.cameAt[n:]
		}
	}
	return refused
}

// H1762.
func TestAShortPauseTakesNothingFromALongOne(t *testing.T) {
	var l line
	refused := l.offer(time.Second, 2, 3) + l.offer(3*time.Second, 2, 0) + l.offer(time.Millisecond, 2, 3) + l.offer(time.Second/2, 2, 0)
	if refused += l.offer(8*time.Second, 2, 3); refused > 0 {
		t.Errorf("%d calls are refused while the pauses' pile drains", refused)
	}
}

// H1762.
func TestAPauseRefusesNoCallThatWouldBeAdmittedWithoutIt(t *testing.T) {
	for _, pause := range []time.Duration{0, time.Second} {
		var l line
		refused := l.offer(time.Second, 2, 3) + l.offer(pause, 0, 0) + l.offer(time.Second, 2, 3)
		if refused += l.offer(time.Millisecond, 3750, 3) + l.offer(5*time.Second, 2, 3); refused > 0 {
			t.Errorf("%d calls are refused after a pause of %v", refused, pause)
		}
	}
}

func TestAFloodIsForgottenThoughNoCallFollowsIt(t *testing.T) {
	var l line
	if l.offer(3*time.Second, 9, 3) == 0 || len(l.cameAt) > 400 {
		t.Errorf("in a flood, %d calls wait", len(l.cameAt))
	}
	l.offer(time.Second, 0, 3)
	if refused := l.offer(time.Millisecond, 3000, 3); refused > 0 {
		t.Errorf("%d calls of a later burst are refused", refused)
	}
}
