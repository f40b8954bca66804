package roguetest

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/lab"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/internal/lab/rogue"
	"quayside.example/ledgerwatch/reference"
)

// The first two members of a union's only shard collude against the third.
var colluders, third = []string{"s2", "s1"}, "s3"

var debt, large, truth = []byte("debt"), []byte("large"), "f2 owes f3 EUR 100"

type plot struct {
	*labtest.Scene
	client *client.Client

	isUndated bool // its gets are read directly if they can be, and otherwise in entries that need no sync
}

func newPlot(t *testing.T, order string, withStandIn bool) *plot {
	takeTurn(t)
	p := &plot{Scene: labtest.Stage(t, lab.Config{Terms: lab.Terms{Firms: firms, Servers: firms, Shards: 1, Clients: firms}, Rogues: colluders, Procs: 2})}
	p.client, p.isUndated = p.Client("c4"), true
	if withStandIn {
		p.Eventually("any stand-in of the first epoch to delete its copy", p.checkSparesAreEmpty)
		// A server that is given a ledger from its first entry is full at once. These leave a checkpoint with a receipt to begin from.
		for range 20 {
			_, err := p.client.Put(labtest.Context(t), large, make([]byte, reference.MaxValue))
			p.Must(err)
		}
		p.Must(p.Kill(third))
	}
	_, err := p.client.Put(labtest.Context(t), debt, []byte(truth))
	p.Must(err)
	for _, name := range colluders {
		p.Must(p.Rogue(name, order))
	}
	return p
}

// checkSparesAreEmpty returns an error if a server that is not at home has a ledger. It would replay the rest, and be no stand-in.
func (p *plot) checkSparesAreEmpty() error {
	ctx, cancel := context.WithTimeout(p.Context(), time.Second)
	defer cancel()
	for _, s := range p.client.Poll(ctx).Servers {
		if s.Name != third && !slices.Contains(colluders, s.Name) && (!s.Reachable || s.Starting || s.LogBytes > 0) {
			return fmt.Errorf("%s may have a ledger", s.Name)
		}
	}
	return nil
}

func (p *plot) try(ctx context.Context, key []byte) (*client.Result, error) {
	return p.client.Do(ctx, client.Op{Kind: client.Get, Key: key, Undated: p.isUndated})
}

func (p *plot) get(key []byte) *client.Result {
	got, err := p.try(labtest.Context(p), key)
	p.Must(err)
	return got
}

// checkExposed returns an error unless the colluders are exposed, and nobody else.
func (p *plot) checkExposed() error {
	ctx, cancel := context.WithTimeout(p.Context(), time.Second/4)
	defer cancel()
	for _, s := range p.client.Poll(ctx).Servers {
		if (s.State == client.Exposed) != slices.Contains(colluders, s.Name) {
			return fmt.Errorf("%s is %s", s.Name, s.State)
		}
	}
	return nil
}

func TestTheThirdMemberExposesTwoColluders(t *testing.T) {
	for name, isUndated := range map[string]bool{"dated": false, "undated": true} {
		t.Run(name, func(t *testing.T) {
			p := newPlot(t, rogue.ColludeOften, false)
			p.isUndated = isUndated
			p.readUntilBothAreExposed()
		})
	}
}

func (p *plot) readUntilBothAreExposed() {
	labtest.Background(p, func(ctx context.Context) error {
		for ctx.Err() == nil {
			if got, err := p.try(ctx, debt); err == nil && string(got.Value) != truth {
				return fmt.Errorf("a caller was told %q", got.Value)
			}
		}
		return nil
	})
	lied := awaitStrike(p.Scene, colluders[0], rogue.ColludeOften)
	p.By(lied.Add(provenWithin), "both to be exposed", p.checkExposed)
}

func (p *plot) awaitLie() (lie *client.Result) {
	p.By(time.Now().Add(servesWithin), "a false result with a receipt", func() error {
		if lie = p.get(debt); string(lie.Value) != rogue.WrongValue {
			return fmt.Errorf("it reads as %q", lie.Value)
		}
		return nil
	})
	return lie
}

func TestLongAnAuditExposesTwoColludersBesideAStandIn(t *testing.T) {
	labtest.Long(t)
	p := newPlot(t, rogue.ColludeOften, true)
	lie := p.awaitLie()
	a, err := p.Client("c5").AuditReceipt(labtest.Context(t), lie.Receipt(), nil)
	if p.Must(err); a.Verdict != "proof" {
		t.Fatalf("%+v", a)
	}
	p.By(time.Now().Add(provenWithin), "both to be exposed", p.checkExposed)
}

// The reads of a large value pay for the spot checks.
func TestLongASpotCheckExposesTwoColludersBesideAStandIn(t *testing.T) {
	labtest.Long(t)
	p := newPlot(t, rogue.ColludeOften, true)
	p.awaitLie()
	labtest.Background(t, func(ctx context.Context) error {
		for ctx.Err() == nil {
			for _, key := range [][]byte{large, debt, debt, debt, debt} {
				_, _ = p.try(ctx, key) // the shard may stop once they are exposed
			}
		}
		return nil
	})
	p.Eventually("both to be exposed", p.checkExposed)
}

// K9. Nobody audits, and there is too little data for a spot check.
func TestLongAServerThatReturnsExposesTwoColludersBesideAStandIn(t *testing.T) {
	labtest.Long(t)
	for _, order := range []string{rogue.Collude, rogue.ColludeDirectly} {
		t.Run(order, func(t *testing.T) {
			p := newPlot(t, order, true)
			p.awaitLie()
			p.Must(p.Start(third))
			p.By(time.Now().Add(time.Minute), "both to be exposed", p.checkExposed)
		})
	}
}
