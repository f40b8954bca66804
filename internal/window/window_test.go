package window_test

import (
	"testing"
	"time"

	"quayside.example/ledgerwatch/internal/window"
)

var limits = window.Limits{Spare: 4, Burst: 1024, Target: 250 * time.Millisecond}

// A sender has a call to send at each interval from its start on, and drops it if there is no room.
type sender struct {
	from, every time.Duration

	window        window.Window
	served, drops int // in the second half of the run, as is slowest
	slowest       time.Duration
}

// share has senders use one queue, which answers a call in each millisecond, for two minutes.
func share(roundTrip time.Duration, senders ...*sender) {
	const step, length = 250 * time.Microsecond, 2 * time.Minute
	type call struct {
		*sender
		window.Ticket
	}
	var queue []call
	for _, s := range senders {
		s.window = window.New(limits)
	}
	for now := step; now < length; now += step {
		for _, s := range senders {
			if now == length/2 {
				s.served, s.drops, s.slowest = 0, 0, 0
			}
			switch {
			case now < s.from || now%s.every != 0:
			case s.window.Room() > 0:
				queue = append(queue, call{s, s.window.Take(1, now)})
			default:
				s.drops++
			}
		}
		if now%time.Millisecond == 0 && len(queue) > 0 && now >= queue[0].At+roundTrip {
			c := queue[0]
			c.window.Give(1)
			c.window.Answered(c.Ticket, 1, now)
			queue, c.served, c.slowest = queue[1:], c.served+1, max(c.slowest, now-c.At)
		}
	}
}

func TestAFloodFillsTheServerButNotItsQueue(t *testing.T) {
	for _, roundTrip := range []time.Duration{time.Millisecond, 100 * time.Millisecond, 400 * time.Millisecond} {
		s := &sender{every: 250 * time.Microsecond}
		if share(roundTrip, s); s.served < 57_000 || s.slowest > max(3*roundTrip, limits.Target)*5/4 {
			t.Errorf("with a round trip of %v, %d of 60,000 were served, and one took %v", roundTrip, s.served, s.slowest)
		}
	}
}

func TestTwoFloodsGetTheSameAndALightSenderAllThatItAsks(t *testing.T) {
	first, late := &sender{every: 250 * time.Microsecond}, &sender{from: 20 * time.Millisecond, every: 500 * time.Microsecond}
	light := &sender{every: 20 * time.Millisecond}
	share(2*time.Millisecond, first, late, light)
	if 2*max(first.served, late.served) > 3*min(first.served, late.served) || light.drops > 0 {
		t.Errorf("the floods had %d and %d served, and the light sender dropped %d", first.served, late.served, light.drops)
	}
}

func TestCallsThatAreTurnedAwayTogetherCountOnce(t *testing.T) {
	w := window.New(limits)
	ticket := w.Take(100, time.Second)
	for range 100 {
		w.TurnedAway(ticket, 2*time.Second)
		w.Give(1)
	}
	if w.Room() != 50 {
		t.Errorf("there is room for %d", w.Room())
	}
}

func TestSlowAnswersToFewCallsDoNotLengthenTheTarget(t *testing.T) {
	w, now := window.New(limits), time.Second
	for range 100 {
		ticket := w.Take(1, now)
		now += time.Second
		w.Give(1)
		w.Answered(ticket, 1, now)
	}
	ticket := w.Take(100, now)
	w.Give(100)
	if w.Answered(ticket, 100, now+time.Second); w.Room() >= 100 {
		t.Errorf("100 calls took a second, and there is room for %d", w.Room())
	}
}
