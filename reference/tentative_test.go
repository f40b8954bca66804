package reference_test

import (
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/reference"
)

// W2209.
func TestATentativeTransactionLeavesAMemoOnlyOfItsFirstBranch(t *testing.T) {
	underRules(t, func(b bank, _ bool) {
		try := func(relation reference.Relation) *reference.Txn {
			return b.Sign("c1", reference.Txn{
				Tentative: true, Idempotency: reference.NewIdempotency("once"),
				If: []reference.Comparison{{Key: []byte(payer), Relation: relation}}, Actions: []reference.Action{credit(payer, 1)},
			})
		}
		if b.Charter.Rules() < charter.FourthRules {
			b.expect(b.Prepare(try(reference.Greater), 0), "unsigned")
			return
		}
		for _, relation := range []reference.Relation{reference.Less, reference.Greater, reference.Greater} {
			b.Prepare(try(relation), 0)
		}
		b.expectData(payer, "101")
	})
}
