package main

import "testing"

func TestOnlyTwoCausesAllowGivingUpAReceipt(t *testing.T) {
	const (
		stream    = ` stream="s1's stream for shard 0, incarnation 0473df3baad5"`
		released  = `"a witness says that receipts are for history which it has released"`
		ended     = `"giving up the unconfirmed receipts of a server that is exposed or evicted"`
		unvouched = `"giving up receipts whose records no witness can vouch for; read those keys again"`
		earlier   = `level=INFO msg="giving up receipts of an earlier run, which may have had them confirmed"`
	)
	all, none := allowance{ended: []string{"s1"}, released: true}, allowance{ended: []string{"s11"}}
	for _, row := range []struct {
		line    string
		allowed expiries // at most
	}{
		{line: `level=WARN msg="giving up receipts that a witness has not confirmed" witness=s2` + stream + ` from=7 accepted=true`},
		{line: `level=WARN msg=` + released + ` witness=s2` + stream + ` receipts=3`},
		{line: `level=WARN msg=` + unvouched + stream + ` receipts=3`},
		{line: earlier + stream + ` receipts=3 cause=` + unvouched},
		{`level=WARN msg=` + ended + stream + ` receipts=3`, expiries{fresh: 3}},
		{earlier + stream + ` receipts=3 cause=` + ended, expiries{earlier: 3}},
		{earlier + ` witness=s2` + stream + ` receipts=3 cause=` + released, expiries{earlier: 3}},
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
