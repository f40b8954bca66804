package history_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/lab"
	"quayside.example/ledgerwatch/internal/lab/history"
	"quayside.example/ledgerwatch/internal/lab/labtest"
)

// impatient is shorter than an election, so that each fault also leaves writes of
// unknown outcome and challenges overdue.
const impatient = time.Second

var small = lab.Config{Terms: lab.Terms{Firms: 4, Servers: 4, Shards: 4, Clients: 4, Patience: impatient}}

func TestLinearizableUnderFaults(t *testing.T) {
	tr := newTrial(t, small, 5*time.Millisecond)
	if err := tr.run(1); err != nil {
		t.Error(err)
	}
	tr.demandInnocence()
}

// The leader that is cut off answers reads without asking whether it still leads. No follower
// has signed those answers, so its client must accept none.
func TestALoneRogueGivesNoStaleRead(t *testing.T) {
	cfg := small
	cfg.Rogues = []string{"s1", "s2", "s3", "s4"}
	tr := newTrial(t, cfg, 5*time.Millisecond)
	var rogue string
	tr.onceIsolated = func(leader string) error {
		isolated := len(tr.load.History().Operations)
		// Not sooner, or its witnesses would expose it before it had anything stale to give.
		if err := tr.Rogue(leader, "no-quorum-round"); err != nil {
			return err
		}
		rogue = leader
		// Healing exposes it too, so that waits until it has had the chance.
		return tr.Await(labtest.Context(tr), func() error { return readAfterUnseenPuts(tr.load.History().Operations[isolated:], 4*cfg.Shards) })
	}
	if err := tr.run(1); err != nil {
		t.Fatal(err)
	}
	tr.must("the proof", tr.Await(labtest.Context(tr), func() error {
		if !slices.ContainsFunc(tr.clients[0].Evidence(), func(e client.Evidence) bool { return e.Server == rogue && e.Kind == "deviation" }) {
			return fmt.Errorf("c1 has no proof that %s answered it without a round", rogue)
		}
		return nil
	}))
}

// The same trial must be able to fail. Rolling every disk back at once is outside P2. The clients that
// have seen more refuse the shards, but new ones cannot know, and get stale reads.
func TestSeenToFailWhenEveryDiskIsOld(t *testing.T) {
	tr := newTrial(t, small, 5*time.Millisecond)
	whileAllAreDown := func(what string, do func(disk, backup string) error) {
		tr.awaitService("the time before " + what)
		servers := tr.Manifest().Servers
		for _, s := range servers {
			tr.must(what, tr.Kill(s.Name))
		}
		for _, s := range servers {
			tr.must(what, errors.Join(do(s.Data, s.Data+".old"), tr.Start(s.Name)))
		}
	}
	whileAllAreDown("the backup", func(disk, backup string) error { return os.CopyFS(backup, os.DirFS(disk)) })
	whileAllAreDown("the rollback", func(disk, backup string) error { return errors.Join(os.RemoveAll(disk), os.Rename(backup, disk)) })
	tr.must("noticing the rollback", tr.Await(labtest.Context(tr), func() error {
		lost := map[int]bool{}
		for _, c := range tr.clients {
			for _, r := range c.Status().Rollbacks {
				lost[int(r.Shard)] = true
			}
		}
		if len(lost) < small.Shards {
			return fmt.Errorf("the clients take only these shards for lost: %v", lost)
		}
		return nil
	}))
	for i, name := range tr.LoadClients() {
		tr.must("closing a client", tr.clients[i].Close())
		tr.clients[i] = tr.Client(name)
		tr.doors[i].Store(tr.clients[i])
	}
	tr.awaitService("the rollback")
	if err := tr.check(); !errors.Is(err, history.ErrNotLinearizable) {
		t.Fatalf("every disk was rolled back, yet the check said: %v", err)
	}
}

// readAfterUnseenPuts is given the operations that were called while c1 was cut off. It returns
// nil if, on so many keys, a read of c1's has ended which began after another client's put to that
// key was acknowledged. How the read ended is left to the check.
func readAfterUnseenPuts(operations []history.Operation, keys int) error {
	const c1 = 0
	putAt, read := map[string]time.Duration{}, map[string]bool{}
	for _, o := range operations {
		switch at, put := putAt[o.Key]; {
		case o.Client != c1 && o.Kind == client.Put && o.Outcome == history.Answered && !o.Conflict && !put:
			putAt[o.Key] = o.Return
		case o.Client == c1 && o.Kind == client.Get && put && o.Call > at && o.Return > o.Call:
			read[o.Key] = true
		}
	}
	if len(read) < keys {
		return fmt.Errorf("c1 has tried to read %d of the %d keys that were put since it was cut off", len(read), len(putAt))
	}
	return nil
}

func TestLongLinearizableUnderFaults(t *testing.T) {
	labtest.Long(t)
	// Retention is short so that logs are truncated meanwhile.
	tr := newTrial(t, lab.Config{Terms: lab.Terms{Shards: 16, Retention: 30 * time.Second, Patience: impatient}, RTT: 2 * time.Millisecond}, time.Millisecond)
	if err := tr.run(8); err != nil {
		t.Error(err)
	}
	tr.demandInnocence()
}

