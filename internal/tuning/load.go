package tuning

import (
	"runtime"
	"time"
)

// A Load is what this process has lately asked of the processors, and how they served it.
// Nothing in it is about the machine, so priorities, quotas and neighbours all count by their effect.
type Load struct {
	// Use is the share that it used of as many processors as it can use, from 0 to 1.
	Use float64
	// Wait is how long one of its threads waited for a processor, on average, each time that it was ready.
	// It is 0 if the system does not say.
	Wait time.Duration
	// Demand is how many of its threads were running or waiting for a processor, on average.
	Demand float64
}

// turns are the times that a process's threads have been given a processor.
type turns struct {
	count  int64
	waited time.Duration
}

// A LoadMeter measures this process's [Load]. The zero value is ready.
type LoadMeter struct {
	at    time.Time
	used  time.Duration
	turns turns
}

// Read returns the load since the last Read. The first returns none.
func (m *LoadMeter) Read() Load {
	before := *m
	*m = LoadMeter{time.Now(), ProcessorTime(), readTurns()}
	if before.at.IsZero() {
		return Load{}
	}
	return m.since(before, max(serverProcs, runtime.GOMAXPROCS(0)))
}

func (m *LoadMeter) since(before LoadMeter, processors int) (load Load) {
	if elapsed := m.at.Sub(before.at); elapsed > 0 {
		load.Use = min(float64(m.used-before.used)/float64(elapsed)/float64(processors), 1)
		load.Demand = float64(m.used-before.used+max(m.turns.waited-before.turns.waited, 0)) / float64(elapsed)
	}
	// A thread that ends takes its figures with it.
	if count, waited := m.turns.count-before.turns.count, m.turns.waited-before.turns.waited; count > 0 && waited > 0 {
		load.Wait = waited / time.Duration(count)
	}
	return load
}
