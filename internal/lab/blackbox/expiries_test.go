package main

import (
	"strings"
	"testing"
)

func TestOnlyKnownCausesAllowGivingUpAReceipt(t *testing.T) {
	const (
		stream  = ` stream="s1's stream for shard 0, number 1 (incarnation 0473df3baad5)"`
		wiped   = ` stream="s1's stream for shard 0, number 2 (incarnation 5c918605f829)"`
		gone    = `"a witness says that receipts are for history which is released or lost; read those keys again"`
		ended   = `"giving up the unconfirmed receipts of a server that is exposed or evicted"`
		earlier = `level=INFO msg="giving up receipts of an earlier run, which may have had them confirmed"`
	)
	all := allowance{ended: []string{"s1"}, released: true, lost: map[[2]string]bool{{"s1", "5c918605f829"}: true}, reads: map[int]int{0: 3, 1: 100}}
	none := allowance{ended: []string{"s11"}, lost: map[[2]string]bool{{"s11", "5c918605f829"}: true}}
	twice := strings.Repeat(`level=WARN msg=`+gone+` witness=s2`+wiped+" receipts=2 writes=0\n", 2)
	if bad, allowed := all.weigh(twice); len(bad) != 1 || allowed.fresh != 2 {
		t.Errorf("of four receipts for three reads %+v were allowed, and not %q", allowed, bad)
	}
	hasty := `level=WARN msg="giving up receipts that a witness has not confirmed" witness=s4` + stream + " from=7\n" +
		`level=WARN msg=` + gone + ` witness=s2` + stream + " receipts=2 writes=0\n" + `level=WARN msg=` + gone + ` witness=s2` + stream + " receipts=2 writes=1\n"
	if bad, allowed := (allowance{outlasted: true}).weigh(hasty); len(bad) != 2 || allowed != (expiries{timedOut: true}) {
		t.Errorf("after a cut that outlasted grace %+v were allowed, and not %q", allowed, bad)
	}
	for _, row := range []struct {
		line    string
		allowed expiries // at most
	}{
		{line: `level=WARN msg=` + gone + ` witness=s2` + stream + ` receipts=3 writes=0`},
		{line: `level=WARN msg=` + gone + ` witness=s2` + wiped + ` receipts=3 writes=1`},
		{line: `level=WARN msg=` + gone + ` witness=s4` + stream + ` receipts=3 writes=1`},
		{line: `level=WARN msg=` + gone + ` witness=s2` + wiped + ` receipts=4 writes=0`},
		{`level=WARN msg=` + gone + ` witness=s2` + wiped + ` receipts=3 writes=0`, expiries{fresh: 3}},
		{line: `level=WARN msg=` + gone + ` witness=s4` + stream + ` receipts=3 writes=0`},
		{line: `level=WARN msg="giving up receipts that a witness has not confirmed" witness=s2` + wiped + ` from=7 accepted=true`},
		{`level=WARN msg=` + ended + stream + ` receipts=3 writes=2`, expiries{fresh: 3}},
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
