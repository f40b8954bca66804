package replica_test

import (
	"fmt"
	"slices"
	"testing"

	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/replica/replicatest"
)

// These tests add a rogue to the faults. It does at random whatever its witnesses would verify, so no proof
// can come of it, and the oracle makes no allowance for it: there must still be one history.

func TestRogueThatRunsCorrectly(t *testing.T) { rogues(t, 0, 12) }

func TestLongRogueThatRunsCorrectly(t *testing.T) {
	replicatest.Long(t)
	rogues(t, 12, 1000)
}

func rogues(t *testing.T, from, to uint64) {
	for seed := from; seed < to; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			r := &rogue{weather: newWeather(t, seed)}
			r.keepDisks, r.keySize, r.processes = true, 0, []*replicatest.Server{r.Servers[0]}
			for range 4000 {
				if r.next(); r.rand.IntN(50) == 0 {
					r.strike()
				}
			}
			r.Servers[0].OpenBlank(false)
			r.clear()
			for _, process := range r.processes {
				r.Logs = append(r.Logs, process.Log)
			}
			r.Audit()
		})
	}
}

// A rogue holds seat 0. It runs any number of processes, each in a stream of its own.
type rogue struct {
	*weather
	processes []*replicatest.Server // oldest first
}

func (r *rogue) strike() {
	s := r.Servers[0]
	switch r.rand.IntN(8) {
	case 0: // another process, from the same disk or an old one
		s = r.spawn()
		if backup := r.backups[0]; len(backup.Entries) > 0 && r.rand.IntN(2) == 0 {
			s.Entries = slices.Clip(backup.Entries)
		}
		s.Restart()
	case 1:
		r.spawn().OpenBlank(r.rand.IntN(2) == 0)
	case 2: // the same, with both grants at once
		r.spawn().OpenBlank(false)
		for _, seat := range [...]replica.Seat{1, 2, 0} {
			for _, e := range r.Take(func(e replicatest.Envelope) bool { return e.Message.Seat == seat && e.Message.Type.Joins() }) {
				r.Deliver(e)
			}
		}
	case 3:
		r.Servers[0] = r.processes[len(r.processes)-1-r.rand.IntN(min(3, len(r.processes)))]
	case 4:
		s.LogEvent(replica.Condemn, replica.Seat(1+r.rand.IntN(2)))
	case 5: // the honest seats lose sight of each other
		r.away = replica.Seat(1 + r.rand.IntN(2))
	case 6:
		s.LogEvent(replica.Depose, 0)
	default:
		r.backups[0] = s.Log
	}
}

// spawn puts a copy of the present process in its place. The copy must open a stream before it logs anything else.
func (r *rogue) spawn() *replicatest.Server {
	r.Servers[0] = r.Servers[0].Clone()
	r.processes = append(r.processes, r.Servers[0])
	return r.Servers[0]
}
