package loop

import (
	"math"
	"time"

	"quayside.example/ledgerwatch/internal/trial"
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
)

// Up to roomyLoad the interval is the shortest, and from fullLoad the longest.
var roomyLoad, fullLoad = float64(trial.Int("ROOMY", 45, true)) / 100, float64(trial.Int("FULL", 90, true)) / 100

// Below this, sleeping for the interval costs as much as waking for each frame.
var leastInterval = trial.Micros("ZERO", 0)

// A Pace chooses the batch interval, between two bounds. It is for one goroutine.
type Pace struct {
	Shortest, Longest time.Duration

	meter  tuning.LoadMeter
	readAt time.Duration
	load   float64
}

// Interval returns the batch interval that suits the machine now.
func (p *Pace) Interval(now time.Duration) time.Duration {
	if now-p.readAt >= readLoadEvery {
		p.readAt = now
		p.note(p.meter.Read())
	}
	trial.Note("load", time.Duration(p.load*100)*time.Microsecond)
	if interval := p.interval(); interval >= leastInterval {
		return interval
	}
	return 0
}

// Load returns how full the processors have lately been, from about roomyLoad up to 1.
func (p *Pace) Load(now time.Duration) float64 {
	p.Interval(now)
	return p.load
}

// note never lets the load fall below roomyLoad, so that a surge is followed at once.
func (p *Pace) note(load float64) {
	p.load = max(p.load, roomyLoad)
	p.load += readingWeight * (load - p.load)
}

// interval grows by the same factor for each further point of load.
func (p *Pace) interval() time.Duration {
	fullness := min(max((p.load-roomyLoad)/(fullLoad-roomyLoad), 0), 1)
	return time.Duration(float64(p.Shortest) * math.Pow(float64(p.Longest)/float64(p.Shortest), fullness))
}
