package witness

import (
	"testing"
	"time"
)

func TestGapsAreFilledTogetherAndTheOlderFirst(t *testing.T) {
	const now = 100 * time.Second
	early := &run{first: 2000, gap: gap{after: 1000, ended: time.Second}}
	late := &run{first: 90000, gap: gap{after: 10000, ended: 30 * time.Second}}
	recent := &run{first: 600, gap: gap{began: 90 * time.Second, ended: 95 * time.Second}}
	if early.priority(1500, now) != late.priority(50000, now) {
		t.Error("of two gaps that began together and are half filled, one goes first")
	}
	if early.priority(1500, now) >= recent.priority(0, now) {
		t.Error("a new gap goes before older history")
	}
}
