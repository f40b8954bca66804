package member

import (
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/reference"
)

func TestADebtorsTransactionIsTurnedAwayWhoeverCarriesIt(t *testing.T) {
	const debtor, other, carrier charter.ID = 1, 2, 3
	s := &Server{courier: courier{debtors: []charter.ID{debtor}}}
	carried := func(client charter.ID, prepares bool) *reference.Request {
		return &reference.Request{Client: carrier, Step: &reference.Step{Txn: &reference.Txn{Client: client}, Prepare: prepares}}
	}
	if !s.isInDebt(carried(debtor, true)) {
		t.Error("another member may prepare it")
	}
	if s.isInDebt(carried(debtor, false)) || s.isInDebt(carried(other, true)) {
		t.Error("a step that ends it is turned away, or another client's")
	}
}
