package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/closing"
	"quayside.example/ledgerwatch/internal/ranking"
)

var errFalselyShort = fmt.Errorf("%w (a credit overtook it, and its shards have recorded it as short, which rules 4 prevent: send it with a new idempotency key)", ErrRefused)

// checkShortfall passes on a result that is short only if the account was, just before it. Otherwise it tries again, if it may.
func (c *Client) checkShortfall(r *TxnResult, txn Txn, deadline time.Time, done func(*TxnResult, error)) {
	ctx, cancel := context.WithDeadline(context.Background(), deadline)
	defer cancel()
	add := r.UnguardedAdd()
	value, err := c.amountBefore(ctx, add.Key, r.Revision, r.Repeated)
	var amount int64
	if err == nil {
		amount, err = strconv.ParseInt(string(value), 10, 64)
	}
	switch isKeyed := txn.IdempotencyKey != ""; {
	case err == nil && amount+add.By < add.Floor:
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

// settlesWithin is how long a shard usually takes at most to be settled through a revision that it has reached.
const settlesWithin = time.Second

// amountBefore returns an account's value just before a revision. A read at a revision waits for all of its shard's transactions,
// even one that is held up by a stopped shard. The key's history waits only for its own, but takes a lock if it is busy.
func (c *Client) amountBefore(ctx context.Context, key []byte, revision uint64, isRepeat bool) ([]byte, error) {
	brief, cancel := context.WithTimeout(ctx, settlesWithin)
	defer cancel()
	if account, err := c.keyBefore(brief, key, revision, true); err == nil {
		return account.Value, nil
	} else if brief.Err() == nil || errors.Is(err, ErrCompacted) {
		return nil, err
	}
	if c.mayHaveBeenRestoredSince(key, isRepeat) {
		account, err := c.keyInHistory(ctx, key, revision, true)
		if err != nil {
			return nil, err
		}
		return account.Value, nil
	}
	before, _, err := c.versionBefore(ctx, key, revision)
	if before == nil {
		return nil, cmp.Or(err, ErrNotKept)
	}
	return c.valueOf(ctx, before)
}

// mayHaveBeenRestoredSince reports whether a restore may have cut a credit out of the account's history, after its shard had voted.
func (c *Client) mayHaveBeenRestoredSince(key []byte, isRepeat bool) bool {
	terms := c.Charter()
	return slices.ContainsFunc(ranking.LossyRestores(terms, terms.ShardOf(key)), func(r *charter.Recovery) bool {
		return isRepeat || time.Since(r.Time) < closing.RecoveryLapse+r.Lease
	})
}
