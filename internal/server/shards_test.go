package server

import (
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/server/member"
)

// After a mass failure all are restless. To tick each at every turn took a third of a core.
func TestManyRestlessShardsTakeTurns(t *testing.T) {
	for count, c := range map[int]struct{ turns, most int }{20: {1, 20}, 600: {20, 40}} {
		var s shards
		for number := range charter.Shard(count) {
			s.awake = append(s.awake, &shard{number: number, need: member.Restless})
		}
		for range c.turns {
			before := len(s.due)
			if s.queueInTurn(); len(s.due)-before > c.most {
				t.Fatalf("%d shards of %d are ticked at once", len(s.due)-before, count)
			}
		}
		if len(s.due) != count {
			t.Errorf("%d shards of %d are ticked in %d turns", len(s.due), count, c.turns)
		}
	}
}
