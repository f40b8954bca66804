package session

import (
	"slices"

	"quayside.example/ledgerwatch/reference"
)

// KeysShown returns the key of a write that has met a record and left it alone. Its result and its receipt have that record's revision.
func KeysShown(r *Result) [][]byte {
	if !r.Conflict || !r.Found {
		return nil
	}
	return [][]byte{r.receipt.Request.Key}
}

// KeysShownByTxn returns the keys whose records may be in a transaction's receipt. Of any other key, that says at most whether it exists.
// They go by what was sent to the shards, which may get more than its caller asked for.
func KeysShownByTxn(r *TxnResult) (keys [][]byte) {
	if r.snapshot != nil {
		return slices.Collect(r.txn.Keys)
	}
	for _, a := range slices.Concat(r.txn.Then, r.txn.Else) {
		if a.Kind == reference.Get {
			keys = append(keys, a.Key)
		}
	}
	return keys
}
