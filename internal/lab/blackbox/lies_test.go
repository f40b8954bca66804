package main

import "testing"

func TestALieExcusesOnlyItself(t *testing.T) {
	for name, row := range map[string]struct {
		change  func(lie, later *call, s *spree)
		excused int
	}{
		"the liar's answer":            {func(_, _ *call, _ *spree) {}, 1},
		"one with no receipt":          {func(lie, _ *call, _ *spree) { lie.Etcd, lie.Signer = true, 0 }, 1},
		"another server's":             {func(lie, _ *call, _ *spree) { lie.Signer = 2 }, 0},
		"a key that no proof names":    {func(_, _ *call, s *spree) { s.accusation = `key "kk"` }, 0},
		"after the exposure":           {func(_, _ *call, s *spree) { s.to = 25 }, 0},
		"an honest stale read too":     {func(_, later *call, _ *spree) { later.Value, later.Revision, later.Signer = "a", 1, 2 }, 0},
		"two from one who lies once":   {func(_, later *call, _ *spree) { later.Value, later.Revision = "a", 1 }, 0},
		"two from one who lies often":  {func(_, later *call, s *spree) { later.Value, later.Revision, s.lie = "a", 1, "no-quorum-round" }, 2},
		"a value that was never there": {func(lie, _ *call, s *spree) { lie.Value, s.lie = "c", "no-quorum-round" }, 0},
		"a shard that it never held":   {func(lie, _ *call, s *spree) { lie.Etcd, lie.Shard, s.lie = true, 1, "no-quorum-round" }, 0},
	} {
		history := []*call{
			{Kind: "put", Value: "a", Revision: 1, Began: 0, Ended: 5},
			{Kind: "put", Value: "b", Revision: 2, Began: 10, Ended: 15},
			{Kind: "get", Value: "a", Revision: 1, Began: 30, Ended: 35},
			{Kind: "get", Value: "b", Revision: 2, Began: 40, Ended: 45},
		}
		for _, c := range history {
			c.Key, c.Outcome, c.Signer = "k", "ok", 1
		}
		s := &spree{liar: "s1", lie: "stale-read", from: 20, to: 50, accusation: `key "k"`, shards: map[int]bool{0: true}}
		row.change(history[2], history[3], s)
		if lies := excuse(history, []*spree{s}); len(lies) != row.excused {
			t.Errorf("%s: excused %v, and not %d answers", name, lies, row.excused)
		}
	}
}

func TestALieMayBeAllThatNamesARevision(t *testing.T) {
	history := []*call{
		{Key: "k", Kind: "put", Outcome: "unknown", Value: "a", Began: 0, Ended: 5},
		{Key: "k", Kind: "get", Outcome: "ok", Value: "false", Revision: 1, Signer: 1, Began: 10, Ended: 15},
		{Key: "k", Kind: "get", Outcome: "ok", Value: "false too", Revision: 1, Signer: 1, Began: 10, Ended: 15},
		{Key: "k", Kind: "put", Outcome: "ok", Value: "b", If: true, Expect: 1, Revision: 2, Signer: 2, Began: 20, Ended: 25},
	}
	if lies := excuse(history, []*spree{{liar: "s1", lie: "mutate", to: 50, accusation: `key "k"`}}); len(lies) != 2 {
		t.Errorf("excused %v, and not both reads", lies)
	}
}
