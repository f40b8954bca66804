package tuning

import "testing"

func TestProcessorsFollowTheLoad(t *testing.T) {
	f := fit{procs: 16, limit: 16}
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
			f.next(min(step.demand, float64(f.procs)), false)
		}
		if f.procs != step.want {
			t.Fatalf("%d processors after %+v", f.procs, step)
		}
	}
	if f.next(0.5, true) != 8 {
		t.Errorf("%d processors after work had to wait", f.procs)
	}
}
