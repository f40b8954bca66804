package scenariotest

import (
	"testing"

	"quayside.example/ledgerwatch/internal/knownbug"
	"quayside.example/ledgerwatch/internal/lab/sim"
)

func TestAJoiningMemberOpensAtItsBase(t *testing.T) {
	knownbug.Open(t, "C403", "an epoch opens once")
	if broken := sim.Run(2000024, sim.Options{}).Broken; broken != nil {
		t.Fatal(broken)
	}
}

func TestAShardServesAfterLostDisksInItsFirstEpoch(t *testing.T) {
	knownbug.Open(t, "H404", "is lost in 1")
	if broken := sim.Run(2002333, sim.Options{}).Broken; broken != nil {
		t.Fatal(broken)
	}
}
