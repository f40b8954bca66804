package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/export"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

type (
	// A Record is a key as one write has left it: its Key, Value, Revision, Created, Version and Writer.
	Record = session.Record
	// A Range asks for up to Limit keys of a [reference.Span], as they were at a Revision, where 0 means a fresh one. An empty To means no upper bound.
	Range = session.Range
	// A Listing is one page of Records, at one Revision. If it says that there is More, Next is the Range of the following page.
	Listing = session.Listing
	// ShardKeys are all of one shard's Records, without their values, from some position up to an End.
	ShardKeys = session.ShardKeys
	// A Feed asks for the changes to a Span After a revision, where 0 means a fresh one. An empty To means no upper bound.
	Feed = session.Feed
	// A Change is the Record that a write has left, and if the Feed asks for it, the Previous one.
	Change = session.Change
	// A Batch has all the Changes after the batch before it, Through a revision.
	Batch = session.Batch
	// A CompactedError is an ErrCompacted that has the Oldest revision that could still be read.
	CompactedError = session.CompactedError
	// An UnfinishedError is the ErrRefused of a Range whose time ran out among deleted keys. It has the Records so far, and the Next range.
	UnfinishedError = session.UnfinishedError
)

// Some more kinds of ErrRefused.
var (
	// ErrCompacted says that a revision is older than the values that are kept, or than a shard's last recovery.
	ErrCompacted = session.ErrCompacted
	// ErrFutureRev says that a revision is over a second ahead of the union's time.
	ErrFutureRev = session.ErrFutureRev
)

// MaxLimit bounds the records of one [Listing].
const MaxLimit = session.MaxLimit

// MaxKeys bounds the records of one [ShardKeys].
const MaxKeys = session.MaxKeys

// Snapshot returns a revision that splits no transaction, and has every write that was answered or seen before the call.
// It is settled in every shard, so no later write has that revision or a lower one.
func (c *Client) Snapshot(ctx context.Context) (uint64, error) {
	return read(ctx, c, DefaultTimeout, c.session.Snapshot)
}

// GetAt reads a key as it was at a revision. The record is nil if the key was absent. Two members have signed for it, and it has no receipt.
func (c *Client) GetAt(ctx context.Context, key []byte, revision uint64) (*Record, error) {
	if err := (&Op{Kind: Get, Key: key}).Check(); err != nil {
		return nil, err
	}
	page, err := c.Range(ctx, Range{Span: reference.Only(key), Revision: revision})
	if err != nil || len(page.Records) == 0 {
		return nil, err
	}
	return &page.Records[0], nil
}

// Range returns the first page of a range, in order of key. Keys that all begin with one whole {tag} need only one shard. Any other span needs all.
func (c *Client) Range(ctx context.Context, r Range) (*Listing, error) {
	return readKeys(ctx, c, r.Readable, DefaultTimeout, func(timeout time.Duration, done func(*Listing, error)) func() {
		return c.session.Range(r, timeout, done)
	})
}

// Page returns what a query picks in one shard, from a position on, with the two members' claims. Exports are made of these.
func (c *Client) Page(ctx context.Context, shard charter.Shard, q reference.Query, start string) (*export.Page, error) {
	if err := recode(&q); err != nil {
		return nil, err
	}
	return read(ctx, c, DefaultTimeout, func(timeout time.Duration, done func(*export.Page, error)) func() {
		return c.session.Page(shard, q, start, timeout, done)
	})
}

// Keys is Page for up to so many records, with no values and no claims. A long listing is cheaper shard by shard than with [Client.Range].
func (c *Client) Keys(ctx context.Context, shard charter.Shard, q reference.Query, start string, limit int) (*ShardKeys, error) {
	if err := recode(&q); err != nil {
		return nil, err
	}
	return read(ctx, c, DefaultTimeout, func(timeout time.Duration, done func(*ShardKeys, error)) func() {
		return c.session.Keys(shard, q, start, limit, timeout, done)
	})
}

// recode makes a query what a server will decode, and returns an error if none would.
func recode(q *reference.Query) error {
	fields := wire.NewReader(q.Append(nil))
	if q.Read(fields); fields.Done() != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, fields.Err())
	}
	return nil
}

// A Watcher follows a [Feed], for one goroutine. It works only while Next is being called, so it holds nothing and need not be closed.
type Watcher struct {
	c      *Client
	cursor session.Cursor
}

// Watch begins to follow a feed. If that is from a fresh revision, it has every write that begins after Watch has returned.
func (c *Client) Watch(ctx context.Context, f Feed) (*Watcher, error) {
	cursor, err := readKeys(ctx, c, f.Readable, DefaultTimeout, func(timeout time.Duration, done func(session.Cursor, error)) func() {
		return c.session.Follow(f, timeout, done)
	})
	if err != nil {
		return nil, err
	}
	return &Watcher{c, cursor}, nil
}

// Through returns the revision through which all changes have been given. A Feed after it resumes there, with any client.
func (w *Watcher) Through() uint64 { return w.cursor.After }

// Next waits for the next batch. While nothing changes, an empty one comes about each second. It never splits a revision.
// It outlasts failovers, and waits for a stalled shard until ctx ends, with no [DefaultTimeout].
// After an error nothing has been skipped, and it may be called again.
func (w *Watcher) Next(ctx context.Context) (*Batch, error) {
	batch, err := readKeys(ctx, w.c, w.cursor.Readable, session.MaxTimeout, func(timeout time.Duration, done func(*Batch, error)) func() {
		return w.c.session.Changes(w.cursor, timeout, done)
	})
	if err == nil {
		w.cursor.Pass(batch)
	}
	return batch, err
}

// amendmentPause is how long a reading waits for an amendment to spread, before it begins again.
const amendmentPause = 50 * time.Millisecond

var errAmendmentSpreads = fmt.Errorf("%w: this client and the shards have different access rules, while an amendment spreads", ErrRefused)

// readKeys is read, except that one which leaves out what it may not read is never denied for that. It waits until the client and the shards agree on what that is.
func readKeys[T any](ctx context.Context, c *Client, onlyReadable bool, timeout time.Duration, begin func(time.Duration, func(T, error)) (cancel func())) (T, error) {
	for deadline := time.Now().Add(timeout); ; time.Sleep(amendmentPause) {
		result, err := read(ctx, c, time.Until(deadline), begin)
		if !onlyReadable || !errors.Is(err, session.ErrOtherCharter) {
			return result, err
		} else if ctx.Err() != nil || time.Until(deadline) < amendmentPause {
			return result, errAmendmentSpreads
		}
	}
}

// read begins one of the session's readings, and waits until it or ctx ends. The timeout counts only if ctx has no deadline.
func read[T any](ctx context.Context, c *Client, timeout time.Duration, begin func(time.Duration, func(T, error)) (cancel func())) (result T, err error) {
	if _, ok := ctx.Deadline(); ok {
		timeout = session.MaxTimeout
	}
	var cancel func()
	ended := make(chan struct{})
	end := func(r T, e error) {
		result, err = r, e
		close(ended)
	}
	if !c.call(func() { cancel = begin(timeout, end) }) {
		<-c.stopped
		return result, session.ErrClosed
	}
	select {
	case <-ended:
	case <-ctx.Done():
		c.call(cancel) // a client that has closed has ended the reading itself
		if <-ended; err != nil {
			err = fmt.Errorf("%w: %w", err, ctx.Err())
		}
	}
	return result, err
}
