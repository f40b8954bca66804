package loop

import (
	"math"
	"time"

	"quayside.example/ledgerwatch/internal/tuning"
)

// A batch costs a signature, a sync and some wake-ups however little it holds, and a request
// waits for the next one at every hop. So a short batch interval spends processor time to
// save waiting. That is a bargain while processors are idle, and ruin once they are full.
// The interval therefore follows the load of the machine, whoever causes it. All the members
// on one machine see the same load, so none lives at the others' expense.
const (
	// The load is read this often, and each reading has this weight. A longer interval
	// lowers the load in turn, so with much more weight the two would swing.
	readLoadEvery, readingWeight = 200 * time.Millisecond, 0.25
	// Under this much crowding there is no interval at all. Each frame is handled as it
	// comes, and a batch is whatever came during the last sync.
	leastCrowding = 0.05
)

// A Pace chooses the batch interval, between two bounds. It is for one goroutine.
type Pace struct {
	Shortest, Longest time.Duration

	meter           tuning.LoadMeter
	readAt          time.Duration
	share, crowding float64 // of the load, smoothed
}

// Measure reads the load, unless it has just done so. Interval and Load go by its readings.
func (p *Pace) Measure(now time.Duration) {
	if now-p.readAt >= readLoadEvery {
		p.readAt = now
		p.note(p.meter.Read())
	}
}

// Load returns how full the processors have lately been, from 0 to 1.
func (p *Pace) Load() float64 { return p.share }

// note saves up no credit for a roomy past, so that a surge is followed at once.
func (p *Pace) note(load tuning.Load) {
	p.share += readingWeight * (load.Share - p.share)
	p.crowding = max(0, p.crowding+readingWeight*(load.Crowding()-p.crowding))
}

// Interval returns the batch interval that suits the machine, which may be 0. It grows by the same
// factor for each step in crowding.
func (p *Pace) Interval() time.Duration {
	if p.crowding < leastCrowding {
		return 0
	}
	return time.Duration(float64(p.Shortest) * math.Pow(float64(p.Longest)/float64(p.Shortest), min(p.crowding, 1)))
}
