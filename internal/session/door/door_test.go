package door_test

import (
	"cmp"
	"testing"
	"time"

	"quayside.example/ledgerwatch/internal/session/door"
)

const step, turn = 10 * time.Millisecond, 100 * time.Millisecond

// A queue serves one in each turn, unless it has stopped.
type queue struct {
	door.Door
	now              time.Duration
	waiting, refused int
	isStopped        bool
	timeout          time.Duration // 10 s if it is 0
}

func (q *queue) come() {
	if q.Admits(door.Load{Waiting: q.waiting, All: q.waiting}, cmp.Or(q.timeout, 10*time.Second), q.now) {
		q.waiting++
	} else {
		q.refused++
	}
}

// run has some callers that wait for their answers, and others that come at an interval, unless that is 0.
func (q *queue) run(length time.Duration, callers int, interval time.Duration) {
	for end := q.now + length; q.now < end; q.now += step {
		if q.now%turn == 0 && q.waiting > 0 && !q.isStopped {
			q.waiting--
			q.Served(q.now)
		}
		for range callers - q.waiting {
			q.come()
		}
		if interval > 0 && q.now%interval == 0 {
			q.come()
		}
	}
}

func TestAFloodIsKeptShortAndLeavesNothingBehind(t *testing.T) {
	q := &queue{}
	if q.run(2500*time.Millisecond, 0, 3*step); q.refused == 0 {
		t.Fatal("nothing is refused yet")
	}
	if q.run(6*time.Second, 0, 3*step); q.waiting == 0 || q.waiting > 4 {
		t.Fatal(q.waiting, "wait in the flood")
	}
	q.run(time.Second, 0, 2*turn)
	q.refused = 0
	if q.run(10*time.Second, 0, 2*turn); q.refused > 0 || q.waiting > 1 {
		t.Errorf("after the flood %d are refused, and %d wait", q.refused, q.waiting)
	}
}

func TestAPoolThatGrowsIsNotRefused(t *testing.T) {
	q := &queue{}
	for _, callers := range []int{16, 32, 64} {
		q.run(5*time.Second, callers, 0)
	}
	if q.refused > 0 {
		t.Error(q.refused, "are refused")
	}
}

func TestWhatAStallPilesUpIsNotRefused(t *testing.T) {
	q := &queue{}
	q.run(3*time.Second, 4, 0)
	q.isStopped = true
	q.run(6*time.Second, 0, 2*turn)
	q.isStopped = false
	if q.run(10*time.Second, 0, 2*turn); q.refused > 0 {
		t.Error(q.refused, "are refused")
	}
}

func TestAPoolThatFollowsAFloodIsServedAgain(t *testing.T) {
	q := &queue{}
	q.run(5*time.Second, 0, 3*step)
	q.run(4*time.Second, 32, 0)
	q.refused = 0
	if q.run(time.Minute, 32, 0); q.refused > 0 {
		t.Error(q.refused, "are refused")
	}
}

func TestAPoolThatGrowsLikeAFloodIsSoonServedAgain(t *testing.T) {
	q := &queue{}
	for callers := range 60 {
		q.run(5*step, callers, 0)
	}
	q.run(time.Second, 60, 0)
	q.refused = 0
	if q.run(time.Minute, 60, 0); q.refused > 0 {
		t.Error(q.refused, "are refused")
	}
}

func TestAFloodWithLittleTimeIsKeptShortToo(t *testing.T) {
	q := &queue{timeout: time.Second}
	if q.run(6*time.Second, 0, 3*step); q.waiting == 0 || q.waiting > 4 {
		t.Error(q.waiting, "wait in the flood")
	}
}

func TestBurstsThatFollowAFloodAreServedAgain(t *testing.T) {
	q := &queue{}
	bursts := func(seconds int) {
		for range seconds {
			for range 6 {
				q.come()
			}
			q.run(time.Second, 0, 0)
		}
	}
	q.run(8*time.Second, 0, 3*step)
	bursts(3)
	q.refused = 0
	if bursts(30); q.refused > 0 {
		t.Error(q.refused, "are refused")
	}
}
