package main

import "testing"

func TestShowSaysWhatTheLossOfASiteStops(t *testing.T) {
	sh := newShell(t)
	sh.draft()
	sh.want(0, "charter show union.json", "No sites are named")
	key := sh.ok("keygen s5.key")
	sh.want(exitError, "charter add-server union.json s5 "+key+" --firm f1 --address s5.example:7400 --site Leeds", "cannot name a site")
	sh.ok("charter add-server union.json s5 %s --firm f1 --address s5.example:7400 --site leeds", key)
	sh.want(0, "charter show union.json", "Servers that name no site: 4")

	sh = newShell(t)
	sh.foundOffline()
	sh.want(exitError, "charter amend union.json set-site leeds s1", "version 5")
	sh.ok("charter amend union.json set-term rules 5")
	sh.want(exitUsage, "charter amend union.json set-site leeds", "set-site SITE NAME...")
	sh.want(0, "charter amend union.json set-site leeds s1 s2 council-f1", "1 of the 3 seats would move")
	sh.want(0, "charter amend union.json set-site york council-f2 council-f3", "the council, which needs 3 of its 4; all writes")
	sh.want(0, "charter show union.json --json", `"terms"`)
	sh.want(0, "charter amend union.json set-site - s2", "Put s2 of firm f2 in no site")
}
