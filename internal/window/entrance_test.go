package window_test

import (
	"testing"
	"time"

	"quayside.example/ledgerwatch/internal/window"
)

// A busyClient spends 100 µs on each call that it takes.
type busyClient struct {
	entrance    window.Entrance[struct{}]
	now, freeAt time.Duration
}

const clientCapacity = 10 // calls in a millisecond

type fates struct {
	taken, refused, stale int
	longestWait           time.Duration
}

// offer has so many calls come in each millisecond, from callers that let no more than a pool of them wait.
func (c *busyClient) offer(d time.Duration, calls, pool int) (got fates) {
	const timeout = 10 * time.Second
	for range d / time.Millisecond {
		c.now += time.Millisecond
		for range min(calls, pool-c.entrance.Len()) {
			if c.entrance.Came(c.now); !c.entrance.Sheds(timeout) {
				c.entrance.Add(window.Entry[struct{}]{At: c.now, Timeout: timeout})
			} else {
				got.refused++
			}
		}
		if c.now < c.freeAt {
			continue
		}
		round := c.entrance.Take(nil, c.now)
		c.freeAt = c.now + time.Duration(len(round))*time.Millisecond/clientCapacity
		for _, e := range round {
			if got.longestWait = max(got.longestWait, c.now-e.At); e.IsStale(c.now) {
				got.stale++
			} else {
				got.taken++
			}
		}
	}
	return got
}

const noPool = 1 << 30

func TestAnEntranceRefusesOnlyTheExcessAndStaysShort(t *testing.T) {
	for _, pool := range []int{noPool, 8192} {
		for _, calls := range []int{clientCapacity * 3 / 2, 3 * clientCapacity} {
			var c busyClient
			c.offer(time.Second, clientCapacity/2, pool)
			first, later := c.offer(5*time.Second, calls, pool), c.offer(5*time.Second, calls, pool)
			if first.stale > 0 || min(first.taken, later.taken) < 4500*clientCapacity || later.longestWait > 250*time.Millisecond {
				t.Errorf("offered %d from a pool of %d: %+v, and then %+v", calls, pool, first, later)
			}
			c.offer(time.Second, clientCapacity*2/3, pool)
			if after := c.offer(time.Second, clientCapacity*2/3, pool); after.refused > 0 || after.longestWait > time.Millisecond {
				t.Errorf("a second after that: %+v", after)
			}
		}
	}
}

func TestAnEntranceTakesABurstAndWhatAStallHasPiledUp(t *testing.T) {
	const load = clientCapacity * 2 / 3
	var c busyClient
	c.offer(time.Minute, 0, noPool)
	if got := c.offer(100*time.Millisecond, 300, noPool); got.refused > 0 {
		t.Errorf("of a burst: %+v", got)
	}
	c.offer(5*time.Second, 0, noPool)
	c.offer(time.Second, load, noPool)
	c.freeAt += 3 * time.Second
	if got := c.offer(10*time.Second, load, noPool); got.refused+got.stale > 0 {
		t.Errorf("after a stall: %+v", got)
	}
}

// H1760. A stopped process admits nothing, so its pile comes afterwards. H1761. A call that sat out the pause has spent over half of its time.
func TestAnEntranceTakesWhatAPauseOfTheWholeProcessHasPiledUp(t *testing.T) {
	const load, pause = clientCapacity * 2 / 3, 3 * time.Second
	for _, waiting := range []struct {
		timeouts []time.Duration
		expired  int
	}{{nil, 0}, {[]time.Duration{5 * time.Second}, 0}, {[]time.Duration{time.Second}, 1}} {
		var c busyClient
		c.offer(time.Second, load, noPool)
		for _, timeout := range waiting.timeouts {
			c.entrance.Add(window.Entry[struct{}]{At: c.now, Timeout: timeout})
		}
		c.now += pause
		pile, later := c.offer(pause/100, 100*load, noPool), c.offer(10*time.Second, load, noPool)
		if pile.refused+later.refused > 0 || pile.stale+later.stale != waiting.expired {
			t.Errorf("with %v waiting in the pause: %+v, and then %+v", waiting.timeouts, pile, later)
		}
	}
}

// H1560. Each of a gateway's HTTP connections has one call waiting, and would make another at once if it were refused.
func TestAnEntranceHasRoomForAStandingQueueThatIsServedInTime(t *testing.T) {
	const connections, timeout = 6000, 10 * time.Second
	var e window.Entrance[struct{}]
	for now := time.Second; now < time.Minute; now += 200 * time.Millisecond {
		for e.Len() < connections {
			if e.Came(now); !e.HasRoom(timeout) {
				t.Fatalf("after %v, a call is refused behind %d others", now, e.Len())
			}
			e.Add(window.Entry[struct{}]{At: now, Timeout: timeout})
		}
		e.Take(nil, now)
	}
	if e.HasRoom(2 * time.Second) {
		t.Error("a call has room that would run out of time")
	}
}

// An overload leaves the latency high, and only answers lower it.
func TestAnEntranceOpensAgainThoughTheLatencyIsStale(t *testing.T) {
	var c busyClient
	c.offer(time.Second, clientCapacity/2, noPool)
	c.offer(5*time.Second, 3*clientCapacity, noPool)
	c.entrance.Latency = time.Minute
	c.offer(2*time.Second, clientCapacity/2, noPool)
	if after := c.offer(time.Second, clientCapacity/2, noPool); after.refused > 0 {
		t.Errorf("two seconds after the overload: %+v", after)
	}
}
