package loop

import (
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"quayside.example/ledgerwatch/charter"
)

func TestAPauseIsNotChargedToTheFirmWhoseFrameWasBeingHandled(t *testing.T) {
	const pause = time.Hour
	s := &source{loop: &Loop{start: time.Now().Add(-pause)}, metered: true, places: make(chan struct{}, 1)}
	s.places <- struct{}{}
	s.leave(0, false)
	if !s.enterNow() {
		t.Errorf("after a pause of %v the firm is shut out until %v", pause, time.Duration(s.paidAt.Load()))
	}
}

// A firm has a connection for each of its servers and lanes, and hundreds for each client.
func TestOneFirmDecodesOnFewProcessorsAndHoldsUpNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, release := new(Loop), make(chan struct{})
		var decoding [2]atomic.Int32
		receive := func(firm charter.Firm, large bool) {
			go l.sourceOf(&charter.Member{Firm: firm, Server: true}).inTurn(large, func() { decoding[firm].Add(1); <-release })
		}
		for i := range 1000 {
			receive(0, i%2 == 0)
		}
		synctest.Wait()
		receive(1, false)
		receive(1, true)
		synctest.Wait()
		if rogue, other := int(decoding[0].Load()), decoding[1].Load(); rogue > 1+max(1, runtime.GOMAXPROCS(0)/4) || other != 2 {
			t.Errorf("%d frames of one firm are being decoded, and %d of another's two", rogue, other)
		}
		close(release)
	})
}
