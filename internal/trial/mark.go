package trial

import (
	"fmt"
	"os"
	"slices"
	"sync"
	"time"
)

var (
	mu    sync.Mutex
	spans = map[string][]time.Duration{}
	on    = Int("TIME") == 1
	since = time.Now()
)

// Span notes how long something took.
func Span(name string, d time.Duration) {
	if !on {
		return
	}
	mu.Lock()
	defer mu.Unlock()
	spans[name] = append(spans[name], d)
	if time.Since(since) > 5*time.Second {
		since = time.Now()
		s := "TIME"
		for _, k := range []string{"late", "sweep", "handle", "seal", "sync", "send", "total"} {
			if l := spans[k]; len(l) > 0 {
				slices.Sort(l)
				var sum time.Duration
				for _, d := range l {
					sum += d
				}
				s += fmt.Sprintf(" %s %d/%d", k, sum.Microseconds()/int64(len(l)), l[len(l)*99/100].Microseconds())
			}
		}
		fmt.Fprintln(os.Stderr, s, "n", len(spans["sync"])/5)
		clear(spans)
	}
}
