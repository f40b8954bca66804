package main

import (
	"slices"
	"testing"
)

func TestCIsSharesCoverEveryScenario(t *testing.T) {
	all, played := scenarios(nil), map[string]int{}
	const seeds, others = 200, 20
	for seed := range uint64(seeds) {
		share := shareForCI(all, seed, others)
		if len(share) > len(alwaysInCI)+others {
			t.Fatalf("seed %d has %d scenarios", seed, len(share))
		}
		for _, s := range share {
			played[s.name]++
		}
	}
	for _, s := range all {
		times := played[s.name]
		if (times == 0) != slices.Contains(slices.Concat(knownToBreak, needQuiet), s.name) || (times == seeds) != slices.Contains(alwaysInCI, s.name) {
			t.Errorf("%s is played by %d of %d seeds", s.name, times, seeds)
		}
	}
}
