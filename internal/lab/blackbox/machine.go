package main

import (
	"slices"
	"sync"
)

// A machine deals its room out to the scenarios. One that names a number of cores has those to itself.
type machine struct {
	slots chan struct{} // an ordinary union takes one, and any other one for each of its cores

	mu     sync.Mutex
	common []string // the cores that no union has to itself
}

func newMachine(slots int) *machine {
	return &machine{slots: make(chan struct{}, slots), common: allowedCores()}
}

// admit waits until there is room for a scenario, and returns its cores. Those that name a number must be admitted first, and one at a time.
func (m *machine) admit(s scenario) (cores []string, leave func()) {
	slots := min(max(1, s.cores), cap(m.slots))
	for range slots {
		m.slots <- struct{}{}
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	cores = slices.Clone(m.common)
	var own []string
	if rest := len(cores) - s.cores; s.cores > 0 && rest > 0 {
		m.common, own, cores = m.common[:rest], cores[rest:], cores[rest:]
	}
	return cores, func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.common = append(m.common, own...)
		for range slots {
			<-m.slots
		}
	}
}
