package loop

import (
	"testing"
	"time"

	"quayside.example/ledgerwatch/internal/tuning"
)

// queueing is the load of a process that takes turns of 200 µs on a processor which is busy for that share of the time.
func queueing(share float64) tuning.Load {
	const waking = 35 * time.Microsecond // even an idle processor takes at least that long, in a virtual machine
	share = min(share, 0.99)
	return tuning.Load{Demand: 2, Wait: waking + time.Duration(float64(200*time.Microsecond)*share*share/(1-share))}
}

func TestAProcessThatFillsItsProcessorsBatchesThoughItNeverWaits(t *testing.T) {
	p := Pace{}
	for now := time.Duration(0); now < 5*time.Second; now += readLoadEvery {
		p.note(now, tuning.Load{Use: 0.9})
	}
	if p.round != longestRound {
		t.Errorf("a round is %v", p.round)
	}
}

// The machine here has some work that no batching saves, and some for each batch.
func TestThePaceSettlesWithoutSwinging(t *testing.T) {
	p, now := Pace{}, time.Duration(0)
	for _, c := range []struct {
		work, batchMillis float64
		least, most       time.Duration
	}{
		{0.1, 0.1, 0, 0},
		{0.25, 1, 6 * time.Millisecond, 6 * time.Millisecond},
		{0.9, 1, longestRound, longestRound},
		{0.1, 0.1, 0, 0},
	} {
		for began := now; now < began+6*time.Second; now += time.Millisecond {
			if p.due(now) {
				p.note(now, queueing(c.work+c.batchMillis/(1000*max(p.round, leastWanted).Seconds())))
			}
			if got := p.round; now >= began+2*time.Second && (got < c.least || got > c.most) {
				t.Fatalf("%+v: a round is %v after %v", c, got, now-began)
			}
		}
	}
}

func TestThePaceFollowsASurgeAtOnceButNotABurst(t *testing.T) {
	p, now := Pace{}, time.Duration(0)
	run := func(share float64, lasts time.Duration) {
		for end := now + lasts; now < end; {
			if now += time.Millisecond; p.due(now) {
				p.note(now, queueing(share))
			}
		}
	}
	run(0.2, time.Minute)
	if run(1, 50*time.Millisecond); p.round > shortestRound {
		t.Errorf("after a burst of 50 ms, a round is %v", p.round)
	}
	run(0.2, time.Second)
	if run(1, 100*time.Millisecond); p.round < longestRound/2 {
		t.Errorf("100 ms into a surge, a round is %v", p.round)
	}
}

func TestAProcessThatAsksLittleKeepsShortRoundsOnAFullMachine(t *testing.T) {
	var p Pace
	for now := time.Duration(0); now < 5*time.Second; now += readLoadEvery {
		p.note(now, tuning.Load{Wait: time.Millisecond, Demand: 0.4})
	}
	if p.round != longestRound/2 {
		t.Errorf("a round is %v", p.round)
	}
}
