package councillor_test

import (
	"fmt"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/frame"
)

// H2064. Each new councillor has its old self's address, so that must stop first.
func TestACouncilOutlivesTheRotationOfAllItsKeysInPlace(t *testing.T) {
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

// move gives a firm's councillor a new key at a new address.
func (k *council) move(firm int) charter.Change {
	ch := chartertest.RotateKey(k.charter(), fmt.Sprint("council-f", firm+1))
	ch.Address = fmt.Sprintf("new-council-f%d.test:7000", firm+1)
	return ch
}
