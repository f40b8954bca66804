package witness

import (
	"testing"

	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/replica"
)

// A put asks that its key be absent since some revision. A lookup confirms its conflict just if a replica would have given that.
func TestLookupJudgesAConditionOnADelete(t *testing.T) {
	at := func(op replica.Op) *replica.Version {
		return &replica.Version{Revision: 7, Write: replica.Request{Op: op}}
	}
	for name, each := range map[string]struct {
		found       *replica.Version
		since, said uint64
		want        frame.Verdict
	}{
		"never written":         {nil, 0, 0, frame.Gone},
		"written and deleted":   {at(replica.Delete), 0, 0, frame.Confirmed},
		"deleted then":          {at(replica.Delete), 7, 0, frame.Gone},
		"deleted again":         {at(replica.Delete), 5, 0, frame.Confirmed},
		"put then, not deleted": {at(replica.Put), 7, 7, frame.Confirmed},
	} {
		reply := &replica.Reply{Request: replica.Request{Op: replica.Put, If: true, Expect: replica.StillAbsent + each.since}, Status: replica.Conflict}
		if reply.Record.Revision = each.said; verdictOn(reply, each.found, nil) != each.want {
			t.Errorf("%s: the verdict is not %v", name, each.want)
		}
	}
}
