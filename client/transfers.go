package client

import (
	"context"
	"slices"
	"time"

	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/session/batching"
)

type (
	// A Transfer pays an Amount From one account To another, unless that would leave less than its Floor. It is made only
	// while the key Record is absent, and leaves the payer, payee, amount and Memo there as JSON.
	Transfer = batching.Transfer
	// A TransferOutcome has a transfer's State, its record's Revision, and a Receipt that shows no other payment.
	TransferOutcome = batching.Outcome
)

// The states of a transfer.
const (
	TransferPaid     = batching.Paid
	TransferRepeated = batching.Repeated // it had been paid already
	TransferTaken    = batching.Taken    // its record holds something else, so nothing was paid
	TransferShort    = batching.Short    // an add could not be made, so nothing was paid: see Err
	TransferFailed   = batching.Failed   // see Err. Only if that is an ErrUnknown may it have been made. It is safe to send again
)

// MaxTransfers bounds those of one call.
const MaxTransfers = batching.MaxTransfers

// Transfer makes many payments at a fraction of the cost of a transaction for each, above all if one payer's records share a {tag}.
// Each has an outcome of its own, in the same order. An error is for them all.
func (c *Client) Transfer(ctx context.Context, transfers []Transfer) ([]TransferOutcome, error) {
	start := func(transfers []Transfer, timeout time.Duration, done func(*[]TransferOutcome, error)) {
		c.StartTransfers(transfers, timeout, func(outcomes []TransferOutcome, err error) { done(&outcomes, err) })
	}
	outcomes, err := wait(ctx, start, slices.Clone(transfers), true)
	if err != nil {
		return nil, err
	}
	return *outcomes, nil
}

// StartTransfers is [Client.Start] for transfers, which must not change afterwards.
func (c *Client) StartTransfers(transfers []Transfer, timeout time.Duration, done func([]TransferOutcome, error)) {
	if err := batching.Check(transfers); err != nil {
		done(nil, err)
		return
	}
	deadline := time.Now().Add(min(timeout, session.MaxTimeout))
	batching.Door{
		Charter: c.Charter,
		Now:     time.Now,
		Probe: func(key []byte, done func(error)) {
			timeout := time.Until(deadline) / 2
			c.hand(started{txn: func() { c.session.Reach(key, timeout, done) }, done: func(_ *Result, err error) { done(err) }}, timeout)
		},
		Transact: func(txn Txn, done func(*TxnResult, error)) { c.StartTxn(txn, time.Until(deadline), done) },
		Get:      func(get Op, done func(*Result, error)) { c.Start(get, time.Until(deadline), done) },
	}.Start(transfers, func(outcomes []TransferOutcome) { done(outcomes, nil) })
}
