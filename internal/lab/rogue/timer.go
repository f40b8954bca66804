package rogue

import (
	"sync"
	"sync/atomic"
	"time"
)

// A wrongTimer makes timers run at some rate, which may change. At 0 they stand still, and none ever goes back.
type wrongTimer struct{ rate atomic.Pointer[float64] }

func (w *wrongTimer) bend(timer func() time.Duration) func() time.Duration {
	var mu sync.Mutex
	var last, shown time.Duration
	return func() time.Duration {
		mu.Lock()
		defer mu.Unlock()
		now := timer()
		last, shown = now, shown+time.Duration(float64(now-last)**w.rate.Load())
		return shown
	}
}
