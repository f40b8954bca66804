package clock

import (
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/reference"
)

func TestOnePollPutsAReaderRightWhoseTimerStoodStill(t *testing.T) {
	for _, stood := range []time.Duration{10 * time.Millisecond, time.Second, time.Hour} {
		c, _ := chartertest.New(4, 4, 1, 1)
		r := NewReader(c, GatewayPace, 1)
		poll := func(now, truth time.Duration) {
			ask, councillors := r.Poll(now)
			for _, id := range councillors {
				r.Hear(now+time.Millisecond, id, Exactly(ask, c, reference.Time(truth)))
			}
		}
		poll(0, time.Minute)
		truth := time.Minute + GatewayPace + stood
		poll(GatewayPace, truth)
		if latest, ok := r.Latest(GatewayPace + time.Millisecond); !ok || latest < reference.Time(truth) {
			t.Errorf("after %v: latest is %v behind (known: %v)", stood, truth-time.Duration(latest), ok)
		}
	}
}
