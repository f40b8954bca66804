package loop

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
)

func TestSlowJobsOfOneFirmHoldUpNoOtherAndThoseOfAllHoldUpNoDefence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, release := newWorkers(2), make(chan struct{})
		defer close(release)
		begin := func(payer Payer, jobs int) int32 {
			var begun atomic.Int32
			for range jobs {
				go w.run(payer, func() { begun.Add(1); <-release })
			}
			synctest.Wait()
			return begun.Load()
		}
		if rogue, other := begin(ForFirm(0), 100), begin(ForFirm(1), 100); rogue != 1 || other != 1 {
			t.Errorf("of two workers the first firm has %d, and the second %d", rogue, other)
		}
		if begin(Own, 1) != 0 || begin(Defence, 2) != 1 {
			t.Error("the third worker is not kept for answers to challenges")
		}
	})
}
