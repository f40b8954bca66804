package timemodel

import (
	"flag"
	"fmt"
	"testing"
)

var seeds = flag.Uint64("seeds", 25, "runs of each kind that must pass")

type kind func(without string, seed uint64) map[string]bool

func hostile(without string, seed uint64) setting {
	return setting{pace: harshPace, without: without, firms: []int{4, 8, 5, 8}[seed%4], hostile: true, rogues: true}
}

func storm(without string, seed uint64) map[string]bool {
	return newWorld(hostile(without, seed), seed).storm().run()
}

// honestStorm has no rogues, so that snapshots join the search for cycles. Some machines have wide intervals.
func honestStorm(without string, seed uint64) map[string]bool {
	s := hostile(without, seed)
	s.rogues = false
	w := newWorld(s, seed)
	for _, r := range append(w.keys[0].shard.clocks[:], w.gateways[0].clock) {
		r.out = w.span / 3
	}
	return w.storm().run()
}

func gale(without string, seed uint64) map[string]bool {
	return newWorld(hostile(without, seed), seed).gale().run()
}

func stormInAGale(p pace) kind {
	return func(without string, seed uint64) map[string]bool {
		s := hostile(without, seed)
		s.pace = p
		w := newWorld(s, seed).gale()
		w.playFor(w.Int64N(4 * w.span))
		return w.storm().run()
	}
}

func TestWhatHolds(t *testing.T) {
	for name, play := range map[string]kind{
		"storms": storm, "honest storms": honestStorm, "harsh gales": stormInAGale(harshPace), "true gales": stormInAGale(truePace),
	} {
		for seed := range *seeds {
			t.Run(fmt.Sprint(name, " ", seed), func(t *testing.T) {
				t.Parallel()
				if faults := play("", seed); len(faults) > 0 {
					t.Error(faults)
				}
			})
		}
	}
}

func TestEachRuleIsNeeded(t *testing.T) {
	for _, c := range []struct {
		play  kind
		fault string
		rules []string
	}{
		{gale, fell, []string{"jump waits", "restart waits", "from reserve", "quorum", "from sending", "from receiving", "upper margin", "lower margin"}},
		{gale, fell, []string{"lower cap", "upper lapses", "one list", "leave waits", "handover", "have left"}},
		{honestStorm, backdated, []string{"writes wait", "reads wait"}},
		{honestStorm, slipped, []string{"entry time"}},
		{storm, backdated, []string{"fresh floor"}},
		{storm, stale, []string{"fresh snapshot"}},
		{storm, stuck, []string{"followers hold", "closers hold", "not the highest"}},
		{storm, inexact, []string{"followers check", "closers check", "all three", "synced marks", "inherited marks"}},
		{storm, twice, []string{"two timers", "dated late", "barrier"}},
	} {
		for _, rule := range c.rules {
			t.Run(rule, func(t *testing.T) {
				t.Parallel()
				for seed := range uint64(400) {
					if c.play(rule, seed)[c.fault] {
						if faults := c.play("", seed); len(faults) > 0 {
							t.Errorf("with every rule, seed %d: %v", seed, faults)
						}
						t.Logf("without %s, seed %d: %s", rule, seed, c.fault)
						return
					}
				}
				t.Error("nothing went wrong without", rule)
			})
		}
	}
}
