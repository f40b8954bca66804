package window_test

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/internal/window"
)

// A boundedClient takes calls from its entrance as its bound allows. They pass a link in order, and are answered a delay later.
type boundedClient struct {
	entrance window.Entrance[struct{}]
	now      time.Duration

	capacity int // of the link, in calls a second
	delay    time.Duration
	timeout  time.Duration
	stopped  int // of each ten calls, so many are for a shard that answers none
	far      int // and so many for one that answers after farDelay

	sent     int
	freeAt   time.Duration // the link
	inFlight []flight      // by their ends
	tooLate  []flight      // that will be answered after their time-outs, in order
}

const farDelay = 2200 * time.Millisecond

type flight struct {
	window.Ticket
	cameAt, endsAt time.Duration
	isAnswered     bool
}

func newBoundedClient(capacity int, delay time.Duration) *boundedClient {
	c := &boundedClient{now: time.Second, capacity: capacity, delay: delay, timeout: 5 * time.Second}
	c.entrance.Bound = window.NewBound()
	return c
}

type outcomes struct {
	served, refused, refusedLate, timedOut int
	slowest                                time.Duration // of those served
}

func (o outcomes) failed() int { return o.refused + o.refusedLate + o.timedOut }

// offer has calls come at a rate, and returns the outcomes of that time.
func (c *boundedClient) offer(d time.Duration, perSecond int) (got outcomes) {
	const step = 10 * time.Millisecond
	for range d / step {
		c.now += step
		c.hear(&got)
		for range perSecond / int(time.Second/step) {
			if c.entrance.Came(c.now); c.entrance.Sheds(c.timeout) {
				got.refused++
			} else {
				c.entrance.Add(window.Entry[struct{}]{At: c.now, Timeout: c.timeout})
			}
		}
		for isBehind := true; isBehind; isBehind = c.entrance.IsBehind() {
			for _, e := range c.entrance.Take(nil, c.now) {
				if e.IsStale(c.now) {
					got.refusedLate++
				} else {
					c.send(e.At)
				}
			}
		}
	}
	return got
}

func (c *boundedClient) send(cameAt time.Duration) {
	f := flight{Ticket: c.entrance.Bound.Take(c.now), cameAt: cameAt, endsAt: cameAt + c.timeout}
	if c.sent++; c.sent%10 < c.far {
		f.isAnswered, f.endsAt = true, c.now+farDelay
	} else if c.sent%10 >= c.stopped {
		c.freeAt = max(c.freeAt, c.now) + time.Second/time.Duration(c.capacity)
		f.isAnswered, f.endsAt = c.freeAt+c.delay < f.endsAt, min(f.endsAt, c.freeAt+c.delay)
		if !f.isAnswered {
			c.tooLate = append(c.tooLate, flight{Ticket: f.Ticket, cameAt: cameAt, endsAt: c.freeAt + c.delay})
		}
	}
	place, _ := slices.BinarySearchFunc(c.inFlight, f.endsAt+1, func(f flight, at time.Duration) int { return cmp.Compare(f.endsAt, at) })
	c.inFlight = slices.Insert(c.inFlight, place, f)
}

func (c *boundedClient) hear(got *outcomes) {
	for ; len(c.tooLate) > 0 && c.tooLate[0].endsAt <= c.now; c.tooLate = c.tooLate[1:] {
		c.entrance.Bound.Answered(c.tooLate[0].Ticket, c.tooLate[0].cameAt+c.timeout, c.now)
	}
	for ; len(c.inFlight) > 0 && c.inFlight[0].endsAt <= c.now; c.inFlight = c.inFlight[1:] {
		f := c.inFlight[0]
		if c.entrance.Bound.Give(); !f.isAnswered {
			got.timedOut++
			continue
		}
		c.entrance.Bound.Answered(f.Ticket, f.cameAt+c.timeout, c.now)
		got.served, got.slowest = got.served+1, max(got.slowest, c.now-f.cameAt)
	}
}

func TestAFullLinkStaysUsefulAndRecovers(t *testing.T) {
	for _, capacity := range []int{200, 1000, 20_000} {
		for _, tenths := range []int{15, 30, 100} {
			c, flood := newBoundedClient(capacity, 20*time.Millisecond), capacity*tenths/10
			c.offer(2*time.Second, capacity/2)
			c.offer(15*time.Second, flood)
			during := c.offer(10*time.Second, flood)
			if during.served < 9*capacity || during.refusedLate+during.timedOut > 0 || during.slowest > time.Second {
				t.Errorf("offered %d a second of %d: %+v", flood, capacity, during)
			}
			c.offer(2*time.Second, capacity/2)
			if after := c.offer(time.Second, capacity/2); after.failed() > 0 || after.slowest > 50*time.Millisecond {
				t.Errorf("two seconds after %d a second of %d: %+v", flood, capacity, after)
			}
		}
	}
}