// A trial records a history while leaders suffer one fault after another.
type trial struct {
	*labtest.Scene
	clients      []*client.Client
	doors        []*door // one for each client
	load         *history.Load
	rng          *rand.Rand
	onceIsolated func(leader string) error
}

// A door leads to a client that can be replaced under load.
type door struct{ atomic.Pointer[client.Client] }

func (d *door) Start(op client.Op, timeout time.Duration, done func(*client.Result, error)) {
	d.Load().Start(op, timeout, done)
}

func newTrial(t *testing.T, cfg lab.Config, every time.Duration) *trial {
	seed := labtest.Seed(t)
	tr := &trial{Scene: labtest.Stage(t, cfg), rng: rand.New(rand.NewPCG(seed, 0)), onceIsolated: func(string) error { return nil }}
	workload := history.Workload{Charter: tr.Charter, KeysPerShard: 4, Every: every, Timeout: impatient, Seed: seed}
	for _, name := range tr.LoadClients() {
		c, d := tr.Client(name), new(door)
		d.Store(c)
		tr.clients, tr.doors, workload.Doors = append(tr.clients, c), append(tr.doors, d), append(workload.Doors, d)
	}
	tr.load = workload.Start()
	t.Cleanup(func() { tr.load.Stop() })
	return tr
}

// run returns the verdict on the history. One server is at fault at a time, so
// every shard must go on serving, and each fault lasts until all have.
func (tr *trial) run(rounds int) error {
	u := tr.Union
	heal := func(string) error { return u.Heal() }
	faults := []struct {
		name     string
		do, undo func(leader string) error
	}{
		{"kill", u.Kill, u.Start},
		{"pause", u.Pause, u.Resume},
		{"mute", func(leader string) error { return u.PartitionOneWay(leader) }, heal},
		{"kill and restart at once", func(leader string) error { return errors.Join(u.Kill(leader), u.Start(leader)) }, u.Start},
		{"isolate with a client", func(leader string) error { return errors.Join(u.Partition(leader, "c1"), tr.onceIsolated(leader)) }, heal},
	}
	tr.awaitService("the start")
	for range rounds {
		for _, f := range faults {
			tr.must("recovery", u.AwaitServing(labtest.Context(tr)))
			leader := tr.leader()
			what := fmt.Sprint(f.name, ": ", leader)
			tr.load.Note(what)
			tr.must(what, f.do(leader))
			tr.awaitService(what)
			what = "undo " + what
			tr.load.Note(what)
			tr.must(what, f.undo(leader))
			tr.awaitService(what)
		}
	}
	return tr.check()
}

func (tr *trial) check() error {
	h := tr.load.Stop()
	tr.Logf("outcomes: %v", h.Outcomes())
	return h.Check(tr.Path, labtest.Patience)
}

func (tr *trial) must(what string, err error) {
	tr.Helper()
	if err != nil {
		tr.Fatalf("%s: %v\nthe check of the history so far: %v", what, err, tr.check())
	}
}

func (tr *trial) awaitService(after string) {
	tr.Helper()
	began := time.Now()
	tr.load.Mark()
	tr.must("after "+after, tr.Await(labtest.Context(tr), func() error { return tr.load.Served(25) }))
	tr.Logf("%s; every shard had served after %v", after, time.Since(began).Round(time.Millisecond))
}

// leader returns a server that leads a shard.
func (tr *trial) leader() string {
	var leaders []string
	tr.must("finding a leader", tr.Await(labtest.Context(tr), func() error {
		for _, s := range tr.Status(tr.Context()).Servers {
			if s.Reachable && s.Leads > 0 {
				leaders = append(leaders, s.Name)
			}
		}
		if leaders == nil {
			return errors.New("nobody leads")
		}
		return nil
	}))
	return leaders[tr.rng.IntN(len(leaders))]
}

// demandInnocence waits until every receipt has been audited, and everyone is
// trusted, and then allows no proof anywhere.
func (tr *trial) demandInnocence() {
	var found []client.Evidence
	for i, c := range tr.clients {
		if err := c.Confirm(labtest.Context(tr)); err != nil {
			tr.Errorf("the receipts of c%d: %v", i+1, err)
		}
		if err := tr.Await(labtest.Context(tr), func() error { return lab.ViewOf(c.Status()).Trusts() }); err != nil {
			tr.Errorf("in the view of c%d: %v", i+1, err)
		}
		found = append(found, c.Evidence()...)
	}
	if err := tr.AwaitTrusted(labtest.Context(tr)); err != nil {
		tr.Error(err)
	}
	for _, g := range tr.Manifest().Gateways {
		listed, err := g.Evidence(tr.Context())
		if err != nil {
			tr.Error(err)
		}
		found = append(found, listed...)
	}
	for _, e := range found {
		if e.Kind == "fork" || e.Kind == "deviation" {
			tr.Errorf("there is a proof against an honest server: %+v", e)
		}
	}
}
