package client

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
)

// A memo has a transaction's branch and revision, but not the keys as it found them. So a repeat finds those out again.

// An UnreadError is the ErrUnknown of a transaction that has ended, but of which not all that it found can be learnt again.
// Its Result has the true branch and revision. The Effects on the keys that are Unread mean nothing.
// OnlyDeletes says that all that is unknown is whether some deletes found their keys.
type UnreadError = session.UnreadError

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
			found[i], err = c.keyBefore(ctx, key, r.Revision, isGot(key))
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
		return nil, &UnreadError{Result: r, Reason: recounted}
	case err == nil:
		return r, nil
	case txn.LeavesTrace():
		return nil, &UnreadError{Result: r, OnlyDeletes: !slices.ContainsFunc(r.Unread(), isGot), Reason: err}
	default:
		return nil, err
	}
}

func (c *Client) recount(ctx context.Context, r *TxnResult, txn *Txn) error {
	for _, i := range r.Uncounted() {
		written, err := c.keyBefore(ctx, txn.Actions(r.Branch)[i].Key, r.Revision+1, false)
		if err != nil {
			return err
		}
		r.Effects[i].Version = written.Version
	}
	return nil
}

// keyBefore returns a key as it was just before a revision. It may leave the value out, unless that is needed.
func (c *Client) keyBefore(ctx context.Context, key []byte, revision uint64, needsValue bool) (*Effect, error) {
	record, err := c.GetAt(ctx, key, revision-1)
	switch {
	case record != nil:
		return &Effect{Found: true, Value: record.Value, Revision: record.Revision, Created: record.Created, Version: record.Version, Lease: session.LeaseIn(record.Salt)}, nil
	case err == nil:
		return &Effect{}, nil
	case !errors.Is(err, ErrCompacted):
		return nil, err
	}
	if now, _ := c.Get(ctx, key); now != nil && now.Found && now.Revision < revision && !c.mayHaveLostWrites(key) {
		return &Effect{Found: true, Value: now.Value, Revision: now.Revision, Created: now.Created, Version: now.Version, Lease: session.LeaseIn(now.Salt)}, nil
	}
	found, failure := c.keyInHistory(ctx, key, revision, needsValue)
	if errors.Is(failure, ErrNotKept) {
		return nil, err
	}
	return found, failure
}

func (c *Client) mayHaveLostWrites(key []byte) bool {
	terms := c.Charter()
	return terms.NewestRecovery(terms.ShardOf(key)) != nil
}

// keyInHistory is keyBefore for a revision that is too old to be read at. A recovery may have cut versions out of the history.
// Then only a version at that very revision, or at the one before, leaves no doubt.
func (c *Client) keyInHistory(ctx context.Context, key []byte, revision uint64, needsValue bool) (*Effect, error) {
	before, replacedAt, err := c.versionBefore(ctx, key, revision)
	leavesNoGap := replacedAt == revision || before != nil && before.Revision == revision-1
	switch {
	case err != nil:
		return nil, err
	case !leavesNoGap && c.mayHaveLostWrites(key):
		return nil, ErrNotKept
	case before == nil || before.Write.Op != Put:
		return &Effect{}, nil
	}
	found := &Effect{Found: true, Revision: before.Revision, Created: before.Created, Version: before.Count}
	if needsValue {
		if found.Value, err = c.valueOf(ctx, before); err != nil {
			return nil, err
		}
	}
	return found, nil
}

// wasDeletedAt reports whether a key's last write is known to be a delete at a revision. It asks by a delete
// with that condition, which changes nothing either way, and needs no right to read.
func (c *Client) wasDeletedAt(ctx context.Context, key []byte, revision uint64) bool {
	r, err := c.Do(ctx, Op{Kind: Delete, Key: key, If: true, Expect: reference.StillAbsent + revision})
	return err == nil && !r.Conflict
}
