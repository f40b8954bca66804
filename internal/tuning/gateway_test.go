package tuning

import "testing"

func TestProcessorsFollowTheLoad(t *testing.T) {
	const limit = 16
	f, procs := fit{}, limit
	for _, step := range []struct {
		demand       float64
		checks, want int
	}{
		{0.1, calmChecks - 1, 16}, {0.1, 1, 1}, // it gives them up only after a while
		{0.8, 100, 1},
		{6, 3, 8}, {6, 100, 8}, // and takes them back at once
		{100, 100, 16},
		{2, 2 * calmChecks, 4}, {2, 100, 4},
	} {
		for range step.checks {
			procs = min(limit, f.next(procs, min(step.demand, float64(procs)), false))
		}
		if procs != step.want {
			t.Fatalf("%d processors after %+v", procs, step)
		}
	}
	if procs = f.next(procs, 0.5, true); procs != 8 {
		t.Errorf("%d processors after work had to wait", procs)
	}
}
