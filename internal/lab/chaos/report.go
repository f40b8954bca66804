package chaos

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"quayside.example/ledgerwatch/internal/lab/history"
)

const slowestShown = 3

// A Report is what a trial saw.
type Report struct {
	Seed     uint64
	Faults   map[Kind]int
	Outcomes map[history.Outcome]int // of the load, without reading back
	// Waits are those of the answered operations.
	Median, P99  time.Duration
	Slowest      []history.Operation
	Acknowledged int    // writes, each of which was looked for at the end
	Epochs       uint64 // of all shards together
	Losses       int    // admissions of loss
	// From the end of the faults.
	ServingAfter, TrustedAfter time.Duration
	Failures                   []error
}

func (r *Report) fail(promise string, err error) {
	if err != nil {
		r.Failures = append(r.Failures, fmt.Errorf("%s: %w", promise, err))
	}
}

// Err returns nil if every promise was kept.
func (r *Report) Err() error { return errors.Join(r.Failures...) }

func (r *Report) count(h history.History) {
	r.Outcomes = h.Outcomes()
	answered := slices.DeleteFunc(h.Operations, func(o history.Operation) bool { return o.Outcome != history.Answered })
	slices.SortFunc(answered, func(a, b history.Operation) int { return cmp.Compare(wait(b), wait(a)) })
	if n := len(answered); n > 0 {
		r.Median, r.P99, r.Slowest = wait(answered[n/2]), wait(answered[n/100]), slices.Clone(answered[:min(n, slowestShown)])
	}
}

func wait(o history.Operation) time.Duration { return o.Return - o.Call }

// String returns the report for people.
func (r *Report) String() string {
	var b strings.Builder
	line := func(head, format string, args ...any) {
		fmt.Fprintf(&b, "\n  %-10s %s", head, fmt.Sprintf(format, args...))
	}
	ms := func(d time.Duration) time.Duration { return d.Round(time.Millisecond) }
	if fmt.Fprintf(&b, "seed %d ", r.Seed); len(r.Failures) == 0 {
		b.WriteString("passed: nothing lost, nothing stale, no proof, everyone trusted")
	} else {
		b.WriteString("FAILED")
	}
	var faults []string
	for _, kind := range slices.Sorted(maps.Keys(r.Faults)) {
		faults = append(faults, fmt.Sprint(r.Faults[kind], " ", kind))
	}
	line("faults", "%s; %d admissions of loss, %d epochs", cmp.Or(strings.Join(faults, ", "), "none by the lab"), r.Losses, r.Epochs)
	line("operations", "%d answered, %d refused, %d unknown; %d writes acknowledged",
		r.Outcomes[history.Answered], r.Outcomes[history.Refused], r.Outcomes[history.Unknown], r.Acknowledged)
	line("waits", "median %v, 99%% within %v", ms(r.Median), ms(r.P99))
	for _, o := range r.Slowest {
		line("slowest", "%v, from %v, on key %s", ms(wait(o)), ms(o.Call), o.Key)
	}
	line("recovery", "serving after %v, trusted after %v", ms(r.ServingAfter), ms(r.TrustedAfter))
	for _, err := range r.Failures {
		line("broken", "%v", err)
	}
	return b.String()
}
