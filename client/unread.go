package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"quayside.example/ledgerwatch/reference"
)

// A memo has a transaction's branch and revision, but not the keys as it found them. So a repeat finds those out again.

// An UnreadError is the ErrUnknown of a transaction that has ended, but of which not all that it found can be learnt again.
// Its Result has the true branch and revision. The Effects on the keys that are Unread mean nothing.
type UnreadError struct {
	Result *TxnResult
	// OnlyDeletes says that all that is unknown is whether some deletes found their keys.
	OnlyDeletes bool

	reason string // not wrapped, since it would make this a refusal too
}

func (e *UnreadError) Error() string {
	return fmt.Sprintf("%v (the transaction has ended, with the branch %q at revision %d, but the keys that it showed cannot be read: %s)", ErrUnknown, e.Result.Branch, e.Result.Revision, e.reason)
}

// Unwrap returns ErrUnknown.
func (*UnreadError) Unwrap() error { return ErrUnknown }

func (c *Client) readBefore(r *TxnResult, txn *Txn, deadline time.Time) (*TxnResult, error) {
	ctx, cancel := context.WithDeadline(context.Background(), deadline)
	defer cancel()
	isGot := func(key []byte) bool {
		return slices.ContainsFunc(txn.Actions(r.Branch), func(a Action) bool { return a.Kind == Get && bytes.Equal(a.Key, key) })
	}
	var reading errgroup.Group
	found := make([]*Effect, len(r.Unread()))
	for i, key := range r.Unread() {
		reading.Go(func() (err error) {
			found[i], err = c.keyBefore(ctx, key, r.Revision)
			if err != nil && !isGot(key) && c.wasDeletedAt(ctx, key, r.Revision) {
				found[i], err = &Effect{Found: true}, nil
			}
			return err
		})
	}
	err := reading.Wait()
	r.Complete(found)
	recounted := c.recount(ctx, r, txn)
	switch {
	case recounted != nil:
		return nil, &UnreadError{r, false, recounted.Error()}
	case err == nil:
		return r, nil
	case txn.LeavesTrace():
		return nil, &UnreadError{r, !slices.ContainsFunc(r.Unread(), isGot), err.Error()}
	default:
		return nil, err
	}
}

func (c *Client) recount(ctx context.Context, r *TxnResult, txn *Txn) error {
	for _, i := range r.Uncounted() {
		written, err := c.keyBefore(ctx, txn.Actions(r.Branch)[i].Key, r.Revision+1)
		if err != nil {
			return err
		}
		r.Effects[i].Version = written.Version
	}
	return nil
}

// keyBefore returns a key as it was just before a revision. If that is too old to be read, a record that is older still will do,
// unless a recovery may have brought it back.
func (c *Client) keyBefore(ctx context.Context, key []byte, revision uint64) (*Effect, error) {
	record, err := c.GetAt(ctx, key, revision-1)
	switch {
	case record != nil:
		return &Effect{Found: true, Value: record.Value, Revision: record.Revision, Created: record.Created, Version: record.Version}, nil
	case err == nil:
		return &Effect{}, nil
	case !errors.Is(err, ErrCompacted):
		return nil, err
	}
	now, _ := c.Get(ctx, key)
	if terms := c.Charter(); now == nil || !now.Found || now.Revision >= revision || terms.NewestRecovery(terms.ShardOf(key)) != nil {
		return nil, err
	}
	return &Effect{Found: true, Value: now.Value, Revision: now.Revision, Created: now.Created, Version: now.Version}, nil
}

// wasDeletedAt reports whether a key's last write is known to be a delete at a revision. It asks by a delete
// with that condition, which changes nothing either way, and needs no right to read.
func (c *Client) wasDeletedAt(ctx context.Context, key []byte, revision uint64) bool {
	r, err := c.Do(ctx, Op{Kind: Delete, Key: key, If: true, Expect: reference.StillAbsent + revision})
	return err == nil && !r.Conflict
}
