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
