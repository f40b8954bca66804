package window_test

import (
	"testing"
	"time"

	"quayside.example/ledgerwatch/internal/window"
)

// H1762. A new epoch's wide window empties the queue, and its leader is then silent for a moment.
func TestAShortPauseTakesNothingFromALongOne(t *testing.T) {
	const piled = 3000
	var b window.Backlog
	b.Resumed(3*time.Second, piled, 3*time.Second)
	b.Emptied(3 * time.Second)
	b.Resumed(time.Second/2, piled/10, 3500*time.Millisecond)
	if !b.Admits(piled, 2*time.Second, 10*time.Second, false, 6*time.Second) {
		t.Error("a call is refused while the first pause's pile drains")
	}
}

// H1762.
func TestAPauseRefusesNoCallThatWouldBeAdmittedWithoutIt(t *testing.T) {
	const rate = 1000
	for _, pause := range []time.Duration{0, time.Second} {
		var b window.Backlog
		b.Resumed(pause, 0, time.Second)
		b.Served(2*rate, 2*time.Second)
		if !b.Admits(rate*5/4, time.Second/2, 10*time.Second, false, 2*time.Second) {
			t.Errorf("a call is refused after a pause of %v", pause)
		}
	}
}
