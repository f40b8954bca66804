package client

import (
	"runtime"
	"time"

	"quayside.example/ledgerwatch/internal/loop"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/trial"
)

// A batch of requests costs a signature here, and a verification at every replica that its
// writes reach. So a few callers are served at once, and many in batches: the client sleeps
// for the batch interval, hears every reply that has come, and sends all that was started.
const (
	// The batch interval lies between these, by the machine's load.
	shortestInterval, longestInterval = 700 * time.Microsecond, 5 * time.Millisecond

	busyFrom = 12                    // operations under way
	calmFor  = 24 * time.Millisecond // with fewer, and batching stops
)

var tBusy = trial.Int("BUSY", busyFrom, true)

// NextBatch returns a channel that is closed when a busy client is about to send a
// batch, or nil if it sends each operation at once. Whoever starts many operations
// can wait for it, and loses nothing by sleeping until then.
func (c *Client) NextBatch() <-chan struct{} {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.nextBatch
}

// announceBatch wakes those who wait for a batch, and says whether another will follow.
func (c *Client) announceBatch(another bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.nextBatch != nil {
		close(c.nextBatch)
	}
	if c.nextBatch = nil; another {
		c.nextBatch = make(chan struct{})
	} else if len(c.started) > 0 {
		signal(c.wake)
	}
}

// runSweep hears a sweep's replies, and sends a batch if one is due. There may be several sweeps in an interval.
func (c *Client) runSweep(e loop.Event) {
	defer trial.Since("run", time.Now())
	trial.Note("T", c.interval)
	if c.loop.Now() < c.batchedAt+c.interval*2/3 {
		e.Run(c.session.Handle)
		return
	}
	c.batchedAt = c.loop.Now()
	c.announceBatch(true)
	e.Run(c.session.Handle)
	runtime.Gosched() // on one processor, those that were woken have yet to run
	c.take()
	if c.flush(); c.loop.Now() >= c.tickedAt+session.TickEvery-c.interval/2 {
		c.tick()
	}
}

// flush sends what waits, and starts or stops batching.
func (c *Client) flush() {
	c.loop.SendSoon(c.session.Flush())
	now, was := c.loop.Now(), c.interval
	if c.session.UnderWay() >= tBusy {
		c.busyUntil = now + calmFor
	}
	if c.interval = 0; now < c.busyUntil {
		c.interval = c.intervals.Interval(now)
	}
	c.loop.SetInterval(c.interval)
	switch {
	case was == 0 && c.interval != 0:
		c.announceBatch(true)
		c.ticker.Stop()
	case was != 0 && c.interval == 0:
		c.announceBatch(false)
		c.ticker.Reset(session.TickEvery)
	}
}
