package clock

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/reference"
)

const (
	leap     = reference.Time(50 * time.Millisecond) // a councillor that is further behind jumps
	mostLean = 0.0025
	fullLean = time.Millisecond // how far from its aim a councillor leans the most
)

// A course is what a keeper would like to do. It is only policy: a wrong one costs time, and breaks no promise.
type course struct {
	hasQuorum bool
	target    reference.Time // to jump to, if it is behind that
	lean      float64
	waits     bool
}

// steer follows the time that it was raised to, and what two councillors or a quorum of wall clocks have passed. It waits if it is alone ahead, and otherwise leans to the middle.
func (k *Keeper) steer(now time.Duration, wall time.Time) course {
	l := k.ownList()
	samples := k.lately(now, wall, l)
	if len(samples) < l.quorum() {
		return course{}
	}
	var numbers, walls, middles []reference.Time
	for _, s := range samples {
		numbers, walls = append(numbers, s.lower(now)), append(walls, s.Wall+reference.Time(now-s.received))
		if s.State == Serving {
			middles = append(middles, s.Number+reference.Time(now-(s.Ask.Sent+s.received)/2))
		}
	}
	slices.Sort(numbers)
	n, byWalls := k.number(now), l.below(walls)
	c := course{hasQuorum: true, target: min(max(numbers[len(numbers)-2], byWalls, k.start), reference.EndOfTime), lean: leanTo(n, middles, byWalls)}
	// One that has stopped anyway waits until the others are close, since leaning would take minutes.
	c.waits = n > c.target+span/2 || n > c.target+leap && !k.isBound(now)
	return c
}

// leanTo aims at the middle number, and a little towards the wall clocks.
func leanTo(n reference.Time, numbers []reference.Time, byWalls reference.Time) float64 {
	if len(numbers) < 3 { // a rogue could move their middle
		return 0
	}
	slices.Sort(numbers)
	middle := (numbers[len(numbers)/2] + numbers[(len(numbers)-1)/2]) / 2
	behind := middle.Sub(n) + min(max(byWalls.Sub(middle), -fullLean/2), fullLean/2)
	return mostLean * min(max(float64(behind)/float64(fullLean), -1), 1)
}
