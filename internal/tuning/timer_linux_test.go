package tuning

import (
	"io"
	"runtime"
	"runtime/pprof"
	"sync"
	"testing"
)

// The profiler's and the collector's signals arrive while the kernel's code runs on a goroutine's stack.
func TestTheQuickTimerIsTheKernelsOwn(t *testing.T) {
	if err := pprof.StartCPUProfile(io.Discard); err == nil {
		defer pprof.StopCPUProfile()
	}
	read := quickestRawTimer()
	var readers sync.WaitGroup
	for range 4 {
		readers.Go(func() {
			for range 50 {
				before, last := askKernel(), read()
				for range 5000 {
					last = max(last, read())
				}
				if first, after := read(), askKernel(); last < before || first < last || after < first {
					t.Errorf("read %v and then %v, between the kernel's %v and %v", last, first, before, after)
				}
			}
		})
	}
	for range 20 {
		runtime.GC()
	}
	readers.Wait()
}

func BenchmarkTimer(b *testing.B) {
	for read := StartTimer(); b.Loop(); {
		read()
	}
}
