package loop

import (
	"testing"
	"time"
)

const testRound = 10 * time.Millisecond

// at returns the wall clock so many hundredths into some round.
func at(hundredths moment) time.Time {
	return time.Unix(1_800_000_000, 0).Add(time.Duration(hundredths) * testRound / 100)
}

func TestAServerHoldsItsSyncOnlyUntilTheEntriesAreDue(t *testing.T) {
	all := Step{hearsServers: true, hearsClients: true}
	for name, c := range map[string]struct {
		last, now moment
		want      Step
	}{
		"a round begins":            {-20, callsAt, Step{HoldsSync: true, hearsServers: true, hearsClients: true}},
		"the entries come":          {1, entriesAt, all},
		"the vouches come":          {entriesAt + 1, vouchesAt, Step{hearsServers: true}},
		"woken for nothing":         {1, 2, Step{}},
		"so late that both are due": {-20, entriesAt + 1, all},
		"paused for many rounds":    {-20, 1001, all},
		"the clock has gone back":   {5000, 1, all},
	} {
		if got := stepBetween(at(c.last), at(c.now), testRound, true); got != c.want {
			t.Errorf("%s: the step is %+v, and not %+v", name, got, c.want)
		}
	}
}

func TestAClientSendsOnceInEachRoundHoweverLateItWakes(t *testing.T) {
	for _, late := range []time.Duration{0, time.Microsecond, testRound / 7, testRound / 2} {
		sends := 0
		for last := at(0); ; {
			now := last.Add(untilNext(testRound, last, clientSteps...) + late)
			if stepBetween(last, now, testRound, false).Sends {
				sends++
			}
			if last = now; now.After(at(100*99 + sendsAt)) {
				break
			}
		}
		if sends != 100 {
			t.Errorf("waking %v late, it has sent %d times in 100 rounds", late, sends)
		}
	}
}
