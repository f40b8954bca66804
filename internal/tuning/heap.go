package tuning

import (
	"os"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"time"
)

// The collector lets the heap grow by a percentage between these, in steps.
const leastPercent, mostPercent, percentStep = 100, 400, 25

var heapOnce sync.Once

// SpareTheCollector lets up to so many bytes of garbage gather between collections, for as long as the process lives, unless GOGC
// says how often to collect. Each collection visits all that is live, so a small heap that is all churn would be visited again and again.
//
// It also asks for huge pages for twice that much of the heap. Call it before [LimitMemory].
func SpareTheCollector(garbage int) {
	heapOnce.Do(func() {
		useHugePages(2 * garbage)
		if os.Getenv("GOGC") == "" {
			go followHeap(uint64(garbage))
		}
	})
}

func followHeap(garbage uint64) {
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for percent := uint64(leastPercent); ; time.Sleep(time.Second) {
		metrics.Read(live)
		next := 100 * garbage / (1 + live[0].Value.Uint64()) / percentStep * percentStep
		if next = min(max(next, leastPercent), mostPercent); next != percent {
			percent = next
			debug.SetGCPercent(int(percent))
		}
	}
}
