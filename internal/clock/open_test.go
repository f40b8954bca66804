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

func TestOneCouncillorMayBeAbsentAfterMostClocksWereBrieflyAhead(t *testing.T) {
	knownbug.Open(t, "one-councillor-jumps-alone", "has had no latest for 1m0s")
	u := brieflyAhead(t)
	u.mustBearAnAbsence()
}

// After a restart the others cannot even remember the wrong clocks.
func TestOneCouncillorMayBeAbsentAfterAllRestartedAmidWrongClocks(t *testing.T) {
	knownbug.Open(t, "one-councillor-jumps-alone", "has had no latest for 1m0s")
	u := brieflyAhead(t)
	for _, k := range u.keepers {
		k.start()
	}
	u.mustBearAnAbsence()
}

// brieflyAhead returns four councillors, three of whose wall clocks have just been an hour ahead for a second.
// The first had restarted and was bound by no promise, so it followed them at once. The others' promises have yet to run out.
func brieflyAhead(t *testing.T) *union {
	u := newUnion(t, 1, 4)
	u.play(5 * time.Second)
	u.keepers[0].start()
	u.play(1500 * ms)
	for _, k := range u.keepers[:3] {
		k.skew = time.Hour
	}
	u.play(time.Second)
	for _, k := range u.keepers {
		k.skew = 0
	}
	return u
}

func (u *union) mustBearAnAbsence() {
	u.t.Helper()
	u.play(10 * time.Second)
	u.awaitTime(0)
	u.keepers[3].kill()
	u.play(5 * time.Second)
	u.awaitTime(time.Minute)
}
