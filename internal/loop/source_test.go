package loop

import (
	"testing"
	"time"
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
