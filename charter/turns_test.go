package charter

import (
	"testing"
	"time"
)

func TestEachShardHasOneTurnAPeriodAndFewShareIt(t *testing.T) {
	const shards, steps = 1000, 20
	for _, start := range []time.Duration{0, -time.Second / 2, time.Hour + 1} {
		var turns [shards]int
		for i := range time.Duration(steps) {
			sharing := 0
			for s := range Shard(shards) {
				if s.HadTurn(time.Second, start+i*time.Second/steps, start+(i+1)*time.Second/steps) {
					turns[s]++
					sharing++
				}
			}
			if sharing > shards/steps*11/10 {
				t.Errorf("from %v, %d shards had their turn in step %d", start, sharing, i)
			}
		}
		for s, n := range turns {
			if n != 1 {
				t.Fatalf("from %v, shard %d had %d turns in a period", start, s, n)
			}
		}
	}
}
