package tuning

import (
	"os"
	"testing"
	"time"
)

func TestTheKernelsCountOfTurnsIsRead(t *testing.T) {
	if text, _ := os.ReadFile("/proc/self/schedstat"); len(text) <= len("0 0 0\n") {
		t.Skip("this kernel keeps no such count")
	}
	if got := readTurns(); got.count == 0 {
		t.Errorf("the threads have had %+v", got)
	}
}

func TestALoadIsWhatHappenedBetweenTwoReadings(t *testing.T) {
	before := LoadMeter{time.Unix(1, 0), time.Second, turns{100, time.Second}}
	for after, want := range map[turns]Load{
		{110, 1020 * time.Millisecond}: {0.5, 2 * time.Millisecond, 2.02},
		{100, time.Second}:             {0.5, 0, 2},
		{110, time.Millisecond}:        {0.5, 0, 2}, // a thread has ended
	} {
		m := LoadMeter{time.Unix(2, 0), 3 * time.Second, after}
		if got := m.since(before, 4); got != want {
			t.Errorf("after %+v the load is %+v, and not %+v", after, got, want)
		}
	}
}
