package tuning

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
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
		h := &heap{pages: useHugePages(2 * garbage), percent: leastPercent}
		if os.Getenv("GOGC") == "" {
			h.garbage = uint64(garbage)
		}
		go h.follow()
	})
}

type heap struct {
	pages            hugePages
	garbage, percent uint64
}

// follow fits the next collection to what each has found.
func (h *heap) follow() {
	for collected := make(chan struct{}, 1); ; <-collected {
		runtime.AddCleanup(new(heap), func(c chan struct{}) { c <- struct{}{} }, collected)
		next := 100 * h.garbage / (1 + readBytes("/gc/heap/live:bytes")) / percentStep * percentStep
		if next = min(max(next, leastPercent), mostPercent); next != h.percent {
			h.percent = next
			debug.SetGCPercent(int(next))
		}
		h.pages.prepare(readBytes("/gc/heap/goal:bytes"))
	}
}

func readBytes(metric string) uint64 {
	sample := []metrics.Sample{{Name: metric}}
	metrics.Read(sample)
	return sample[0].Value.Uint64()
}
