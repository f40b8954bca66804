package outage

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/lab"
)

// A stage is how servers go and come back.
type stage interface {
	// begin returns the servers that have gone.
	begin(ctx context.Context) (down []string, err error)
	// over reports whether the time for their return has come.
	over(lasted time.Duration, status client.Status) bool
	// end returns when they came back, given when they were last asked in vain.
	end(missed time.Time) (returned time.Time, err error)
	crashes() error
}

// made is an outage that the lab makes in its own union.
type made struct {
	*lab.Union
	Config
	down []string
}

func (m *made) begin(context.Context) ([]string, error) {
	if m.Crash {
		return m.down, m.KillAll(m.down)
	}
	return m.down, m.Partition(m.down...)
}

func (m *made) over(lasted time.Duration, _ client.Status) bool { return lasted >= m.For }
func (m *made) crashes() error                                  { return m.Crashes() }

func (m *made) end(time.Time) (time.Time, error) {
	now := time.Now()
	if m.Crash {
		return now, m.StartAll(m.down)
	}
	return now, m.Heal()
}

// awaited is an outage that somebody else makes. It lasts while at least Down
// servers do not answer.
type awaited struct{ *watch }

func (a awaited) begin(ctx context.Context) ([]string, error) {
	a.log.Info("take the servers away now, and bring them back after the fork", "at least", a.Down, "but not", spared(a.Charter))
	for giveUp := time.Now().Add(a.Patience); time.Now().Before(giveUp); {
		if down := silent(a.poll(ctx)); len(down) >= a.Down {
			return down, nil
		}
		if err := lab.Sleep(ctx, lookEvery); err != nil {
			return nil, err
		}
	}
	return nil, fmt.Errorf("%d servers did not go within %v: make the faults sooner, or lower --down", a.Down, a.Patience)
}

func (a awaited) over(lasted time.Duration, status client.Status) bool {
	return len(silent(status)) < a.Down || lasted > a.For+a.Patience
}

func (awaited) end(missed time.Time) (time.Time, error) { return missed, nil }
func (awaited) crashes() error                          { return nil }

func silent(status client.Status) (names []string) {
	for _, s := range status.Servers {
		if !s.Reachable {
			names = append(names, s.Name)
		}
	}
	return names
}

// spared returns the rogue and its peers, as a fork that is shown to
// nobody is no deviation that anybody can observe.
func spared(c *charter.Charter) (names []string) {
	for shard := range charter.Shard(c.Shards()) {
		if home := c.Home(shard); slices.Contains(home[:], c.Named(Rogue).ID) {
			names = append(names, c.Called(home[0]), c.Called(home[1]), c.Called(home[2]))
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// choose draws the servers that go.
func choose(c *charter.Charter, n int, seed uint64) (names []string, err error) {
	stay := spared(c)
	for _, id := range c.Servers() {
		if name := c.Member(id).Name; !slices.Contains(stay, name) {
			names = append(names, name)
		}
	}
	if len(stay) == 0 || n < 1 || n > len(names) {
		return nil, fmt.Errorf("cannot take away %d servers and leave the rogue a shard and its peers: choose from 1 to %d, and have a shard for each server", n, len(names))
	}
	rand.New(rand.NewPCG(seed, 0)).Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	return names[:n], nil
}
