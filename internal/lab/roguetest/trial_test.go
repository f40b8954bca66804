package roguetest

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/lab"
	"quayside.example/ledgerwatch/internal/lab/history"
	"quayside.example/ledgerwatch/internal/lab/labtest"
)

// The promises' own limits. They are not measures of speed.
const (
	provenWithin  = 5 * time.Second
	servesWithin  = 30 * time.Second
	trustedWithin = 30 * time.Second
)

const (
	// villain is not of the first firm, whose observer the lab relies on.
	villain = "s2"
	firms   = 5
	// The shards have so many records that the load never touches, and they all hold filling.
	fillers, filling = 500, "100"
)

// unions bounds how many run at once: each is 15 processes.
var unions = make(chan struct{}, max(2, runtime.NumCPU()))

func takeTurn(t *testing.T) {
	t.Parallel()
	unions <- struct{}{}
	t.Cleanup(func() { <-unions })
}

// A trial is a union under load, in which the villain can be turned.
type trial struct {
	*labtest.Scene
	verifier string
	clients  []*client.Client // one of each firm
	load     *history.Load
}

// begin starts a trial, and returns once every shard has served some load.
func begin(t *testing.T) *trial {
	takeTurn(t)
	terms := lab.Terms{Firms: firms, Servers: firms, Shards: firms, Clients: firms, Patience: 2 * time.Second}
	tr := &trial{Scene: labtest.Stage(t, lab.Config{Terms: terms, Rogues: []string{villain}, Procs: 2, LogLevel: "debug"})}
	var err error
	tr.verifier, err = tr.Program(t.Context(), "ledgerwatch-verify")
	tr.Must(err)
	for _, name := range tr.LoadClients() {
		tr.clients = append(tr.clients, tr.Client(name))
	}
	tr.visitFillers(client.Put)
	tr.load = history.Workload{
		Charter: tr.Charter, Clients: tr.clients, Doors: []history.Door{tr.Door(tr.gateways()[0])},
		KeysPerShard: 3, Inserts: 10, Every: 50 * time.Millisecond, Timeout: 10 * time.Second, Seed: labtest.Seed(t),
	}.Start()
	t.Cleanup(func() { tr.load.Stop() })
	tr.awaitService()
	return tr
}

// visitFillers puts filling in each, or demands to get it from each.
func (tr *trial) visitFillers(kind client.Kind) {
	tr.Helper()
	results := make(chan error, fillers)
	for i := range fillers {
		op := client.Op{Kind: kind, Key: fmt.Append(nil, "filler/", i)}
		if kind == client.Put {
			op.Value = []byte(filling)
		}
		tr.clients[i%len(tr.clients)].Start(op, servesWithin, func(r *client.Result, err error) {
			if err == nil && kind == client.Get && string(r.Value) != filling {
				err = fmt.Errorf("%s was written as %q, and reads as %q", op.Key, filling, r.Value)
			}
			results <- err
		})
	}
	for range fillers {
		tr.Must(<-results)
	}
}

func (tr *trial) within(d time.Duration, what string, check func() error) {
	tr.Helper()
	tr.By(time.Now().Add(d), what, check)
}

func (tr *trial) awaitService() {
	tr.Helper()
	tr.load.Mark()
	tr.within(servesWithin, "every shard to serve", func() error { return tr.load.Served(3) })
}

func awaitStrike(s *labtest.Scene, server, behaviour string) (at time.Time) {
	s.Helper()
	s.By(time.Now().Add(servesWithin), "the strike", func() error {
		var struck bool
		if at, struck = s.Struck(server, behaviour); !struck {
			return errors.New("the rogue has had no opportunity")
		}
		return nil
	})
	return at
}

func (tr *trial) strike(behaviour string) time.Time {
	tr.Helper()
	tr.Must(tr.Rogue(villain, behaviour))
	return awaitStrike(tr.Scene, villain, behaviour)
}

// gateways returns those of firms other than the villain's.
func (tr *trial) gateways() []lab.Gateway {
	own := tr.Charter.FirmName(tr.Charter.Named(villain).Firm)
	return slices.DeleteFunc(tr.Manifest().Gateways, func(g lab.Gateway) bool { return g.Firm == own })
}

// villainIs returns a check that each of some gateways has the villain in a state.
func (tr *trial) villainIs(state string, gateways ...lab.Gateway) func() error {
	return func() error {
		return lab.CheckViews(tr.Context(), gateways, func(v lab.View) error {
			if v.State(villain) != state {
				return fmt.Errorf("the rogue is %s", v.State(villain))
			}
			return nil
		})
	}
}

// honestTrusted checks that every gateway and client trusts every honest server. Evidence that stays on one's record fails the test at once.
func (tr *trial) honestTrusted() error {
	tr.Helper()
	for _, c := range tr.clients {
		for _, e := range c.Evidence() {
			if e.Server != villain && e.Kind != "challenge" {
				tr.Fatalf("a client holds a %s against the honest server %s: %s", e.Kind, e.Server, tr.verify(c.EvidenceFile(e.ID)).Text)
			}
		}
		for _, s := range c.Status().Servers {
			if s.Name != villain && fmt.Sprint(s.State) != "trusted" {
				return fmt.Errorf("to a client, the honest server %s is %s", s.Name, s.State)
			}
		}
	}
	return lab.CheckViews(tr.Context(), tr.gateways(), func(v lab.View) error { return v.Trusts(villain) })
}

// unharmed demands that the union carries on. It then ends the load, and demands that no caller was told anything false.
func (tr *trial) unharmed() {
	tr.Helper()
	tr.awaitService()
	tr.within(trustedWithin, "honest servers to be trusted", tr.honestTrusted)
	calls := tr.load.Stop()
	var longest time.Duration
	slow := 0
	for _, o := range calls.Operations {
		if longest = max(longest, o.Return-o.Call); o.Return-o.Call > time.Second/4 {
			slow++
		}
	}
	tr.Logf("figures: %d of %d calls took over 250 ms, and the longest %d ms", slow, len(calls.Operations), longest.Milliseconds())
	tr.Must(tr.load.ReadBack(labtest.Context(tr)))
	_, err := tr.load.History().Kept()
	tr.Must(err, tr.load.History().Check(tr.Path, labtest.Patience), calls.NoneFailed())
	tr.visitFillers(client.Get)
}

// A verdict is what ledgerwatch-verify prints with --json.
type verdict struct {
	Verdict, Kind, Server, Text string
	exit                        int
}

func (tr *trial) verify(file []byte) (v verdict) {
	tr.Helper()
	path := filepath.Join(tr.Path, "judged.evidence")
	tr.Must(os.WriteFile(path, file, 0o644))
	said, exit, err := tr.Exec(tr.Context(), tr.verifier, "--charter", tr.CharterFile(), "--json", path)
	tr.Must(err, json.Unmarshal([]byte(said), &v))
	v.exit = exit
	return v
}

// awaitEvidence returns the verdict on a file against the villain, which a gateway must have by a deadline.
func (tr *trial) awaitEvidence(deadline time.Time, g lab.Gateway, kinds ...string) verdict {
	tr.Helper()
	var file []byte
	tr.By(deadline, "a "+strings.Join(kinds, " or "), func() error {
		id, err := g.FindEvidence(tr.Context(), villain, kinds...)
		if err == nil {
			file, err = g.EvidenceFile(tr.Context(), id)
		}
		return err
	})
	return tr.verify(file)
}
