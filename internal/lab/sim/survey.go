package sim

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// A Survey is the sum of many runs.
type Survey struct {
	Runs   int
	Broken []Result // by ascending seed
	// Counts adds up the runs' counts.
	Counts   map[string]int
	Recovery time.Duration // the worst
}

// RunMany runs count seeds from first, so many at once, until ctx ends. It calls
// each, one call at a time, as they finish.
func RunMany(ctx context.Context, first uint64, count, atOnce int, opts Options, each func(Result)) *Survey {
	s := &Survey{Counts: map[string]int{}}
	var taken atomic.Int64
	var mu sync.Mutex
	var running sync.WaitGroup
	for range max(1, atOnce) {
		running.Go(func() {
			for i := taken.Add(1); i <= int64(count) && ctx.Err() == nil; i = taken.Add(1) {
				r := runWatched(first+uint64(i-1), opts)
				mu.Lock()
				s.add(r)
				each(r)
				mu.Unlock()
			}
		})
	}
	running.Wait()
	slices.SortFunc(s.Broken, func(a, b Result) int { return int(a.Seed - b.Seed) })
	return s
}

// maxRunTime is hundreds of times what a run takes.
const maxRunTime = 3 * time.Minute

// runWatched is Run, but gives up on a member that never returns from a call. Its
// goroutine cannot be stopped, and keeps a processor busy until the program ends.
func runWatched(seed uint64, opts Options) Result {
	done := make(chan Result, 1)
	go func() { done <- Run(seed, opts) }()
	select {
	case r := <-done:
		return r
	case <-time.After(maxRunTime):
		return Result{Seed: seed, Broken: &Breach{Promise: noSpinning, Detail: fmt.Sprint("the run has not ended after ", maxRunTime, " of real time")}}
	}
}

func (s *Survey) add(r Result) {
	if s.Runs++; r.Broken != nil {
		s.Broken = append(s.Broken, r)
		s.Counts["broken: "+r.Broken.Promise]++
	}
	s.Recovery = max(s.Recovery, r.Recovery)
	for what, n := range r.Counts {
		s.Counts[what] += n
	}
}

// Print writes the survey for people.
func (s *Survey) Print(out io.Writer) error {
	text := []byte("What happened:\n")
	for _, what := range slices.Sorted(maps.Keys(s.Counts)) {
		text = fmt.Appendf(text, "%10d  %s\n", s.Counts[what], what)
	}
	text = fmt.Appendf(text, "The slowest recovery took %.0f s from the healing.\n", s.Recovery.Seconds())
	_, err := out.Write(fmt.Appendf(text, "%d runs, of which %d broke a promise.\n", s.Runs, len(s.Broken)))
	return err
}
