package feed_test

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/knownbug"
)

// A gateway cancels a watch that ends before its first batch, and no library then resumes it.
func TestAWatchResumesThoughItsCallerHasNoMemoryForAMoment(t *testing.T) {
	knownbug.Open(t, "watch-resumes-without-memory", "the watch has ended")
	synctest.Test(t, func(t *testing.T) {
		u, c := newUnion(t), new(caller)
		resumed := prefix("")
		resumed.After = u.write(nil, "k")
		release, _ := c.Hold(64 << 20)
		time.AfterFunc(tick, release)
		hasBegun := errors.New("the watch has begun")
		if err := u.Hub.Watch(t.Context(), resumed, c, time.Minute, func(client.Batch) error { return hasBegun }); !errors.Is(err, hasBegun) {
			t.Error("the watch has ended:", err)
		}
	})
}
