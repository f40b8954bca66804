package reference_test

import (
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/reference/referencetest"
	"quayside.example/ledgerwatch/trie"
)

func TestShardsThatTickTogetherTakeTurnsAtCheckpoints(t *testing.T) {
	const shards, seconds = 100, 30
	union, _ := chartertest.New(4, 4, 1, shards)
	var taken [seconds + 1]int
	for s := range charter.Shard(shards) {
		ledger := referencetest.Ledger{Charter: union, Shard: s}
		m := must(reference.Open(charter.NewChecker(union), s, must(trie.Open(nil)), reference.Checkpoint{}, epoch.Notarize))
		for i := range taken {
			if must(m.Run(ledger.Append(hour + reference.Time(i)*second))).IsCheckpoint() {
				taken[i]++
			}
		}
	}
	for _, n := range taken[1:] {
		if n < shards/20 || n > shards/5 {
			t.Fatalf("the checkpoints in each second are %v", taken)
		}
	}
}
