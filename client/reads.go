package client

import (
	"context"
	"errors"

	"quayside.example/ledgerwatch/internal/session"
)

type (
	// A Record is a key as one write has left it: its Key, Value, Revision, Created, Version and Writer.
	Record = session.Record
	// A Range asks for up to Limit keys of a [reference.Span], as they were at a Revision, where 0 means a fresh one.
	Range = session.Range
	// A Listing is one page of Records, at one Revision. If it says that there is More, Next is the Range of the following page.
	Listing = session.Listing
	// A Feed asks for the changes to a Span After a revision, where 0 means a fresh one.
	Feed = session.Feed
	// A Change is the Record that a write has left, and if the Feed asks for it, the Previous one.
	Change = session.Change
	// A Batch has all the Changes after the batch before it, Through a revision.
	Batch = session.Batch
	// A CompactedError is an ErrCompacted that has the Oldest revision that could still be read.
	CompactedError = session.CompactedError
)

// Some more kinds of ErrRefused.
var (
	// ErrCompacted says that a revision is older than the values that are kept, or than a shard's last recovery.
	ErrCompacted = session.ErrCompacted
	// ErrFutureRev says that a revision is over a second ahead of the servers' clocks.
	ErrFutureRev = session.ErrFutureRev
)

// MaxLimit bounds the records of one [Listing].
const MaxLimit = session.MaxLimit

// Snapshot returns a revision that splits no transaction, and has every write that was answered or seen before the call.
// It is settled in every shard, so no later write has that revision or a lower one.
func (c *Client) Snapshot(ctx context.Context) (uint64, error) { return 0, errors.ErrUnsupported }

// GetAt reads a key as it was at a revision. The record is nil if the key was absent. Two members have signed for it, and it has no receipt.
func (c *Client) GetAt(ctx context.Context, key []byte, revision uint64) (*Record, error) {
	return nil, errors.ErrUnsupported
}

// Range returns the first page of a range, in order of key. Keys that all begin with one whole {tag} need only one shard. Any other span needs all.
func (c *Client) Range(ctx context.Context, r Range) (*Listing, error) {
	return nil, errors.ErrUnsupported
}

// A Watcher follows a [Feed], for one goroutine. It works only while Next is being called, so it holds nothing and need not be closed.
type Watcher struct{}

// Watch begins to follow a feed. If that is from a fresh revision, it has every write that begins after Watch has returned.
func (c *Client) Watch(ctx context.Context, f Feed) (*Watcher, error) {
	return nil, errors.ErrUnsupported
}

// Through returns the revision through which all changes have been given. A Feed after it resumes there, with any client.
func (w *Watcher) Through() uint64 { return 0 }

// Next waits for the next batch. While nothing changes, an empty one comes about each second. It never splits a revision.
// It outlasts failovers, and waits for a stalled shard until ctx ends, with no [DefaultTimeout].
// After an error nothing has been skipped, and it may be called again.
func (w *Watcher) Next(ctx context.Context) (*Batch, error) { return nil, errors.ErrUnsupported }
