package session

import (
	"bytes"
	"slices"

	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/reference"
)

// PartialReceipt returns an evidence file that shows only the transaction's writes to some keys, with the values that it put there.
// It is nil unless this very transaction has written them all.
func (r *TxnResult) PartialReceipt(keys ...[]byte) []byte {
	a := r.attempt
	if a == nil || a.commit == nil || len(keys) == 0 {
		return nil
	}
	receipt := &evidence.PartialReceipt{Commit: a.commit.receipt()}
	var numbers []int
	for _, key := range keys {
		number := slices.IndexFunc(a.body.Actions, func(action reference.Action) bool {
			return action.Op != reference.Get && a.tally.Takes(&action) && bytes.Equal(action.Key, key)
		})
		if number < 0 {
			return nil
		}
		if slices.Contains(numbers, number) {
			continue
		}
		numbers = append(numbers, number)
		if a.body.Actions[number].Op == reference.Put {
			receipt.Values = append(receipt.Values, a.values[number])
		}
	}
	receipt.Excerpt = a.body.Excerpt(numbers...)
	return evidence.File(r.charter, receipt)
}