func TestAFullLinkStaysUsefulWithShortTimeOuts(t *testing.T) {
	for _, timeout := range []time.Duration{400 * time.Millisecond, time.Second, 2 * time.Second} {
		for _, flood := range []int{3000, 10_000} {
			c := newBoundedClient(1000, 20*time.Millisecond)
			c.timeout = timeout
			c.offer(2*time.Second, 500)
			c.offer(10*time.Second, flood)
			if got := c.offer(10*time.Second, flood); got.served < 9000 || got.timedOut > 0 {
				t.Errorf("offered %d a second, with time-outs of %v: %+v", flood, timeout, got)
			}
		}
	}
}

func TestTheBoundFollowsALinkThatNarrows(t *testing.T) {
	c := newBoundedClient(10_000, 20*time.Millisecond)
	c.offer(5*time.Second, 5000)
	c.capacity = 500
	c.offer(15*time.Second, 5000)
	if got := c.offer(10*time.Second, 5000); got.served < 4500 || got.timedOut > 0 || got.slowest > time.Second {
		t.Errorf("%+v", got)
	}
}

func TestLatenessThatIsNoQueueRefusesNothing(t *testing.T) {
	for _, millis := range []int{400, 550, 800, 1000} {
		for _, load := range []int{100, 2000} {
			c := newBoundedClient(100_000, 20*time.Millisecond)
			c.offer(2*time.Second, load)
			c.delay = time.Duration(millis) * time.Millisecond
			onset, later := c.offer(10*time.Second, load), c.offer(20*time.Second, load)
			if onset.failed()+later.failed() > 0 || later.slowest > c.delay+20*time.Millisecond {
				t.Errorf("at %d a second, with answers after %v: %+v, and then %+v", load, c.delay, onset, later)
			}
		}
	}
}

func TestALongWayTakesAStepInTheLoadAtOnce(t *testing.T) {
	for _, millis := range []int{300, 450, 800} {
		for _, timeout := range []time.Duration{time.Second, 5 * time.Second} {
			c := newBoundedClient(100_000, time.Duration(millis)*time.Millisecond)
			c.timeout = timeout
			c.offer(5*time.Second, 100)
			if got := c.offer(10*time.Second, 3000); got.failed() > 0 || got.slowest > c.delay+20*time.Millisecond {
				t.Errorf("with answers after %v, and time-outs of %v: %+v", c.delay, timeout, got)
			}
		}
	}
}

func TestStoppedShardsHoldUpNoOthers(t *testing.T) {
	for _, stopped := range []int{1, 9, 10} {
		c := newBoundedClient(100_000, 20*time.Millisecond)
		c.offer(2*time.Second, 5000)
		c.stopped = stopped
		during := c.offer(10*time.Second, 5000)
		c.stopped = 0
		after := c.offer(10*time.Second, 5000)
		if during.refused+during.refusedLate+after.refused+after.refusedLate > 0 || during.slowest > 50*time.Millisecond {
			t.Errorf("with %d tenths stopped: %+v, and then %+v", stopped, during, after)
		}
	}
}

// The overload has left the bound narrow.
func TestABurstIsServedAtFullSpeedAfterARest(t *testing.T) {
	c := newBoundedClient(200, 50*time.Millisecond)
	c.offer(10*time.Second, 1000)
	c.offer(5*time.Second, 0)
	c.capacity = 20_000
	c.offer(10*time.Millisecond, 1_000_000)
	if got := c.offer(600*time.Millisecond, 0); got.served != 10_000 {
		t.Errorf("%+v", got)
	}
}

func TestLateShardsHoldUpNoQuickOnes(t *testing.T) {
	c := newBoundedClient(100_000, 20*time.Millisecond)
	c.offer(2*time.Second, 1000)
	c.far = 7
	for range 100 {
		if c.offer(100*time.Millisecond, 1000); c.entrance.Len() > 0 {
			t.Fatalf("at %v, %d calls wait", c.now, c.entrance.Len())
		}
	}
}

// H3242. The bound lets the first second of a flood through, and then nothing until that has drained.
func TestAFloodIsRefusedAtTheDoorFromItsStart(t *testing.T) {
	for _, capacity := range []int{1000, 5000} {
		c := newBoundedClient(capacity, 20*time.Millisecond)
		c.offer(2*time.Second, capacity*7/10)
		if got := c.offer(10*time.Second, 3*capacity); got.served < 9*capacity || got.refusedLate+got.timedOut > 0 {
			t.Errorf("with a capacity of %d: %+v", capacity, got)
		}
	}
}
