package model

import (
	"cmp"
	"flag"
	"math/rand/v2"
	"os"
	"testing"
)

var (
	runHuge = flag.Bool("huge", false, "run the searches that take minutes and gigabytes each")
	walks   = flag.Int("walks", 5000, "how many random walks to take in each scenario")
	seed    = flag.Uint64("seed", 0, "the seed of the random walks; a random one if 0")
)

func wantAttack(t *testing.T, o outcome) {
	t.Helper()
	if o.attack == "" {
		t.Fatalf("no attack in %d states", o.states)
	}
	t.Logf("an attack, after %d states:\n%s", o.states, o.attack)
}

func wantNoAttack(t *testing.T, o outcome) {
	t.Helper()
	if o.attack != "" {
		t.Fatalf("an attack, after %d states:\n%s", o.states, o.attack)
	}
	t.Logf("no attack in %d states", o.states)
}

func inParallel(t *testing.T, name string, test func(*testing.T)) {
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		test(t)
	})
}

func skipUnlessLong(t *testing.T) {
	if os.Getenv("LEDGERWATCH_LONG") != "1" {
		t.Skip("set LEDGERWATCH_LONG=1")
	}
	t.Parallel()
}

func exhaustAll(t *testing.T, size size) {
	for _, s := range within {
		if s.size == size {
			inParallel(t, s.name, func(t *testing.T) { wantNoAttack(t, newSearch(s.scenario, nil).exhaust()) })
		}
	}
}

func TestPromisesHold(t *testing.T) { exhaustAll(t, small) }

func TestEachRuleIsNeeded(t *testing.T) {
	for _, r := range rules {
		inParallel(t, r.name, func(t *testing.T) { wantAttack(t, newSearch(r.scenario, r).exhaust()) })
	}
}

func TestPromisesAreTight(t *testing.T) {
	for name, s := range beyond {
		inParallel(t, name, func(t *testing.T) { wantAttack(t, newSearch(s, nil).exhaust()) })
	}
}

func TestLongPromisesHold(t *testing.T) {
	skipUnlessLong(t)
	exhaustAll(t, long)
}

// An attack shows that a rule is needed only if the same scenario has none with the rule.
func TestLongEachRuleStopsItsAttack(t *testing.T) {
	skipUnlessLong(t)
	for _, r := range rules {
		inParallel(t, r.name, func(t *testing.T) { wantNoAttack(t, newSearch(r.scenario, nil).exhaust()) })
	}
}

func TestLongWalks(t *testing.T) {
	skipUnlessLong(t)
	seed := cmp.Or(*seed, rand.Uint64())
	t.Log("seed", seed)
	for name, s := range walked {
		inParallel(t, name, func(t *testing.T) { wantNoAttack(t, newSearch(s, nil).wander(seed, *walks)) })
	}
}

func TestHugePromisesHold(t *testing.T) {
	if !*runHuge {
		t.Skip("pass -huge")
	}
	exhaustAll(t, huge)
}
