package roguetest

import (
	"cmp"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/lab"
	"quayside.example/ledgerwatch/internal/lab/history"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/wire"
)

// The promises' own limits. They are not measures of speed.
const (
	provenWithin  = 60 * time.Second
	servesWithin  = 60 * time.Second
	trustedWithin = 30 * time.Second
	maxProof      = 8 << 20
)

const (
	// villain is not of the first firm, whose observer the lab relies on.
	villain = "s2"
	// bystander is a client that takes no part in the load.
	bystander   = "c7"
	loadClients = 6 // one in each firm
	// loadGateways carry as much of the load as a client each.
	loadGateways = 2
	// Each shard has about so many records that the load never touches, and they all hold filling.
	fillers, filling = 400, "100"
)

// unions bounds how many run at once: each is a dozen processes.
var unions = make(chan struct{}, max(1, runtime.NumCPU()/5))

func long(t *testing.T) {
	labtest.Long(t)
	t.Parallel()
}

// A trial is a union of six firms under load, in which the villain can be turned.
type trial struct {
	*labtest.Scene
	clients []*client.Client
	load    *history.Load
	probe   *probe
	away    []string // servers and firms that are not asked for their view
}

// begin starts a trial, and returns once every shard has served some load.
func begin(t *testing.T, terms lab.Terms) *trial {
	unions <- struct{}{}
	t.Cleanup(func() { <-unions })
	terms.Firms, terms.Servers, terms.Shards, terms.Clients = loadClients, loadClients, 12, cmp.Or(terms.Clients, loadClients+1)
	tr := &trial{Scene: labtest.Stage(t, lab.Config{Terms: terms, Rogues: []string{villain}, Procs: min(2, runtime.NumCPU())})}
	tr.probe = &probe{Loop: tr.Bare(lab.Observer), charter: tr.Charter}
	tr.program("ledgerwatch-verify") // now, so that building it is not counted against a proof
	for _, name := range tr.LoadClients()[:loadClients] {
		tr.clients = append(tr.clients, tr.Client(name))
	}
	// With a few state roots behind it, a shard's proofs need proof nodes.
	tr.apply(client.Put, fillers*terms.Shards, filler)
	var doors []history.Door
	for _, g := range tr.gateways()[:loadGateways] {
		doors = append(doors, tr.Door(g))
	}
	seed := labtest.Seed(t)
	tr.load = history.Workload{Charter: tr.Charter, Clients: tr.clients, Doors: doors, KeysPerShard: 8, Every: 6 * time.Millisecond, Timeout: 3 * time.Second, Seed: seed}.Start()
	t.Cleanup(func() { tr.load.Stop() })
	tr.awaitService()
	return tr
}

func filler(n int) []byte { return fmt.Append(nil, "filler/", n) }

// apply puts filling in each of n keys, or demands to get it from each, many at a time.
func (tr *trial) apply(kind client.Kind, n int, key func(int) []byte) {
	tr.Helper()
	atOnce := min(n, 240)
	results := make(chan error, atOnce)
	for i := range n + atOnce {
		if i >= atOnce {
			tr.Must(<-results)
		}
		if i >= n {
			continue
		}
		op := client.Op{Kind: kind, Key: key(i)}
		if kind == client.Put {
			op.Value = []byte(filling)
		}
		tr.clients[i%len(tr.clients)].Start(op, labtest.Patience, func(r *client.Result, err error) {
			if err == nil && kind == client.Get && string(r.Value) != filling {
				err = fmt.Errorf("%s was written as %q, and reads as %q", op.Key, filling, r.Value)
			}
			results <- err
		})
	}
}

func (tr *trial) awaitService() {
	tr.Helper()
	tr.load.Mark()
	tr.Eventually("every shard to serve", func() error { return tr.load.Served(20) })
}

func (tr *trial) struck(behaviour string) (time.Time, error) {
	at, struck := tr.Struck(villain, behaviour)
	if !struck {
		return at, errors.New("the rogue has had no opportunity")
	}
	return at, nil
}

func (tr *trial) awaitStrike(behaviour string) (at time.Time) {
	tr.Helper()
	tr.Eventually("the strike", func() (err error) {
		at, err = tr.struck(behaviour)
		return err
	})
	return at
}

func (tr *trial) strike(behaviour string) time.Time {
	tr.Helper()
	tr.Must(tr.Rogue(villain, behaviour))
	return tr.awaitStrike(behaviour)
}

