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
		table := timetableOf(round, largeFrom-1)
		entriesAt, vouchesAt := table.entriesAt, table.vouchesAt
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
			if got := table.stepBetween(at(round, c.last), at(round, c.now), round, true); got != c.want {
				t.Errorf("%s in a round of %v: the step is %+v, and not %+v", name, round, got, c.want)
			}
		}
	}
}

func TestAServerOfALargeUnionDoesEverythingInOneStep(t *testing.T) {
	for _, round := range testRounds {
		table := timetableOf(round, largeFrom)
		if got := table.stepBetween(at(round, -1), at(round, 1), round, true); got != (Step{hearsServers: true, hearsClients: true}) {
			t.Errorf("a round of %v begins with the step %+v", round, got)
		}
		if got := table.stepBetween(at(round, 1), at(round, 99), round, true); got != (Step{}) {
			t.Errorf("a round of %v has the further step %+v", round, got)
		}
	}
}

func TestAClientSendsAsOftenHoweverLateItWakes(t *testing.T) {
	for _, c := range []struct {
		round         time.Duration
		servers, want int
	}{
		{testRounds[0], largeFrom - 1, 100},
		{testRounds[1], largeFrom - 1, 100},
		{testRounds[0], largeFrom, 200},
		{testRounds[1], largeFrom, 100},
	} {
		round, table := c.round, timetableOf(c.round, c.servers)
		for _, late := range []time.Duration{0, time.Microsecond, round / 7, round / 2 * 100 / time.Duration(c.want)} {
			sends := 0
			for last := at(round, 0); last.Before(at(round, 100*100)); {
				now := last.Add(untilNext(round, last, table.client...) + late)
				if table.stepBetween(last, now, round, false).Sends {
					sends++
				}
				last = now
			}
			if sends != c.want {
				t.Errorf("waking %v late, it has sent %d times in 100 rounds of %v among %d servers", late, sends, round, c.servers)
			}
		}
	}
}
