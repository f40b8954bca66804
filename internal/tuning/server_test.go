package tuning

import (
	"testing"
	"time"
)

func TestAServerRunsOnOneProcessorOnlyWhileThatIsEnough(t *testing.T) {
	const tick = 50 * time.Millisecond
	type doing struct {
		batching                       bool
		processor, syncing, background float64 // as shares of the time
	}
	light := doing{batching: true, processor: 0.3, syncing: 0.2}
	var (
		now      time.Duration
		activity Activity
		procs    = 4
	)
	s := &Server{limit: procs, setProcs: func(n int) int { procs = n; return n }}
	for _, step := range []struct {
		name   string
		doing  doing
		lasts  time.Duration
		procs  int
		single bool
	}{
		{"a light load on a roomy machine", doing{processor: 0.1}, time.Minute, 4, false},
		{"the machine has just become crowded", light, lightFor - tick, 4, false},
		{"and stays so", light, needEvery, 1, true},
		{"a little more work", doing{batching: true, processor: 0.4, syncing: 0.35}, time.Minute, 1, true},
		{"a surge", doing{batching: true, processor: 1}, 2 * needEvery, 4, false},
		{"the same little more", doing{batching: true, processor: 0.4, syncing: 0.35}, time.Minute, 4, false},
		{"much work on a quick disk", doing{batching: true, processor: 0.55}, time.Minute, 4, false},
		{"light again", light, lightFor + needEvery, 1, true},
		{"a slow disk", doing{batching: true, processor: 0.1, syncing: 0.9}, 2 * needEvery, 4, false},
		{"light again", light, lightFor + needEvery, 1, true},
		{"catching up on workers", doing{batching: true, processor: 0.3, background: 0.1}, 2 * needEvery, 4, false},
		{"light again", light, lightFor + needEvery, 1, true},
		{"the machine is roomy", doing{processor: 0.3}, tick, 4, false},
		{"next to nothing to do", doing{processor: 0.02}, 2 * time.Second, 1, false},
		{"a beat", light, tick, 1, false},
		{"stirred", light, 2 * tick, 4, false},
	} {
		for end := now + step.lasts; now < end; {
			now += tick
			activity.Batching = step.doing.batching
			activity.Processor += time.Duration(step.doing.processor * float64(tick))
			activity.Syncing += time.Duration(step.doing.syncing * float64(tick))
			activity.Background += time.Duration(step.doing.background * float64(tick))
			s.Follow(now, activity)
		}
		if procs != step.procs || s.Single() != step.single {
			t.Fatalf("%s: %d processors, and Single is %v", step.name, procs, s.Single())
		}
	}
}
