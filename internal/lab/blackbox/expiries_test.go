package main

import "testing"

func TestOnlyKnownCausesAllowGivingUpAReceipt(t *testing.T) {
	const (
		stream  = ` stream="s1's stream for shard 0, number 1 (incarnation 0473df3baad5)"`
		wiped   = ` stream="s1's stream for shard 0, number 2 (incarnation 5c918605f829)"`
		gone    = `"a witness says that receipts are for history which is released or lost; read those keys again"`
		ended   = `"giving up the unconfirmed receipts of a server that is exposed or evicted"`
		earlier = `level=INFO msg="giving up receipts of an earlier run, which may have had them confirmed"`
	)
	all := allowance{ended: []string{"s1"}, released: true, lost: map[[2]string]bool{{"s1", "5c918605f829"}: true}}
	none := allowance{unreplayed: [2]string{"s1", "s3"}, ended: []string{"s11"}, displaced: "s11", lost: map[[2]string]bool{{"s11", "5c918605f829"}: true}}
	if bad, allowed := (allowance{displaced: "s1"}).weigh(`level=WARN msg=` + gone + ` witness=s2` + stream + ` receipts=3`); bad != nil || allowed.fresh != 3 {
		t.Errorf("of a displaced process %+v were allowed, and not %q", allowed, bad)
	}
	for _, row := range []struct {
		line    string
		allowed expiries // at most
	}{
		{line: `level=WARN msg="giving up receipts that a witness has not confirmed" witness=s2` + wiped + ` from=7 accepted=true`},
		{line: `level=WARN msg=` + gone + ` witness=s2` + stream + ` receipts=3`},
		{`level=WARN msg=` + gone + ` witness=s2` + wiped + ` receipts=3`, expiries{fresh: 3}},
		{`level=WARN msg=` + ended + stream + ` receipts=3`, expiries{fresh: 3}},
		{earlier + stream + ` receipts=3 cause=` + ended, expiries{earlier: 3}},
		{earlier + ` witness=s2` + stream + ` receipts=3 cause=` + gone, expiries{earlier: 3}},
	} {
		log := "level=WARN msg=\"a server is suspected\" server=s1\n" + row.line + "\n"
		if bad, allowed := all.weigh(log); allowed != row.allowed || (bad == nil) == (allowed == expiries{}) {
			t.Errorf("%s: %+v were allowed, and not %q", row.line, allowed, bad)
		}
		if bad, allowed := none.weigh(log); len(bad) != 1 || allowed != (expiries{}) {
			t.Errorf("%s: with no cause %+v were allowed, and not %q", row.line, allowed, bad)
		}
	}
}
