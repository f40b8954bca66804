package gateway

import (
	"slices"

	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/session"
)

// Shards answer the gateway with its firm's rights, so a receipt may show a record that the policy hides from the caller:
// its revision, the length and digest of its value, and even the salt with which to test guesses. Signatures cover all that, so such a receipt is withheld.

// A signed result is that of an operation or of a transaction.
type signed interface{ Receipt() []byte }

// A drafted result is that of a transaction which the gateway has made out of what it has read. So the transaction itself tells of its keys.
type drafted struct {
	*client.TxnResult
	txn *client.Txn
}

// mayShow reports whether the caller may read all the records that a result tells of.
func (c *call) mayShow(result signed) bool {
	if c.cfg.Policy == nil {
		return true
	}
	var shown [][]byte
	switch r := result.(type) {
	case *client.Result:
		shown = session.KeysShown(r)
	case *client.TxnResult:
		shown = session.KeysShownByTxn(r)
	case drafted:
		shown = slices.Collect(r.txn.Keys)
	default:
		return false
	}
	caller := c.cfg.Policy.Of(c.caller.Account().Name())
	return !slices.ContainsFunc(shown, func(key []byte) bool { return !caller.Reads(key) })
}

// receiptFor returns a result's receipt, or nil if the caller may not see it.
func (c *call) receiptFor(result signed) []byte {
	if !c.mayShow(result) {
		return nil
	}
	return result.Receipt()
}
