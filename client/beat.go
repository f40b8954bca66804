package client

import (
	"runtime"
	"time"

	"quayside.example/ledgerwatch/internal/loop"
	"quayside.example/ledgerwatch/internal/session"
)

// A batch of requests costs a signature here, and a verification at every replica
// that its writes reach. So a few callers are served at once, and many in beats:
// the client sleeps, hears every reply that has come, and sends all that was started.
const (
	beat      = 3 * time.Millisecond
	beatFrom  = 12 // operations under way
	calmBeats = 8  // in a row with fewer, and the beats stop
)

// NextBeat returns a channel that is closed when a busy client is about to send a
// batch, or nil if it sends each operation at once. Whoever starts many operations
// can wait for it, and loses nothing by sleeping until then.
func (c *Client) NextBeat() <-chan struct{} {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.beat
}

// announceBeat wakes those who wait for a beat, and says whether another will follow.
func (c *Client) announceBeat(another bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.beat != nil {
		close(c.beat)
	}
	if c.beat = nil; another {
		c.beat = make(chan struct{})
	} else if len(c.started) > 0 {
		signal(c.wake)
	}
}

func (c *Client) runBeat(e loop.Event) {
	c.announceBeat(true)
	e.Run(c.session.Handle)
	runtime.Gosched() // on one processor, those that were woken have yet to run
	c.take()
	if c.flush(); c.loop.Now() >= c.tickedAt+session.TickEvery-beat/2 {
		c.tick()
	}
}

// flush sends what waits, and starts or stops the beats.
func (c *Client) flush() {
	c.loop.SendAll(c.session.Flush())
	switch {
	case c.session.UnderWay() >= beatFrom:
		if c.busyFor == 0 {
			c.announceBeat(true)
			c.loop.SetBeat(beat)
			c.ticker.Stop()
		}
		c.busyFor = calmBeats
	case c.busyFor > 0:
		if c.busyFor--; c.busyFor == 0 {
			c.announceBeat(false)
			c.loop.SetBeat(0)
			c.ticker.Reset(session.TickEvery)
		}
	}
}
