package window_test

import (
	"testing"
	"time"

	"quayside.example/ledgerwatch/internal/window"
)

// A hundred calls leave in each second, and each is answered after 2.2 s, however many there are.
func TestAWayOfOverTwoSecondsIsNoOverload(t *testing.T) {
	const every, takes = 10 * time.Millisecond, 2200 * time.Millisecond
	b, held := window.NewBound(), 0
	var flying []window.Ticket
	for now := every; now < time.Minute; now += every {
		for ; len(flying) > 0 && now-flying[0].At >= takes; flying = flying[1:] {
			b.Answered(flying[0], flying[0].At+10*time.Second, now)
			b.Give()
		}
		if b.Room(now) > 0 {
			flying = append(flying, b.Take(now))
		} else if now > 30*time.Second {
			held++
		}
	}
	if held > 0 {
		t.Errorf("in the second half of a minute, %d calls had no room", held)
	}
}
