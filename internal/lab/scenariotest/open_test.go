package scenariotest

import (
	"testing"

	"quayside.example/ledgerwatch/internal/knownbug"
	"quayside.example/ledgerwatch/internal/lab/sim"
)

// Any change to what members send can shift this seed's story. If it then passes, that does not show the bug mended.
func TestTwoFollowersCloseAfterARogueLeader(t *testing.T) {
	knownbug.Open(t, "H805", "is stopped in 7")
	if broken := sim.Run(18417, sim.Options{}).Broken; broken != nil {
		t.Fatal(broken)
	}
}
