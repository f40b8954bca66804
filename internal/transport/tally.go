package transport

import "sync/atomic"

// A Tally counts bytes by class.
type Tally struct {
	Data       uint64 // requests, replies and replication
	Commitment uint64 // the authenticators and client signatures on those
	Audit      uint64 // feeds, reports, challenges, answers, releases and evidence
	Ping       uint64
}

// Add adds other to t.
func (t *Tally) Add(other Tally) {
	t.Data += other.Data
	t.Commitment += other.Commitment
	t.Audit += other.Audit
	t.Ping += other.Ping
}

// Total returns the bytes of all classes.
func (t Tally) Total() uint64 { return t.Data + t.Commitment + t.Audit + t.Ping }

func (t *Tally) addToLargest(n uint64) {
	switch max(t.Data, t.Commitment, t.Audit, t.Ping) {
	case t.Data:
		t.Data += n
	case t.Commitment:
		t.Commitment += n
	case t.Audit:
		t.Audit += n
	default:
		t.Ping += n
	}
}

type counters struct{ data, commitment, audit, ping atomic.Uint64 }

func (c *counters) add(t Tally) {
	c.data.Add(t.Data)
	c.commitment.Add(t.Commitment)
	c.audit.Add(t.Audit)
	c.ping.Add(t.Ping)
}

func (c *counters) load() Tally {
	return Tally{c.data.Load(), c.commitment.Load(), c.audit.Load(), c.ping.Load()}
}
