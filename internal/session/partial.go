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
	receipt, numbers := &evidence.PartialReceipt{Commit: a.commit.receipt()}, make([]int, len(keys))
	for i, key := range keys {
		numbers[i] = slices.IndexFunc(a.body.Actions, func(action reference.Action) bool {
			return action.Op != reference.Get && a.tally.Takes(&action) && bytes.Equal(action.Key, key)
		})
		if numbers[i] < 0 {
			return nil
		}
		if a.body.Actions[numbers[i]].Op == reference.Put {
			receipt.Values = append(receipt.Values, a.values[numbers[i]])
		}
	}
	receipt.Excerpt = a.body.Excerpt(numbers...)
	return evidence.File(r.charter, receipt)
}