// gateways returns those that are not away, of firms other than the villain's.
func (tr *trial) gateways() []lab.Gateway {
	own := tr.Charter.FirmName(tr.Charter.Named(villain).Firm)
	return slices.DeleteFunc(tr.Manifest().Gateways, func(g lab.Gateway) bool { return g.Firm == own || slices.Contains(tr.away, g.Firm) })
}

// honest returns the other servers, unless they are away.
func (tr *trial) honest() (servers []*charter.Member) {
	for _, id := range tr.Charter.Servers() {
		if m := tr.Charter.Member(id); m.Name != villain && !slices.Contains(tr.away, m.Name) && !slices.Contains(tr.away, tr.Charter.FirmName(m.Firm)) {
			servers = append(servers, m)
		}
	}
	return servers
}

// An opinion is what one member makes of one server.
type opinion struct{ of, about, state string }

// opinions asks every honest server and gateway. That any of them, or any client,
// holds an honest server to be exposed fails the test at once.
func (tr *trial) opinions() (all []opinion, err error) {
	tr.Helper()
	for _, g := range tr.gateways() {
		view, err := g.View(tr.Context())
		if err != nil {
			return nil, err
		}
		for _, s := range view.Servers {
			all = append(all, opinion{"the gateway of " + g.Firm, s.Name, s.State})
		}
	}
	theirs, err := tr.probe.opinions(tr.honest())
	all = append(all, theirs...)
	for _, o := range append(tr.clientOpinions(), all...) {
		if o.state == "exposed" && o.about != villain {
			tr.Fatalf("%s holds the honest server %s to be exposed", o.of, o.about)
		}
	}
	return all, err
}

func (tr *trial) clientOpinions() (all []opinion) {
	for i, c := range tr.clients {
		for _, s := range c.Status().Servers {
			all = append(all, opinion{tr.LoadClients()[i], s.Name, s.State})
		}
	}
	return all
}

// villainIs returns a check that every honest server and gateway has the villain
// in one of some states.
func (tr *trial) villainIs(states ...string) func() error {
	return func() error {
		all, err := tr.opinions()
		for _, o := range all {
			if o.about == villain && !slices.Contains(states, o.state) {
				return fmt.Errorf("to %s, the rogue is %s", o.of, o.state)
			}
		}
		return err
	}
}

// honestTrusted checks that every honest member trusts every honest server.
func (tr *trial) honestTrusted() error {
	all, err := tr.opinions()
	for _, o := range append(all, tr.clientOpinions()...) {
		if o.about != villain && o.state != "trusted" {
			return fmt.Errorf("to %s, the honest server %s is %s", o.of, o.about, o.state)
		}
	}
	return err
}

// deposed checks that honest servers lead every shard.
func (tr *trial) deposed() error {
	leads, err := tr.probe.leads(tr.honest())
	if err == nil && leads != tr.Charter.Shards() {
		return fmt.Errorf("honest servers lead %d of %d shards", leads, tr.Charter.Shards())
	}
	return err
}

// carryOn demands that the union does without the villain. Any challenge that was
// under way has time to become overdue.
func (tr *trial) carryOn() {
	tr.Helper()
	tr.Eventually("the rogue to lose leadership", tr.deposed)
	tr.awaitService()
	tr.Throughout(tr.Charter.Limits().Patience+time.Second, func() error { _, err := tr.opinions(); return err })
	tr.Eventually("honest servers to be trusted", tr.honestTrusted)
}

// unharmed ends the load, and demands that no client or gateway accepted anything false. The history
// must be linearizable, which no invented answer is. That goes for the forks too, whose branches give
// the same results. The records that the load did not touch must all be as they were written.
func (tr *trial) unharmed() {
	tr.Helper()
	tr.Must(tr.load.Stop().Check(tr.Path, labtest.Patience))
	tr.apply(client.Get, fillers*tr.Charter.Shards(), filler)
}

// villainsKey returns a key outside the load, on a shard that the villain leads
// while all is well.
func (tr *trial) villainsKey() ([]byte, charter.Shard) {
	for n := 0; ; n++ {
		key := fmt.Appendf(nil, "account/%d", n)
		if shard := tr.Charter.ShardOf(wire.Sum(key)); tr.Charter.Seats(shard)[0] == tr.Charter.Named(villain).ID {
			return key, shard
		}
	}
}
