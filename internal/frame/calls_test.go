package frame_test

import (
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/reference/referencetest"
)

// H2076. The rules call such a write unsigned, for which the follower that forwarded it would blame the leader.
func TestOnlyAClientsWriteIsTaken(t *testing.T) {
	c, _ := chartertest.New(4, 4, 1, 1)
	for writer, isTaken := range map[string]bool{"c1": true, "s1": false, "council-f1": false} {
		call := frame.Call{Request: referencetest.NewClient(c, writer, 0).Delete("k").Request}
		b, _ := frame.Encode(&frame.Requests{Calls: []frame.Call{call}})
		if _, err := frame.Decode(charter.NewChecker(c), c.Named("s1").ID, b); isTaken != (err == nil) {
			t.Errorf("a write of %s gives %v", writer, err)
		}
	}
}
