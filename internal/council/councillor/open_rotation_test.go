package councillor_test

import (
	"fmt"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/knownbug"
)

// Each new councillor has its old self's address, so that must stop first.
func TestACouncilOutlivesTheRotationOfAllItsKeysInPlace(t *testing.T) {
	knownbug.Open(t, "H2064", "the new council does not vote")
	k := newCouncil(t, 4, 1)
	k.decide(k.atHome(0, 1, 1)...)
	var changes []charter.Change
	for f := range 4 {
		changes = append(changes, chartertest.RotateKey(k.charter(), fmt.Sprint("council-f", f+1)))
	}
	if refusal := k.amend(changes...); refusal == "" {
		for _, old := range k.seats {
			old.crash()
		}
		for _, id := range k.charter().Councillors() {
			k.join(id)
		}
	}
	if k.run(100); !k.poll(1, &frame.Poll{}, k.seat(k.charter().Councillors()[0])).Voting {
		t.Error("the new council does not vote")
	}
}
