package server

import (
	"testing"
	"time"
)

// A flood of challenges keeps the workers busy, and must not slow a server that has the processors.
func TestOnlyJobsThatLackProcessorsLengthenTheInterval(t *testing.T) {
	var h cpuStarvation
	now, used := time.Second, time.Second
	for _, c := range []struct {
		jobs, percent int
		starving      bool
	}{{0, 10, false}, {2, 190, false}, {2, 60, true}, {1, 100, false}, {1, 40, true}, {0, 40, false}} {
		for range 2 * starvationSpan / TickEvery {
			now, used = now+TickEvery, used+TickEvery*time.Duration(c.percent)/100
			h.look(now, used, c.jobs)
		}
		if h.starving != c.starving {
			t.Errorf("%d jobs on %d%% of a processor: starving is %v", c.jobs, c.percent, h.starving)
		}
	}
}
