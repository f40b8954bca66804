package tuning

import (
	"math"
	"runtime"
	"time"
)

// A supply is some processors that this process uses, and how long they have worked so far.
type supply struct {
	processors float64 // 0 if the system does not say
	worked     time.Duration
}

// A LoadMeter tells how full the processors are that this process may use, with
// anybody's work. The zero value is ready.
type LoadMeter struct {
	at       time.Time
	supplies [3]supply
	scratch  []byte
}

// A Load is the share of some processors' time that was used, from 0 to 1.
type Load struct{ Share, Processors float64 }

// Read returns the load since the last Read: of the machine, of the container's quota, or of
// this process on as many processors as it can use, whichever is the most crowded.
func (m *LoadMeter) Read() (load Load) {
	now := time.Now()
	machine, quota := m.shared(now)
	supplies := [...]supply{machine, quota, {float64(max(serverProcs, runtime.GOMAXPROCS(0))), ProcessorTime()}}
	for i, s := range supplies {
		each := Load{s.share(m.supplies[i], now.Sub(m.at)), s.processors}
		if s.processors > 0 && (load.Processors == 0 || each.Crowding() > load.Crowding()) {
			load = each
		}
	}
	m.at, m.supplies = now, supplies
	return load
}

// Crowding is 0 or less if work seldom has to wait for a processor, and 1 or more if it often does.
// Five that are three quarters busy make it wait, and thirty do not. What counts is the idle ones against
// the square root of them all, as in the staffing rule of queueing theory (Halfin and Whitt, 1981).
// That holds only so far: many processors share caches and a disk, and often each core is two of them.
func (l Load) Crowding() float64 {
	roomy := min(max(1-2/math.Sqrt(l.Processors), 0.25), 0.5)
	full := min(max(1-0.7/math.Sqrt(l.Processors), 0.6), 0.8)
	return (l.Share - roomy) / (full - roomy)
}

func (s supply) share(before supply, elapsed time.Duration) float64 {
	if s.processors == 0 || s.processors != before.processors || elapsed <= 0 {
		return 0
	}
	return min(max(float64(s.worked-before.worked)/float64(elapsed)/s.processors, 0), 1)
}
