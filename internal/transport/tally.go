package transport

import "sync/atomic"

// A Tally counts bytes by class.
type Tally struct {
	Data       uint64 // requests, replies and replication
	Commitment uint64 // the authenticators and client signatures on those
	Audit      uint64 // spot checks, challenges, their answers, and evidence
	Ping       uint64
	Council    uint64 // the council's consensus, and the proposals and decisions that pass to it and from it
}

const classes = 5

func (t *Tally) byClass() [classes]*uint64 {
	return [...]*uint64{&t.Data, &t.Commitment, &t.Audit, &t.Ping, &t.Council}
}

// Add adds other to t.
func (t *Tally) Add(other Tally) {
	more := other.byClass()
	for i, n := range t.byClass() {
		*n += *more[i]
	}
}

// Total returns the bytes of all classes.
func (t Tally) Total() (sum uint64) {
	for _, n := range t.byClass() {
		sum += *n
	}
	return sum
}

func (t *Tally) addToLargest(more uint64) {
	largest := &t.Data
	for _, n := range t.byClass() {
		if *n > *largest {
			largest = n
		}
	}
	*largest += more
}

type counters [classes]atomic.Uint64

func (c *counters) add(t Tally) {
	for i, n := range t.byClass() {
		if *n != 0 {
			c[i].Add(*n)
		}
	}
}

func (c *counters) load() (t Tally) {
	for i, n := range t.byClass() {
		*n = c[i].Load()
	}
	return t
}
