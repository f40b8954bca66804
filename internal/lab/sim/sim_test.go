package sim

import (
	"os"
	"runtime"
	"strings"
	"testing"
)

func survey(t *testing.T, first uint64, count int) *Survey {
	s := RunMany(t.Context(), first, count, min(runtime.GOMAXPROCS(0), 8), Options{}, func(r Result) {
		if r.Broken != nil {
			t.Errorf("%v\n%s\nrepeat it with: go run ./cmd/ledgerwatch-lab sim --seed %d", r.Broken, r.Plan, r.Seed)
		}
	})
	var text strings.Builder
	_ = s.Print(&text)
	t.Log(text.String())
	return s
}

func TestPromisesHold(t *testing.T) { survey(t, 1, 32) }

func TestPromisesHoldWhileTheCharterChanges(t *testing.T) { survey(t, ChangingFrom, 12) }

func TestStayersAgreeToPassOverASuspect(t *testing.T) { survey(t, 1_002_344, 1) }

func TestLongPromisesHold(t *testing.T) {
	if os.Getenv("LEDGERWATCH_LONG") != "1" {
		t.Skip("set LEDGERWATCH_LONG=1 to run it")
	}
	reaches(t, survey(t, 1, 400),
		"operations answered", "roots", "snapshots installed", "truncated logs", "old disks", "empty disks",
		"answers: full form", "answers: releases", "answers: loss, borne out", "answers: logged")
	reaches(t, survey(t, ChangingFrom, 80),
		"moves: home", "moves: from an absent server", "moves: from an exposed server", "moves: from a server that is draining",
		"moves: from a server that is evicted", "moves waylaid", "amendments: waive-voucher", "operations denied", "graceful stops")
}

// A simulation that never gets anywhere keeps every promise.
func reaches(t *testing.T, s *Survey, events ...string) {
	for _, what := range events {
		if s.Counts[what] == 0 {
			t.Errorf("no run had any of: %s", what)
		}
	}
}

func TestSameSeedSameTrace(t *testing.T) {
	seen := map[uint64]bool{}
	for _, seed := range []uint64{1, 2, 3, 4, ChangingFrom + 1} {
		first, second := Run(seed, Options{}), Run(seed, Options{Log: new(strings.Builder), Frames: true})
		if first.Trace != second.Trace || seen[first.Trace] {
			t.Errorf("seed %d gave the traces %x and %x, which must be equal and unlike any other seed's", seed, first.Trace, second.Trace)
		}
		seen[first.Trace] = true
	}
}
