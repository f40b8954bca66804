package sim

import (
	"os"
	"runtime"
	"strings"
	"testing"
)

func survey(t *testing.T, first uint64, count int) *Survey {
	return surveyWith(t, Options{}, first, count)
}

func surveyWith(t *testing.T, options Options, first uint64, count int) *Survey {
	s := RunMany(t.Context(), first, count, min(runtime.GOMAXPROCS(0), 8), options, func(r Result) {
		if r.Broken != nil {
			t.Errorf("%v\n%s\nrepeat it with: go run ./cmd/ledgerwatch-lab sim --seed %d --still-absent=%t", r.Broken, r.Plan, r.Seed, options.StillAbsent)
		}
	})
	var text strings.Builder
	_ = s.Print(&text)
	t.Log(text.String())
	return s
}

func longSurvey(t *testing.T, first uint64, count int) *Survey {
	if os.Getenv("LEDGERWATCH_LONG") != "1" {
		t.Skip("set LEDGERWATCH_LONG=1 to run it")
	}
	return survey(t, first, count)
}

// expectEach demands that some things have happened. A simulation that never gets anywhere keeps every promise.
func expectEach(t *testing.T, s *Survey, events ...string) {
	for _, what := range events {
		if s.Counts[what] == 0 {
			t.Errorf("no run had any of: %s", what)
		}
	}
}

func TestPromisesHold(t *testing.T) { survey(t, 1, 60) }

func TestPromisesHoldForKeysThatMustStillBeAbsent(t *testing.T) {
	s := surveyWith(t, Options{StillAbsent: true}, 1, 20)
	expectEach(t, s, "absent keys that were still absent: true", "absent keys that were still absent: false")
}

// In this run a fork's losing leader has committed more than the shard ever does, in the same term.
func TestReceiptsOfALeaversLostBranchAreSettledOnAnIdleShard(t *testing.T) { survey(t, 1596, 1) }

// In this run the only honest witness of one branch is evicted before the partition heals.
func TestForkIsProvenInARunThatEvictsItsWitness(t *testing.T) { survey(t, 18536, 1) }

func TestPromisesHoldInHeavyRuns(t *testing.T) { survey(t, HeavyFrom, 12) }

func TestLongPromisesHoldInHeavyRuns(t *testing.T) {
	s := longSurvey(t, HeavyFrom, 80)
	expectEach(t, s, "audits on demand", "amendments: drain-server", "amendments: evict-server", "amendments: set-access")
}

func TestLongPromisesHold(t *testing.T) {
	s := longSurvey(t, 1, 600)
	expectEach(t, s,
		"operations confirmed", "lost disks: an old disk", "lost disks: an empty disk", "moves", "moves waylaid", "rival moves marked", "amendments: waive-grant",
		"graceful stops", "frames forged", "tricks: copies a running process", "rogues proven by a fork", "rogues proven by a deviation",
		"histories: judged in full", "histories: two seats failed", "histories: two rogue firms shared the shard",
	)
}

func TestPromisesHoldInLongRuns(t *testing.T) { survey(t, LongFrom, 10) }

func TestLongPromisesHoldInLongRuns(t *testing.T) {
	s := longSurvey(t, LongFrom, 60)
	expectEach(t, s, "sagas played to the end: "+inTurn.name, "sagas played to the end: "+orphaned.name,
		"lost disks of servers with no seat", "waivers that name a leaver's copy", "copies given up")
}

func TestPromisesHoldInAimedRuns(t *testing.T) {
	s := survey(t, AimedFrom, 8)
	expectEach(t, s, "sagas played to the end: "+bothGoBack.name, "rogues proven by a deviation", "logged: ignoring a peer for a while")
}

func TestSameSeedSameTrace(t *testing.T) {
	seen := map[uint64]bool{}
	for _, seed := range []uint64{1, 2, 3, 5, 7, 8, 9, HeavyFrom + 1, LongFrom + 4, AimedFrom} {
		first, second := Run(seed, Options{}), Run(seed, Options{Log: new(strings.Builder), Frames: true})
		if first.Trace != second.Trace || seen[first.Trace] {
			t.Errorf("seed %d gave the traces %x and %x, which must be equal and unlike any other seed's", seed, first.Trace, second.Trace)
		}
		seen[first.Trace] = true
	}
}
