package trial

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"sync"
	"time"
)

var (
	out     = os.Getenv("TRIAL_OUT")
	mu      sync.Mutex
	samples = map[string][]time.Duration{}
)

// Note records a time, if TRIAL_OUT names a directory for the figures of each five seconds.
func Note(name string, d time.Duration) {
	if out != "" {
		mu.Lock()
		defer mu.Unlock()
		samples[name] = append(samples[name], d)
	}
}

// Since is Note for the time since t.
func Since(name string, t time.Time) { Note(name, time.Since(t)) }

func init() {
	if out == "" || len(os.Args) < 2 || os.Args[1] != "serve" && os.Args[1] != "gateway" {
		return
	}
	go func() {
		f, _ := os.Create(fmt.Sprint(out, "/", os.Args[1], os.Getpid()))
		for range time.Tick(5 * time.Second) {
			mu.Lock()
			all := samples
			samples = map[string][]time.Duration{}
			mu.Unlock()
			for _, name := range slices.Sorted(maps.Keys(all)) {
				s := all[name]
				slices.Sort(s)
				_, _ = fmt.Fprintf(f, "%s %d/s %d,%d,%d; ", name, len(s)/5, s[len(s)/2].Microseconds(), s[len(s)*99/100].Microseconds(), s[len(s)-1].Microseconds())
			}
			_, _ = fmt.Fprintln(f)
		}
	}()
}
