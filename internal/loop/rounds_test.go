package loop

import (
	"testing"
	"time"
)

// testRounds have one length for each timetable.
var testRounds = []time.Duration{10 * time.Millisecond, 20 * time.Millisecond}

// at returns the wall clock so many hundredths into some round.
func at(round time.Duration, hundredths moment) time.Time {
	return time.Unix(1_800_000_000, 0).Add(time.Duration(hundredths) * round / 100)
}

func TestAServerHoldsItsSyncOnlyUntilTheEntriesAreDue(t *testing.T) {
	all := Step{hearsServers: true, hearsClients: true}
	for _, round := range testRounds {
		entriesAt, vouchesAt := timetableOf(round).entriesAt, timetableOf(round).vouchesAt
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
			if got := stepBetween(at(round, c.last), at(round, c.now), round, true); got != c.want {
				t.Errorf("%s in a round of %v: the step is %+v, and not %+v", name, round, got, c.want)
			}
		}
	}
}

func TestAClientSendsOnceInEachRoundHoweverLateItWakes(t *testing.T) {
	for _, round := range testRounds {
		table := timetableOf(round)
		for _, late := range []time.Duration{0, time.Microsecond, round / 7, round / 2} {
			sends := 0
			for last := at(round, 0); ; {
				now := last.Add(untilNext(round, last, table.client...) + late)
				if stepBetween(last, now, round, false).Sends {
					sends++
				}
				if last = now; now.After(at(round, 100*99+table.sendsAt)) {
					break
				}
			}
			if sends != 100 {
				t.Errorf("waking %v late, it has sent %d times in 100 rounds of %v", late, sends, round)
			}
		}
	}
}
