package roguetest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/lab"
	"quayside.example/ledgerwatch/internal/lab/history"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/internal/lab/rogue"
	"quayside.example/ledgerwatch/reference"
)

// quick are the behaviours that every run plays: one for each way in which a lie is caught or outlasted.
var quick = []string{"wrong-value", "lie-then-wipe", "forged-write", "fork", "short-base", "silent"}

func TestRogues(t *testing.T) { play(t, true) }

func TestLongRogues(t *testing.T) {
	labtest.Long(t)
	play(t, false)
}

func play(t *testing.T, isQuick bool) {
	judges := map[string]func(*trial, string){rogue.Proven: proven, rogue.Suspected: suspected, rogue.Harmless: harmless}
	for _, b := range rogue.Behaviours() {
		if slices.Contains(quick, b.Name) == isQuick {
			t.Run(b.Name, func(t *testing.T) {
				tr := begin(t)
				judges[b.Ends](tr, b.Name)
				tr.unharmed()
			})
		}
	}
}

func proven(tr *trial, behaviour string) {
	lied := tr.strike(behaviour)
	tr.By(lied.Add(provenWithin), "every gateway to hold a proof", tr.villainIs("exposed", tr.gateways()...))
	took := time.Since(lied)
	var v verdict
	for _, g := range tr.gateways() { // witnesses race, so there may be several proofs
		v = tr.awaitEvidence(time.Now().Add(provenWithin), g, "fork", "deviation")
		if v.exit != lab.Guilty || v.Verdict != "guilty" || v.Server != villain {
			tr.Fatalf("the verifier does not convict %s, and exits with %d: %s", villain, v.exit, v.Text)
		}
	}
	tr.Logf("figures: a %s, at every gateway after %d ms", v.Kind, took.Milliseconds())
	tr.within(servesWithin, "the rogue to lose its seats", func() error {
		for _, s := range tr.clients[0].Poll(tr.Context()).Servers {
			if s.Name == villain && s.Seats > 0 {
				return fmt.Errorf("it has %d", s.Seats)
			}
		}
		return nil
	})
}

func suspected(tr *trial, behaviour string) {
	ignored := tr.Manifest().Gateways[tr.Charter.Named(villain).Firm+1]
	defer history.Workload{
		Charter: tr.Charter, Doors: []history.Door{tr.Door(ignored)}, KeysPerShard: 1, Every: 50 * time.Millisecond, Timeout: servesWithin, Prefix: "ignored/",
	}.Start().Stop()
	tr.strike(behaviour)
	tr.within(trustedWithin, "suspicion", tr.villainIs("suspected", ignored))
	if v := tr.awaitEvidence(time.Now().Add(provenWithin), ignored, "challenge"); v.exit != lab.NoGuilt {
		tr.Fatalf("the verifier exits with %d for an open challenge: %s", v.exit, v.Text)
	}
	tr.awaitService()
	tr.Must(tr.Rogue(villain, rogue.Honest))
	tr.within(trustedWithin, "suspicion to clear", tr.villainIs("trusted", tr.gateways()...))
}

// harmless lets the rogue go on for longer than marks and challenges take to ripen.
func harmless(tr *trial, behaviour string) {
	tr.Must(tr.Rogue(villain, behaviour))
	for end := time.Now().Add(8 * time.Second); time.Now().Before(end); {
		tr.awaitService()
	}
	tr.within(servesWithin, "every shard's clock to be right", tr.clocksAreRight)
	if behaviour == "lying-supplier" {
		tr.refillNeighbour(behaviour)
	}
	awaitStrike(tr.Scene, villain, behaviour)
}

// clocksAreRight checks that a write to each shard gets a revision of about the present time.
func (tr *trial) clocksAreRight() error {
	for n, shard := 0, charter.Shard(0); int(shard) < tr.Charter.Shards(); n++ {
		key := fmt.Append(nil, "clock/", n)
		if tr.Charter.ShardOf(key) != shard {
			continue
		}
		began := time.Now()
		r, err := tr.clients[0].Put(labtest.Context(tr), key, nil)
		if err != nil {
			return err
		}
		if clock := reference.Time(r.Revision).Wall(); began.Sub(clock) > 4*time.Second || time.Until(clock) > time.Second {
			return fmt.Errorf("that of shard %d is %v behind", shard, time.Since(clock))
		}
		shard++
	}
	return nil
}

// refillNeighbour wipes a follower of the villain, and waits until it has filled again.
// The villain is honest until that epoch has closed: beside a lost disk it is one of only two closers, and can hold the shard until a `recover`.
func (tr *trial) refillNeighbour(behaviour string) {
	for shard := range charter.Shard(tr.Charter.Shards()) {
		if home := tr.Charter.Home(shard); home[0] == tr.Charter.Named(villain).ID {
			name := tr.Charter.Member(home[1]).Name
			tr.Must(tr.Rogue(villain, rogue.Honest), tr.Wipe(name))
			tr.awaitService()
			tr.Must(tr.Rogue(villain, behaviour), tr.Start(name))
			break
		}
	}
	tr.awaitService()
	tr.Eventually("the wiped server to fill", func() error { return lab.AtHome(tr.clients[0].Poll(tr.Context())) })
}
