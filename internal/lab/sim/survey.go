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

// A Survey sums up many runs.
type Survey struct {
	Seeds        int
	Broken       []uint64
	Counts       map[string]int
	served, home []time.Duration // of the runs that broke nothing
}

// RunMany plays seeds from first on, a step apart and so many at once, until ctx ends. It gives each result to each, one at a time.
func RunMany(ctx context.Context, first, step uint64, seeds, atOnce int, opts Options, each func(Result)) *Survey {
	s := &Survey{Counts: map[string]int{}}
	var taken atomic.Int64
	var mu sync.Mutex
	var workers sync.WaitGroup
	for range max(1, min(atOnce, seeds)) {
		workers.Go(func() {
			for n := taken.Add(1); n <= int64(seeds) && ctx.Err() == nil; n = taken.Add(1) {
				r := Run(first+step*uint64(n-1), opts)
				mu.Lock()
				s.add(r)
				each(r)
				mu.Unlock()
			}
		})
	}
	workers.Wait()
	slices.Sort(s.Broken)
	slices.Sort(s.served)
	slices.Sort(s.home)
	return s
}

func (s *Survey) add(r Result) {
	s.Seeds++
	for what, n := range r.Counts {
		s.Counts[what] += n
	}
	if r.Broken != nil {
		s.Broken = append(s.Broken, r.Seed)
	} else {
		s.served, s.home = append(s.served, r.Served), append(s.home, r.Home)
	}
}

// Print writes the survey for a person to read.
func (s *Survey) Print(out io.Writer) error {
	var text []byte
	for _, what := range slices.Sorted(maps.Keys(s.Counts)) {
		text = fmt.Appendf(text, "%10d %s\n", s.Counts[what], what)
	}
	if n := len(s.served); n > 0 {
		const line = "after the storm every shard %s in %.1f s at the median, %.1f s in 99 runs of 100, and %.1f s at worst\n"
		text = fmt.Appendf(text, line, "served", s.served[n/2].Seconds(), s.served[n*99/100].Seconds(), s.served[n-1].Seconds())
		text = fmt.Appendf(text, line, "was at home", s.home[n/2].Seconds(), s.home[n*99/100].Seconds(), s.home[n-1].Seconds())
	}
	_, err := out.Write(fmt.Appendf(text, "%d seeds, of which %d broke a promise %v\n", s.Seeds, len(s.Broken), s.Broken))
	return err
}
