package backup

import (
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/server/member"
	"quayside.example/ledgerwatch/reference"
)

// A copy from archives is dated by the shard that ended first.
func TestAShardThatEndedEarlyIsNoSignOfALead(t *testing.T) {
	ended := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	for _, lead := range []time.Duration{0, time.Hour} {
		at := func(d time.Duration) member.Remains {
			return member.Remains{Clock: reference.TimeOf(ended.Add(lead + d))}
		}
		m, now := &Manifest{Time: ended, Shards: map[charter.Shard]member.Remains{0: at(0), 1: at(24 * time.Hour)}}, ended.Add(25*time.Hour)
		if ahead := m.reached(now).Sub(now); lead == 0 && ahead > 0 || lead > 0 && (ahead < lead || ahead > lead+sleepsFor) {
			t.Errorf("with a lead of %v, the successor would start %v ahead", lead, ahead)
		}
	}
}
