package tuning

import (
	"math"
	"time"

	"quayside.example/ledgerwatch/internal/trial"
)

// A supply is some processors that this process shares, and how long they have worked so far.
type supply struct {
	processors float64 // 0 if the system does not say
	worked     time.Duration
}

// A LoadMeter tells how full the processors are that this process may use, with
// anybody's work. The zero value is ready.
type LoadMeter struct {
	at             time.Time
	machine, quota supply
	scratch        []byte
}

// A Load is the share of some processors' time that was used, from 0 to 1.
type Load struct{ Share, Processors float64 }

// Read returns the load since the last Read, of the machine or of the container's quota, whichever
// is more crowded. Where the system tells neither, it is this process's, as if on one processor.
func (m *LoadMeter) Read() Load {
	now := time.Now()
	machine, quota := m.supplies(now)
	if machine.processors == 0 {
		machine = supply{1, ProcessorTime()}
	}
	elapsed := now.Sub(m.at)
	load, ofQuota := Load{machine.share(m.machine, elapsed), machine.processors}, Load{quota.share(m.quota, elapsed), quota.processors}
	if quota.processors > 0 && ofQuota.Crowding() > load.Crowding() {
		load = ofQuota
	}
	m.at, m.machine, m.quota = now, machine, quota
	return load
}

// Crowding is 0 or less if work seldom has to wait for a processor, and 1 or more if it often does.
// Five that are three quarters busy make it wait, and thirty do not. What counts is the idle ones against
// the square root of them all, as in the staffing rule of queueing theory (Halfin and Whitt, 1981).
func (l Load) Crowding() float64 {
	roomy := min(max(1-2/math.Sqrt(l.Processors), 0.25), 0.65)
	full := min(max(1-0.7/math.Sqrt(l.Processors), 0.6), 0.9)
	if r := trial.Int("ROOMY", 0, true); r != 0 {
		roomy, full = float64(r)/100, float64(trial.Int("FULL", 90, true))/100
	}
	return (l.Share - roomy) / (full - roomy)
}

func (s supply) share(before supply, elapsed time.Duration) float64 {
	if s.processors == 0 || s.processors != before.processors || elapsed <= 0 {
		return 0
	}
	return min(max(float64(s.worked-before.worked)/float64(elapsed)/s.processors, 0), 1)
}
