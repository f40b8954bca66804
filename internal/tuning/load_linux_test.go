package tuning

import (
	"testing"
	"time"
)

func TestLoadIsThatOfTheAllowedProcessorsAlone(t *testing.T) {
	const before = "cpu  9 9 9 9 9\ncpu0 0 0 0 500 0\ncpu1 0 0 0 500 0\ncpu2 0 0 0 500 0\nintr 1\n"
	// In one second: the first is full, the second has work of low priority, and the third is idle or waits for the disk for half of it.
	const after = "cpu  9 9 9 9 9\ncpu0 100 0 0 500 0\ncpu1 0 100 0 500 0\ncpu2 50 0 0 530 20\nintr 1\n"
	for mask, want := range map[int]float64{0b001: 1, 0b010: 0, 0b100: 0.5, 0b101: 0.75, 0: 0} {
		allowed := func(cpu int) bool { return mask>>cpu&1 == 1 }
		got := machineSupply([]byte(after), allowed, 8*time.Second).share(machineSupply([]byte(before), allowed, 7*time.Second), time.Second)
		if got != want {
			t.Errorf("processors %03b: the load is %v, not %v", mask, got, want)
		}
	}
}
