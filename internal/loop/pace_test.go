package loop

import (
	"testing"
	"time"

	"quayside.example/ledgerwatch/internal/tuning"
)

// The machine here has some work that no batching saves, and some for each batch.
func TestThePaceSettlesWithoutSwinging(t *testing.T) {
	p := Pace{Shortest: time.Millisecond, Longest: 10 * time.Millisecond}
	for _, c := range []struct {
		work, batchMillis float64
		least, most       time.Duration
	}{
		{0.1, 0.2, 0, 0},
		{0.3, 2, 3 * time.Millisecond, 5 * time.Millisecond},
		{0.9, 1, 10 * time.Millisecond, 10 * time.Millisecond},
		{0.1, 0.2, 0, 0},
	} {
		for reading := range 30 {
			p.note(tuning.Load{Share: min(1, c.work+c.batchMillis/(1000*max(p.Interval(), p.Shortest).Seconds())), Processors: 32})
			if got := p.Interval(); reading >= 10 && (got < c.least || got > c.most) {
				t.Fatalf("%+v: the interval is %v after %d readings", c, got, reading)
			}
		}
	}
}
