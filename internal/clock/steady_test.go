package clock_test

import (
	"testing"
	"time"

	"quayside.example/ledgerwatch/internal/clock"
	"quayside.example/ledgerwatch/reference"
)

func TestSteadyTimeTakesInEachJumpATermLater(t *testing.T) {
	const term, m, h = time.Hour, time.Minute, time.Hour
	start, steady := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC), new(clock.Steady)
	for _, step := range []struct{ now, lead, want time.Duration }{
		{0, 5 * h, 0}, // the lead that it finds counts as a jump
		{59 * m, 5 * h, 0},
		{60 * m, 5 * h, 5 * h},
		{70 * m, 7 * h, 5 * h},
		{100 * m, 30 * h, 5 * h},
		{130 * m, 30 * h, 7 * h},
		{160 * m, 30 * h, 30 * h},
	} {
		wall := start.Add(step.now)
		if got := steady.Read(step.now, wall, reference.TimeOf(wall.Add(step.lead)), term).Wall().Sub(wall); got != step.want {
			t.Errorf("at %v it is %v ahead, and should be %v", step.now, got, step.want)
		}
	}
}
