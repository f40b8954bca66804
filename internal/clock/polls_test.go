package clock

import (
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/reference"
)

// Replies that come too late to give the time are a sign of a full network, to which more polls only add.
func TestLateRepliesBringNoMorePolls(t *testing.T) {
	c, _ := chartertest.New(4, 4, 1, 1)
	pollsWith := func(roundTrip time.Duration) int {
		r, polls := NewReader(c, ServerPace, 1), 0
		var unanswered []Ask
		for now := time.Duration(0); now < time.Minute; now += 10 * time.Millisecond {
			for ; len(unanswered) > 0 && now-unanswered[0].Sent >= roundTrip; unanswered = unanswered[1:] {
				for _, id := range c.Councillors() {
					r.Hear(now, id, Exactly(unanswered[0], c, reference.Time(time.Hour+now-roundTrip/2)))
				}
			}
			if ask, councillors := r.Poll(now); len(councillors) > 0 {
				unanswered, polls = append(unanswered, ask), polls+1
			}
		}
		return polls
	}
	if quick, late := pollsWith(10*time.Millisecond), pollsWith(3*time.Second); late > quick {
		t.Errorf("late replies bring %d polls, against %d", late, quick)
	}
}
