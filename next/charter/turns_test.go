package charter

import (
	"testing"
	"time"
)

func TestEachShardHasOneTurnAPeriodAndFewShareIt(t *testing.T) {
	const shards, steps = 1000, 20
	for _, start := range []time.Duration{0, -time.Second / 2, time.Hour + 1} {
		var turns [shards]int
		for at := start; at < start+time.Second; at += time.Second / steps {
			sharing := 0
			for s := range Shard(shards) {
				if s.HadTurn(time.Second, at, at+time.Second/steps) {
					turns[s]++
					sharing++
				}
			}
			if sharing > shards/steps*11/10 {
				t.Errorf("%d shards had their turn in the step after %v", sharing, at)
			}
		}
		for s, n := range turns {
			if n != 1 {
				t.Fatalf("from %v, shard %d had %d turns in a period", start, s, n)
			}
		}
	}
}
