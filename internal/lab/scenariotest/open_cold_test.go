package scenariotest

import (
	"fmt"
	"testing"
	"time"

	"quayside.example/ledgerwatch/internal/knownbug"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/session"
)

// A call's record is read ahead when the call arrives. If the call then waits, the record leaves a small cache, and the server's own goroutine reads it again.
// The test counts all of that goroutine's reads, and so also those for forwarded calls and for the checks that clients ask for.
func TestInAnOverloadServersStillReadAhead(t *testing.T) {
	knownbug.Open(t, "cold-overload-wastes-the-disk", "the servers wait for")
	const keys, calm, overload, step = 8000, 200, 20_000, 5 * time.Millisecond
	s := newIdle(t, sim.Setting{Firms: 4, Shards: 1, Cache: 256 << 10})
	client := s.Charter().Named("c1").ID
	for i := range keys {
		s.Call(client, put(fmt.Sprint(i), "v"), scarceTimeout, func(*session.Result, error) {})
		s.Wait(time.Millisecond)
	}
	s.Wait(15 * second) // until all are stored with a checkpoint
	s.slowDown(1)
	ownReads := func() (n int) {
		for _, id := range s.Charter().Servers() {
			n += s.OwnReads(id)
		}
		return n
	}
	readsForAGet := func(rate int) float64 {
		before, served := ownReads(), 0
		for range second / step {
			for range rate / int(second/step) {
				s.Call(client, get(fmt.Sprint(s.draw.IntN(keys))), scarceTimeout, func(_ *session.Result, err error) { served += count(err == nil) })
			}
			s.Wait(step)
		}
		if s.Wait(scarceTimeout); served < calm {
			t.Fatalf("only %d gets are served", served)
		}
		return float64(ownReads()-before) / float64(served)
	}
	if usual, overloaded := readsForAGet(calm), readsForAGet(overload); overloaded > usual+0.5 {
		t.Errorf("in an overload the servers wait for %.2f reads for each get, and otherwise %.2f", overloaded, usual)
	}
}
