package sim_test

import (
	"io"
	"runtime"
	"testing"

	"quayside.example/ledgerwatch/internal/lab/sim"
)

func TestSeedsKeepEveryPromise(t *testing.T) {
	survey := sim.RunMany(t.Context(), 1, 1, 40, runtime.GOMAXPROCS(0), sim.Options{}, func(r sim.Result) {
		if r.Broken != nil {
			t.Errorf("`ledgerwatch-lab sim --seed %d` breaks %v", r.Seed, r.Broken)
		}
	})
	for _, what := range []string{"calls answered", "calls unknown", "epochs", "eras", "amendments", "old disks", "power cuts", "rogues exposed"} {
		if survey.Counts[what] == 0 {
			t.Errorf("these seeds have no %s", what)
		}
	}
}

func TestReadersSeeJustWhatWasWritten(t *testing.T) {
	survey := sim.RunMany(t.Context(), 1, 1, 20, runtime.GOMAXPROCS(0), sim.Options{Readers: true, Payments: true}, func(r sim.Result) {
		if r.Broken != nil {
			t.Errorf("`ledgerwatch-lab sim --readers --payments --seed %d` breaks %v", r.Seed, r.Broken)
		}
	})
	for _, what := range []string{"snapshots", "listings", "listings compacted", "batches compacted", "changes", "rogues exposed"} {
		if survey.Counts[what] == 0 {
			t.Errorf("these seeds have no %s", what)
		}
	}
}

func TestPaymentsKeepTheBooks(t *testing.T) {
	survey := sim.RunMany(t.Context(), 1, 1, 6, runtime.GOMAXPROCS(0), sim.Options{Payments: true}, func(r sim.Result) {
		if r.Broken != nil {
			t.Errorf("`ledgerwatch-lab sim --payments --seed %d` breaks %v", r.Seed, r.Broken)
		}
	})
	for _, what := range []string{"payments then", "payments else", "payments short", "payments unknown", "balances read"} {
		if survey.Counts[what] == 0 {
			t.Errorf("these seeds have no %s", what)
		}
	}
}

// W3221.
func TestDealsOfEveryKindAreAnsweredTruly(t *testing.T) {
	survey := sim.RunMany(t.Context(), 1, 1, 14, runtime.GOMAXPROCS(0), sim.Options{Deals: true}, func(r sim.Result) {
		if r.Broken != nil {
			t.Errorf("`ledgerwatch-lab sim --deals --seed %d` breaks %v", r.Seed, r.Broken)
		}
	})
	for _, what := range []string{
		"wide deals made", "deals else", "deals short", "deals refused", "deals unknown", "deals repeated", "deaths of gateways", "long pauses", "leaps of time", "amendments", "eras",
	} {
		if survey.Counts[what] == 0 {
			t.Errorf("these seeds have no %s", what)
		}
	}
}

func TestServersAnswerEveryChallengeWhileTheFirmsKeepAmending(t *testing.T) {
	survey := sim.RunMany(t.Context(), 1, 1, 6, runtime.GOMAXPROCS(0), sim.Options{Upkeep: true}, func(r sim.Result) {
		if r.Broken != nil {
			t.Errorf("`ledgerwatch-lab sim --upkeep --seed %d` breaks %v", r.Seed, r.Broken)
		}
	})
	if survey.Counts["challenges answered"] == 0 || survey.Counts["amendments"] < 10 {
		t.Error("these seeds have too few challenges or amendments")
	}
}

func TestDisksKeepJustTheVersionsThatHaveNotExpired(t *testing.T) {
	survey := sim.RunMany(t.Context(), 1, 1, 6, runtime.GOMAXPROCS(0), sim.Options{Keeping: true}, func(r sim.Result) {
		if r.Broken != nil {
			t.Errorf("`ledgerwatch-lab sim --keeping --seed %d` breaks %v", r.Seed, r.Broken)
		}
	})
	if survey.Counts["versions kept"] == 0 {
		t.Error("these seeds keep no old version")
	}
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
	survey := sim.RunMany(t.Context(), 1, 2, 3, runtime.GOMAXPROCS(0), sim.Options{Lulls: true, Readers: true}, func(r sim.Result) {
		if r.Broken != nil {
			t.Errorf("`ledgerwatch-lab sim --lulls --readers --seed %d` breaks %v", r.Seed, r.Broken)
		}
	})
	if survey.Counts["claims on watermarks"] == 0 {
		t.Error("no claim of these seeds rests on a watermark")
	}
}
