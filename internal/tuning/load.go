package tuning

import "time"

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

// Read returns the share of processor time that was used since the last Read, from 0 to 1.
// That is of the machine or of the container's quota, whichever is fuller. Where the system
// tells neither, it is this process's share of one processor.
func (m *LoadMeter) Read() float64 {
	now := time.Now()
	machine, quota := m.supplies(now)
	if machine.processors == 0 {
		machine = supply{1, ProcessorTime()}
	}
	elapsed := now.Sub(m.at)
	load := max(machine.share(m.machine, elapsed), quota.share(m.quota, elapsed))
	m.at, m.machine, m.quota = now, machine, quota
	return load
}

func (s supply) share(before supply, elapsed time.Duration) float64 {
	if s.processors == 0 || s.processors != before.processors || elapsed <= 0 {
		return 0
	}
	return min(max(float64(s.worked-before.worked)/float64(elapsed)/s.processors, 0), 1)
}
