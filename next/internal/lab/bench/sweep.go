package bench

import (
	"errors"
	"math"
)

// What a run must meet for its rate to count as carried.
const (
	maxP99Millis  = 50
	maxLagSeconds = 10
	leastAnswered = 0.97 // of the rate
)

const (
	sweepFactor    = 1.5
	sweepPrecision = 1.05
	maxSweepRuns   = 24
)

// Carried reports whether the store kept up with the run: all answers right, 99%
// of reads and of writes within 50 ms, and the audit less than 10 s behind.
func (r *Report) Carried() bool {
	return r.Wrong == 0 && max(r.ReadP99, r.WriteP99) < maxP99Millis && r.AuditLag < maxLagSeconds && r.OpsPerSecond >= leastAnswered*float64(r.Rate)
}

// Sweep returns the run with the highest rate that was carried, to within 5%. It
// steps from the first rate until the verdict changes, and then bisects. A wrong
// answer ends it at once, with that run.
func Sweep(rate int, measure func(rate int) (*Report, error)) (*Report, error) {
	var best *Report
	var tooHigh float64
	for runs := 0; runs < maxSweepRuns && rate > 0; runs++ {
		r, err := measure(rate)
		if err != nil || r.Wrong > 0 {
			return r, err
		}
		if r.Carried() {
			best = r
		} else {
			tooHigh = float64(rate)
		}
		switch {
		case best == nil:
			rate = int(tooHigh / sweepFactor)
		case tooHigh == 0:
			rate = int(math.Ceil(float64(rate) * sweepFactor))
		case tooHigh <= float64(best.Rate)*sweepPrecision+1:
			return best, nil
		default:
			rate = int(math.Sqrt(float64(best.Rate) * tooHigh))
		}
	}
	if best == nil {
		return nil, errors.New("no rate that was tried kept 99% of waits under 50 ms: check that the machine and its disk are otherwise idle")
	}
	return best, nil
}
