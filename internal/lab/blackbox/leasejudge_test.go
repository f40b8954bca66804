package main

import "testing"

func lifetime(from, to int64) []Version {
	return []Version{{Rev: from, Op: "put"}, {Rev: to, Op: "delete"}}
}

func TestJudgeOfLeasesFindsWhatIsPlanted(t *testing.T) {
	histories := map[string][]Version{"a": lifetime(1, 9), "b": lifetime(2, 9), "late": lifetime(3, 10), "kept": lifetime(4, 9)[:1]}
	for name, c := range map[string]struct {
		lease
		want int
	}{
		"it lasts its term":    {lease{renewed: 5, ended: 15, keys: []string{"a", "b"}}, 0},
		"it ends early":        {lease{renewed: 5, ended: 14}, 1},
		"its user revokes it":  {lease{renewed: 5, revoked: 6, ended: 7}, 0},
		"another revokes it":   {lease{isStolen: true}, 1},
		"a key goes later":     {lease{keys: []string{"a", "late", "b"}}, 1},
		"a key stays":          {lease{keys: []string{"a", "kept"}}, 1},
		"a key was never made": {lease{keys: []string{"lost"}}, 1},
	} {
		c.term = 10
		if found := judgeLeases([]*lease{&c.lease}, histories); len(found) != c.want {
			t.Errorf("%s: found %q", name, found)
		}
	}
}

func TestJudgeOfGuardsFindsWhatIsPlanted(t *testing.T) {
	histories := map[string][]Version{"first": lifetime(10, 30), "second": lifetime(20, 50)}
	for name, c := range map[string]struct {
		guard
		want int
	}{
		"the next holder passes":     {guard{holder: "second", rev: 31, passed: true}, 0},
		"a former holder is stopped": {guard{holder: "first", rev: 30}, 0},
		"one that waits passes":      {guard{holder: "second", rev: 29, passed: true}, 1},
		"a former holder passes":     {guard{holder: "first", rev: 31, passed: true}, 1},
		"a holder is stopped":        {guard{holder: "first", rev: 29}, 1},
		"another lock is held":       {guard{lock: "other", holder: "second", rev: 29, passed: true}, 0},
	} {
		if found := judgeGuards([]guard{{holder: "first", rev: 11, passed: true}, c.guard}, histories); len(found) != c.want {
			t.Errorf("%s: found %q", name, found)
		}
	}
}
