package history_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"quayside.example/ledgerwatch/internal/lab"
	"quayside.example/ledgerwatch/internal/lab/history"
	"quayside.example/ledgerwatch/internal/lab/labtest"
)

// impatient is about as long as a member takes to be replaced, so that faults also leave writes of unknown outcome.
const impatient = time.Second

// With five firms, the council has no vote to spare once one has died, and the
// second crash leaves some shards with one full member, so a stand-in must fill.
func TestLinearizableThroughAFirmsDeathAndThenACrash(t *testing.T) {
	tr := newTrial(t, lab.Config{Terms: lab.Terms{Firms: 5, Servers: 5, Shards: 5, Clients: 4}}, 5*time.Millisecond)
	firm := []string{"s1", "council-f1", "gateway-f1"}
	tr.step("f1 dies", func() error { return tr.KillAll(firm) })
	tr.step("s2 crashes", func() error { return tr.Kill("s2") })
	tr.step("s2 restarts", func() error { return tr.Start("s2") })
	tr.step("f1 returns", func() error { return tr.StartAll(firm) })
	tr.step("the shards go home", func() error { return tr.AwaitHome(labtest.Context(tr)) })
	tr.judge()
}

// One server is at fault at a time, so every shard must go on serving, and each fault lasts until all have.
func TestLongLinearizableUnderFaults(t *testing.T) {
	labtest.Long(t)
	// Retention is short so that ledgers are truncated meanwhile.
	tr := newTrial(t, lab.Config{Terms: lab.Terms{Shards: 16, Retention: 10 * time.Second}, RTT: 2 * time.Millisecond}, 2*time.Millisecond)
	u, heal := tr.Union, func(string) error { return tr.Heal() }
	for _, f := range []struct {
		name     string
		do, undo func(server string) error
	}{
		{"kill", u.Kill, u.Start},
		{"pause", u.Pause, u.Resume},
		{"mute", func(server string) error { return u.PartitionOneWay(server) }, heal},
		{"kill and restart at once", func(server string) error { return errors.Join(u.Kill(server), u.Start(server)) }, u.Start},
		{"isolate with a client", func(server string) error { return u.Partition(server, "c1") }, heal},
		{"wipe", u.Wipe, u.Start},
		{"stop", u.Stop, u.Start},
	} {
		server := fmt.Sprint("s", 1+tr.rng.IntN(len(u.Charter.Servers())))
		tr.step(f.name+": "+server, func() error { return f.do(server) })
		tr.step("undo "+f.name, func() error { return f.undo(server) })
		tr.step("the shards go home", func() error { return u.AwaitHome(labtest.Context(tr)) })
	}
	tr.judge()
}

// A trial records what clients and callers of gateways see, while things are done to their union.
type trial struct {
	*labtest.Scene
	load *history.Load
	rng  *rand.Rand
}

func newTrial(t *testing.T, cfg lab.Config, every time.Duration) *trial {
	seed := labtest.Seed(t)
	tr := &trial{Scene: labtest.Stage(t, cfg), rng: rand.New(rand.NewPCG(seed, 0))}
	workload := history.Workload{Charter: tr.Charter, KeysPerShard: 4, Inserts: 10, Every: every, Timeout: impatient, Seed: seed}
	for _, name := range tr.LoadClients() {
		workload.Clients = append(workload.Clients, tr.Client(name))
	}
	for _, g := range tr.Manifest().Gateways[:2] {
		workload.Doors = append(workload.Doors, tr.Door(g))
	}
	tr.load = workload.Start()
	t.Cleanup(func() { tr.load.Stop() })
	tr.step("the start", func() error { return tr.AwaitHome(labtest.Context(tr)) })
	return tr
}

// step does something, and then waits until every shard has served reads and writes that began afterwards.
func (tr *trial) step(what string, do func() error) {
	tr.Helper()
	tr.load.Note(what)
	began := time.Now()
	err := do()
	if err == nil {
		tr.load.Mark()
		err = tr.Await(labtest.Context(tr), func() error { return tr.load.Served(25) })
	}
	if err != nil {
		status := tr.Status(tr.Context())
		tr.Fatalf("%s: %v\nstopped: %+v\nthe check of the history so far: %v", what, err, status.Stopped(), tr.load.Stop().Check(tr.Path, labtest.Patience))
	}
	tr.Logf("%s; every shard had served after %v", what, time.Since(began).Round(time.Millisecond))
}

// judge reads every key again, and demands that no acknowledged write is lost and that the history is linearizable.
func (tr *trial) judge() {
	tr.Helper()
	tr.load.Stop()
	tr.Must(tr.load.ReadBack(labtest.Context(tr)))
	h := tr.load.History()
	acknowledged, err := h.Kept()
	tr.Logf("outcomes: %v; %d writes were acknowledged", h.Outcomes(), acknowledged)
	tr.Must(err, h.Check(tr.Path, labtest.Patience))
}
