package main

import "testing"

func TestAHistoryMustMatchItsCalls(t *testing.T) {
	u := &union{doors: []*door{{client: "a"}, {client: "b"}}}
	calls := []*call{
		{Kind: "put", Outcome: "ok", Value: "01", Revision: 2},
		{Kind: "put", Outcome: "refused", Value: "02"},
		{Kind: "put", Outcome: "unknown", Value: "03"},
		{Kind: "get", Outcome: "ok", Value: "03", Revision: 4},
		{Kind: "delete", Outcome: "unknown", Door: 1},
	}
	put, doubted, deleted := listed{2, "put", "a", "01"}, listed{4, "put", "a", "03"}, listed{5, "delete", "b", ""}
	for name, c := range map[string]struct {
		versions []listed
		sound    bool
	}{
		"all that was sent":          {[]listed{put, doubted, deleted}, true},
		"no delete in doubt":         {[]listed{put, doubted}, true},
		"no acknowledged write":      {[]listed{doubted}, false},
		"no write that was read":     {[]listed{put}, false},
		"out of order":               {[]listed{doubted, put}, false},
		"a refused write":            {[]listed{put, {3, "put", "a", "02"}, doubted}, false},
		"another writer":             {[]listed{{2, "put", "b", "01"}, doubted}, false},
		"a write that applied twice": {[]listed{put, doubted, deleted, {6, "delete", "b", ""}}, false},
	} {
		if flaw := u.historyFlaw(c.versions, calls); (flaw == "") != c.sound {
			t.Errorf("%s: %q", name, flaw)
		}
	}
}
