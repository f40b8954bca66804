package main

import (
	"strings"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
)

// The last line must not say that a shard is whole for longer than it is.
func TestManyDoubtsShareTheEarliestOfTheirTimes(t *testing.T) {
	noon := time.Date(2027, 1, 31, 12, 0, 0, 0, time.UTC)
	wholeUntil := map[charter.Shard]time.Time{0: {}}
	for shard := charter.Shard(1); shard < 13; shard++ {
		wholeUntil[shard] = noon.Add(time.Duration(shard)*time.Second + 900*time.Millisecond)
	}
	lines := strings.Split(strings.TrimSpace(describeDoubts(wholeUntil)), "\n")[1:]
	if len(lines) != mostDoubts || lines[0] != "  from any time: shards 0" || !strings.HasPrefix(lines[9], "  from 2027-01-31T12:00:09Z: shards 9") || !strings.HasSuffix(lines[9], "12") {
		t.Errorf("the lines are %q", lines)
	}
}

func TestTheFirmsAreShownWhomARestoreGoesOnWithout(t *testing.T) {
	sh := newShell(t)
	sh.found()
	sh.want(exitError, "charter amend union.json recover 0/1/s1,s2,s3/empty/without:s2", "cannot go on without s2")
	sh.ok("charter amend union.json recover 0/1/s1,s2,s3/empty/without:s4")
	sh.want(0, "charter show union.json", "It does not wait for s4")
}
