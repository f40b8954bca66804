package feed_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/knownbug"
)

func TestNoWatchOfATagNeedsAnotherShard(t *testing.T) {
	knownbug.Open(t, "H2095", "the watch is silent")
	synctest.Test(t, func(t *testing.T) {
		var u *union
		u = newHinderedUnion(t, stalling(func(f client.Feed) bool { return len(f.Shards(u.Charter())) > 1 }))
		var last *caller
		for i := range 80 {
			last = u.resume(fmt.Sprintf("{%d}", i), 1)
		}
		time.Sleep(time.Second)
		u.write(nil, "{79}")
		time.Sleep(30 * time.Second)
		u.hasAll(last)
	})
}
