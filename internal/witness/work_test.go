package witness

import (
	"testing"
	"time"

	"quayside.example/ledgerwatch/internal/docket"
)

type clock struct {
	docket.Host
	now time.Duration
}

func (c *clock) Now() time.Duration { return c.now }

func TestAPauseDuringOneTaskDoesNotDelayTheNext(t *testing.T) {
	c, isDone := new(clock), false
	k := work{host: c}
	k.add(lane{cause: excerpt}, task{do: func() { c.now += time.Minute }})
	k.add(lane{cause: challenge}, task{do: func() { isDone = true }})
	k.run()
	if k.run(); !isDone {
		t.Error("the challenge still waits")
	}
}
