package loop

import (
	"testing"
	"time"

	"quayside.example/ledgerwatch/internal/tuning"
)

// The machine here has some work that no batching saves, and some for each batch.
func TestThePaceSettlesWithoutSwinging(t *testing.T) {
	p, now := Pace{Shortest: time.Millisecond, Longest: 10 * time.Millisecond}, time.Duration(0)
	for _, c := range []struct {
		work, batchMillis float64
		least, most       time.Duration
	}{
		{0.1, 0.2, 0, 0},
		{0.3, 2, 3 * time.Millisecond, 5 * time.Millisecond},
		{0.9, 1, 10 * time.Millisecond, 10 * time.Millisecond},
		{0.1, 0.2, 0, 0},
	} {
		for began := now; now < began+6*time.Second; now += time.Millisecond {
			if p.due(now) {
				p.note(now, tuning.Load{Share: min(1, c.work+c.batchMillis/(1000*max(p.Interval(), p.Shortest).Seconds())), Processors: 32})
			}
			if got := p.Interval(); now >= began+2*time.Second && (got < c.least || got > c.most) {
				t.Fatalf("%+v: the interval is %v after %v", c, got, now-began)
			}
		}
	}
}

func TestThePaceFollowsASurgeAtOnceButNotABurst(t *testing.T) {
	p, now := Pace{Shortest: time.Millisecond, Longest: 10 * time.Millisecond}, time.Duration(0)
	run := func(share float64, lasts time.Duration) {
		for end := now + lasts; now < end; {
			if now += time.Millisecond; p.due(now) {
				p.note(now, tuning.Load{Share: share, Processors: 32})
			}
		}
	}
	run(0.2, time.Minute)
	if run(1, 50*time.Millisecond); p.Interval() > 2*time.Millisecond {
		t.Errorf("after a burst of 50 ms, the interval is %v", p.Interval())
	}
	run(0.2, time.Second)
	if run(1, 100*time.Millisecond); p.Interval() < 5*time.Millisecond {
		t.Errorf("100 ms into a surge, the interval is %v", p.Interval())
	}
}

func TestThePaceGoesBeyondItsLongestOnlyWhileThatLeavesTheMachineFull(t *testing.T) {
	p, now := Pace{Shortest: time.Millisecond, Longest: 6 * time.Millisecond, Utmost: 20 * time.Millisecond}, time.Duration(0)
	settle := func(share float64) time.Duration {
		for range 50 {
			now += readLoadEvery
			p.note(now, tuning.Load{Share: share, Processors: 5})
		}
		return p.Interval()
	}
	if full, busy := settle(1), settle(0.65); full != p.Utmost || busy > p.Longest {
		t.Errorf("the interval is %v on a full machine, and %v on a busy one", full, busy)
	}
}
