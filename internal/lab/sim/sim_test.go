package sim_test

import (
	"io"
	"runtime"
	"testing"

	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/internal/lab/sim"
)

// coverage counts what has happened in the seeds of a test.
type coverage struct {
	t      *testing.T
	counts map[string]int
}

// playSeeds fails the test for each seed that breaks a promise. They begin at 1, a step apart. The flags say opts on the command line.
func playSeeds(t *testing.T, step uint64, seeds int, flags string, opts sim.Options) coverage {
	survey := sim.RunMany(t.Context(), 1, step, labtest.Seeds(seeds), runtime.GOMAXPROCS(0), opts, func(r sim.Result) {
		if r.Broken != nil {
			t.Errorf("`ledgerwatch-lab sim --seed %d %s` breaks %v", r.Seed, flags, r.Broken)
		}
	})
	return coverage{t, survey.Counts}
}

func (c coverage) expect(events ...string) {
	for _, event := range events {
		c.expectAtLeast(1, event)
	}
}

// expectAtLeast checks that the seeds reach what the test is about. Only all of them together need to.
func (c coverage) expectAtLeast(times int, event string) {
	if labtest.IsThorough() && c.counts[event] < times {
		c.t.Errorf("these seeds have %d %s, and should have at least %d", c.counts[event], event, times)
	}
}

func TestSeedsKeepEveryPromise(t *testing.T) {
	playSeeds(t, 1, 40, "", sim.Options{}).expect("calls answered", "calls unknown", "epochs", "eras", "amendments", "old disks", "power cuts", "rogues exposed")
}

func TestReadersSeeJustWhatWasWritten(t *testing.T) {
	playSeeds(t, 1, 20, "--readers --payments", sim.Options{Readers: true, Payments: true}).expect("snapshots", "listings", "listings compacted", "batches compacted", "changes", "rogues exposed")
}

func TestPaymentsKeepTheBooks(t *testing.T) {
	playSeeds(t, 1, 6, "--payments", sim.Options{Payments: true}).expect("payments then", "payments else", "payments short", "payments unknown", "balances read")
}

// W3221.
func TestDealsOfEveryKindAreAnsweredTruly(t *testing.T) {
	playSeeds(t, 1, 14, "--deals", sim.Options{Deals: true}).expect(
		"wide deals made", "deals else", "deals short", "deals refused", "deals unknown", "deals repeated", "deaths of gateways", "long pauses", "leaps of time", "amendments", "eras",
	)
}

func TestServersAnswerEveryChallengeWhileTheFirmsKeepAmending(t *testing.T) {
	seen := playSeeds(t, 1, 6, "--upkeep", sim.Options{Upkeep: true})
	seen.expect("challenges answered")
	seen.expectAtLeast(10, "amendments")
}

func TestDisksKeepJustTheVersionsThatHaveNotExpired(t *testing.T) {
	playSeeds(t, 1, 6, "--keeping", sim.Options{Keeping: true}).expect("versions kept")
}

func TestShardsServeBesideARogueWithRandomHabits(t *testing.T) {
	playSeeds(t, 1, 20, "--random-rogue", sim.Options{RandomRogue: true}).expect("random habits", "rogues exposed", "crashes beside a rogue candidate")
}

func TestASeedRepeatsWhateverItTells(t *testing.T) {
	for _, seed := range []uint64{1, 4, 8} {
		first, second := sim.Run(seed, sim.Options{StillAbsent: true}), sim.Run(seed, sim.Options{StillAbsent: true, Log: io.Discard, Frames: true})
		if first.Trace != second.Trace || first.Broken != nil {
			t.Errorf("seed %d gave the traces %x and %x, and broke %v", seed, first.Trace, second.Trace, first.Broken)
		}
	}
}

func TestFaultsAndReadersMeetSleepingShards(t *testing.T) {
	playSeeds(t, 2, 3, "--lulls --readers", sim.Options{Lulls: true, Readers: true}).expect("claims on watermarks")
}
