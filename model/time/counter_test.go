package timemodel

import (
	"maps"
	"testing"
)

// playCounter runs one storm, or ten duels, and returns their faults.
func playCounter(without string, seed uint64, duels bool) map[string]bool {
	s := setting{byCounter: true, without: without, firms: 4 + 4*int(seed%2), noHeadroom: seed%4 < 2, hostile: true, rogues: true}
	if !duels {
		return newWorld(s, seed).storm().run()
	}
	faults := map[string]bool{}
	for i := range uint64(10) {
		maps.Copy(faults, newWorld(s, 10*seed+i).duel().run())
	}
	return faults
}

func TestWhatHoldsByTheCounter(t *testing.T) {
	for name, run := range map[string]func(uint64) map[string]bool{
		"the counter in storms": func(seed uint64) map[string]bool { return playCounter("", seed, false) },
		"the counter in duels":  func(seed uint64) map[string]bool { return playCounter("", seed, true) },
		"the free variant, but for the order between gateways": func(seed uint64) map[string]bool {
			faults := playCounter("fresh floor", seed, false)
			delete(faults, backdated)
			return faults
		},
		"the old rules with perfect clocks": func(seed uint64) map[string]bool {
			return newWorld(setting{byClocks: true, firms: 8, hostile: true}, seed).storm().run()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range *seeds {
				if faults := run(seed); len(faults) > 0 {
					t.Fatal(seed, faults)
				}
			}
		})
	}
}

func TestEachRuleOfTheCounterIsNeeded(t *testing.T) {
	for fault, rules := range map[string][]string{
		backdated:  {"six firms", "five firms", "two keepers", "fresh floor", "writes wait", "reads wait", "reserve", "cap"},
		cycle:      {"floor after locks", "signed floor"},
		stale:      {"fresh snapshot"},
		inexact:    {"followers check", "closers check", "all three", "synced marks", "inherited marks"},
		twice:      {"two timers", "dated late", "barrier"},
		duplicated: {"lanes"},
	} {
		for _, rule := range rules {
			t.Run(rule, func(t *testing.T) {
				t.Parallel()
				for seed := range uint64(2000) {
					if playCounter(rule, seed, fault == backdated)[fault] {
						if faults := playCounter("", seed, fault == backdated); len(faults) > 0 {
							t.Errorf("with every rule, seed %d: %v", seed, faults)
						}
						t.Logf("without %s, seed %d: %s", rule, seed, fault)
						return
					}
				}
				t.Error("nothing went wrong without", rule)
			})
		}
	}
}

// Firm 2 takes a number and loses its disks. Firms 3 and 4 take it only afterwards, and a later round misses them.
func TestTheCounterNeedsRosters(t *testing.T) {
	for _, rule := range []string{"roster", "one roster"} {
		expectMended(t, setting{byCounter: true, without: rule, rogues: true}, backdated, func(w *world) {
			for firm, d := range []int64{0, 0, 0, 50, 50, 900, 900, 900} {
				w.slow[[2]int{0, keyCount + firm}] = d * ms
			}
			w.slow[[2]int{1, keyCount + 3}], w.slow[[2]int{1, keyCount + 4}] = 900*ms, 900*ms
			w.keys[0].versions = []version{{revision: first + day}}
			w.gateways[0].get(w.keys[0])
			w.after(10*ms, func() { w.slow[[2]int{0, keyCount + 2}] = 900 * ms })
			w.after(20*ms, func() { w.wipe(2) })
			w.after(100*ms, func() { w.gateways[1].write(stake{w.keys[2], false}) })
		})
	}
}

func TestTheCounterGoesOnBesideAStoppedShardAndAnyFiveDeadKeepers(t *testing.T) {
	for seed := range *seeds {
		w := newWorld(setting{byCounter: true, firms: 8, hop: ms}, seed)
		w.restartKeepers()
		for _, k := range w.Perm(len(w.keepers))[:5] {
			w.keepers[k].isDead = true
		}
		w.keys[2].shard.isStopped = true
		if w.gateways[0].write(stake{w.keys[0], false}); len(w.run()) > 0 {
			t.Fatal(seed, w.faults)
		}
	}
}
