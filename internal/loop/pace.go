package loop

import (
	"math"
	"time"

	"quayside.example/ledgerwatch/charter"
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
	// A surge that meets short intervals builds a backlog until it is noticed. So under shortCrowding, the load is
	// read more often, with less weight each time. A reading is high if it is surgeCrowding above the rest.
	// One such may be a collector's burst, but from the second in a row they have surgeWeight.
	watchLoadEvery, shortCrowding = 50 * time.Millisecond, 0.5
	surgeCrowding, surgeWeight    = 1, 0.5
	// Under this much crowding there is no interval at all. Each frame is handled as it
	// comes, and a batch is whatever came during the last sync.
	leastCrowding = 0.05
)

// A Pace chooses the batch interval, between two bounds. It is for one goroutine.
type Pace struct {
	Shortest, Longest time.Duration
	// Utmost, if it is longer still, is how far the interval goes on growing while Longest leaves the machine too full.
	Utmost time.Duration

	meter           tuning.LoadMeter
	readAt          time.Duration
	share, crowding float64 // of the load, smoothed
	high            int     // readings in a row
}

// Measure reads the load, unless it has just done so. Interval and Load go by its readings.
func (p *Pace) Measure(now time.Duration) {
	if p.due(now) {
		p.note(now, p.meter.Read())
	}
}

func (p *Pace) due(now time.Duration) bool {
	return now-p.readAt >= readLoadEvery || now-p.readAt >= watchLoadEvery && p.crowding < shortCrowding
}

// Load returns how full the processors have lately been, from 0 to 1.
func (p *Pace) Load() float64 { return p.share }

// note saves up no credit for a roomy past, so that a surge is followed at once.
func (p *Pace) note(now time.Duration, load tuning.Load) {
	weight := readingWeight * min(1, float64(now-p.readAt)/float64(readLoadEvery))
	if p.high++; load.Crowding() <= p.crowding+surgeCrowding {
		p.high = 0
	}
	if p.high > 1 {
		weight = surgeWeight
	}
	p.readAt = now
	p.share += weight * (load.Share - p.share)
	p.crowding = max(0, p.crowding+weight*(load.Crowding()-p.crowding))
}

// Interval returns the batch interval that suits the machine, which may be 0. It grows by the same
// factor for each step in crowding.
func (p *Pace) Interval() time.Duration {
	if p.crowding < leastCrowding {
		return 0
	}
	interval := time.Duration(float64(p.Shortest) * math.Pow(float64(p.Longest)/float64(p.Shortest), p.crowding))
	return min(interval, max(p.Longest, p.Utmost))
}

// HasThinFrames reports whether a union spreads a client's calls over so many servers that a frame holds only one or two.
// Most of the cost is then that of frames, so longer intervals still pay. In a small union they do not (journal/full-shape.md).
func HasThinFrames(c *charter.Charter) bool { return len(c.Servers()) >= 2*serversEach }
