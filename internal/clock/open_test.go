package clock_test

import (
	"testing"
	"time"

	"quayside.example/ledgerwatch/internal/knownbug"
)

// The councillor hears a quorum until its timer races, and afterwards.
func TestACouncillorWhoseTimerRanFastWhileCutOffSoonCountsAgain(t *testing.T) {
	knownbug.Open(t, "fast-timer-behind-a-cut", "has had no latest")
	u := settled(t)
	k := u.keepers[0]
	setRate := func(rate float64) { k.began, k.rate = u.now-time.Duration(float64(k.timer())/rate), rate }
	for _, other := range u.keepers[1:] {
		k.isCutFrom[other.id] = true
	}
	setRate(2)
	u.play(time.Minute)
	setRate(1)
	clear(k.isCutFrom)
	u.play(5 * time.Second)
	for _, other := range u.keepers[1:4] {
		other.kill()
	}
	u.play(10 * time.Second)
	u.mustBeAhead(0)
}

// No timer is wrong. A councillor that has just restarted is bound by no promise, so it follows the wall clocks at once.
// They are set right before the others' promises have run out. If all restart then, the others cannot even remember them.
func TestOneCouncillorMayBeAbsentAfterMostClocksWereBrieflyAhead(t *testing.T) {
	for name, allRestart := range map[string]bool{"one restarts": false, "then all restart": true} {
		t.Run(name, func(t *testing.T) {
			knownbug.Open(t, "one-councillor-jumps-alone", "has had no latest for 1m0s")
			u := newUnion(t, 1, 4)
			u.play(5 * time.Second)
			u.keepers[0].start()
			u.play(1500 * ms)
			for _, k := range u.keepers[:3] {
				k.skew = time.Hour
			}
			u.play(time.Second)
			for _, k := range u.keepers {
				if k.skew = 0; allRestart {
					k.start()
				}
			}
			u.play(10 * time.Second)
			u.awaitTime(0)
			u.keepers[3].kill()
			u.play(5 * time.Second)
			u.awaitTime(time.Minute)
		})
	}
}
