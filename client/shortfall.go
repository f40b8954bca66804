package client

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"
)

var errFalselyShort = fmt.Errorf("%w (a credit overtook it, and its shards have recorded it as short, which rules 4 prevent: send it with a new idempotency key)", ErrRefused)

// checkShortfall passes on a result that is short only if the account was, just before it. Otherwise it tries again, if it may.
func (c *Client) checkShortfall(r *TxnResult, txn Txn, deadline time.Time, done func(*TxnResult, error)) {
	ctx, cancel := context.WithDeadline(context.Background(), deadline)
	defer cancel()
	add := r.UnguardedAdd()
	account, err := c.keyBefore(ctx, add.Key, r.Revision)
	var amount int64
	if err == nil {
		amount, err = strconv.ParseInt(string(account.Value), 10, 64)
	}
	switch isKeyed := txn.IdempotencyKey != ""; {
	case err == nil && amount+add.By < add.Floor, r.Repeated && errors.Is(err, ErrCompacted):
		done(r, nil)
	case err != nil && isKeyed:
		done(nil, fmt.Errorf("%w (it has changed nothing, but whether it was short cannot be checked: %s)", ErrUnknown, err.Error()))
	case err != nil:
		done(nil, fmt.Errorf("%w (whether it was short cannot be checked: %s)", ErrRefused, err.Error()))
	case isKeyed:
		done(nil, errFalselyShort)
	default:
		c.transact(txn, deadline, done)
	}
}
