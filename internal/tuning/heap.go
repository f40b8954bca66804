package tuning

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"time"
)

// The collector lets the heap grow by a percentage between these, in steps.
const leastPercent, mostPercent, percentStep = 100, 400, 25

// A client has little that is live, so that would have it collect every half second under load, and delay its calls by 10 ms each time.
// While collections come more often than every seldom, its bound doubles, up to clientPercent. So an idle one stays small.
const seldom, clientPercent = 3 * time.Second, 3200

var heapOnce sync.Once

// SpareTheCollector lets up to so many bytes of garbage gather between collections, for as long as the process lives, unless GOGC
// says how often to collect. Each collection visits all that is live, so a small heap that is all churn would be visited again and again.
//
// It also asks for huge pages for twice that much of the heap. Call it before [LimitMemory].
func SpareTheCollector(garbage int) { spare(garbage, mostPercent) }

// SpareAClientsCollector is [SpareTheCollector] for a process that only passes calls on.
func SpareAClientsCollector(garbage int) { spare(garbage, clientPercent) }

func spare(garbage int, highest uint64) {
	heapOnce.Do(func() {
		h := &heap{pages: useHugePages(2 * garbage), percent: leastPercent, highest: highest}
		if os.Getenv("GOGC") == "" {
			h.garbage = uint64(garbage)
		}
		go h.follow()
	})
}

type heap struct {
	pages            hugePages
	garbage, percent uint64
	highest          uint64 // percentage, however often it collects
	collectedAt      time.Time
}

// bound returns the highest percentage that the pace of collections justifies.
func (h *heap) bound() uint64 {
	if time.Since(h.collectedAt) < seldom {
		return min(max(2*h.percent, mostPercent), h.highest)
	}
	return max(h.percent*3/4, mostPercent)
}

// follow fits the next collection to what each has found.
func (h *heap) follow() {
	for collected := make(chan struct{}, 1); ; <-collected {
		runtime.AddCleanup(new(heap), func(c chan struct{}) { c <- struct{}{} }, collected)
		next := 100 * h.garbage / (1 + readBytes("/gc/heap/live:bytes")) / percentStep * percentStep
		if next = min(max(next, leastPercent), h.bound()); next != h.percent {
			h.percent = next
			debug.SetGCPercent(int(next))
		}
		h.collectedAt = time.Now()
		h.pages.prepare(readBytes("/gc/heap/goal:bytes"))
	}
}

func readBytes(metric string) uint64 {
	sample := []metrics.Sample{{Name: metric}}
	metrics.Read(sample)
	return sample[0].Value.Uint64()
}
