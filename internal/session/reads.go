package session

import (
	"fmt"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/reference"
)

// Why a revision cannot be read. Both are kinds of ErrRefused.
var (
	ErrCompacted = fmt.Errorf("%w: that revision is older than the values that are kept, or than a recovery; list again at a fresh one", ErrRefused)
	ErrFutureRev = fmt.Errorf("%w: that revision is in the future", ErrRefused)
)

// A CompactedError is an ErrCompacted.
type CompactedError struct {
	Oldest uint64 // no lower revision can be read. It is only what two members say, and it rises with time
}

func (e *CompactedError) Error() string {
	return fmt.Sprintf("%v (the oldest is %d)", ErrCompacted, e.Oldest)
}

// Unwrap returns ErrCompacted.
func (*CompactedError) Unwrap() error { return ErrCompacted }

// A Record is a key as one write has left it.
type Record struct {
	Key, Value []byte
	Salt       [reference.SaltSize]byte // under the value's digest; zero where values were not asked for
	Revision   uint64                   // of that write
	// Created is the revision that created the key, and Version the number of writes since. A delete leaves both 0.
	Created, Version uint64
	Writer           charter.ID
}

// Deleted reports whether the write was a delete. A listing has no such record.
func (r *Record) Deleted() bool { return r.Version == 0 }

// MaxLimit bounds the records of one [Listing].
const MaxLimit = 10_000

// A Range asks for keys in order, as they were at one revision. An empty To means no upper bound.
type Range struct {
	reference.Span
	Revision uint64 // 0 for a fresh one
	Limit    int    // on the records; 0, or more than MaxLimit, means MaxLimit
	KeysOnly bool
	// Readable leaves out the keys that the client may not read. Without it, a span that could hold any is denied.
	Readable bool
}

// A Listing is the first page of a [Range]. It ends before its limit once it has a few MiB of values.
type Listing struct {
	Revision uint64
	Records  []Record
	// More says that there is a further record, and Next is the range that begins with it.
	More bool
	Next Range
}

// An UnfinishedError is the ErrRefused of a [Range] whose time ran out among deleted keys. The same range would fare no better.
type UnfinishedError struct {
	Listing        // what was found so far, which may be nothing. Its Next goes on, and may have no record
	Passed  []byte // the key just before that
}

func (e *UnfinishedError) Error() string {
	return fmt.Sprintf("%v: the time ran out among deleted keys; go on after %q", ErrRefused, e.Passed)
}

// Unwrap returns ErrRefused.
func (*UnfinishedError) Unwrap() error { return ErrRefused }

// A Feed asks for the changes to some keys. An empty To means no upper bound.
type Feed struct {
	reference.Span
	After    uint64 // the revision through which the caller knows them; 0 for a fresh one
	Previous bool   // asks for what each change has replaced
	Readable bool   // as in a [Range], by the access rules of the moment
	Beside   string // if not empty, only this key's shard is followed
}

// Shards returns those that the feed follows, in order.
func (f Feed) Shards(c *charter.Charter) []charter.Shard {
	if f.Beside != "" {
		return []charter.Shard{c.ShardOf([]byte(f.Beside))}
	}
	return f.Span.Shards(c)
}

// A Change is a write that is final.
type Change struct {
	Record
	Replaces uint64  // the revision of the key's write before, which may be a delete; 0 if there was none
	Previous *Record // if the feed asks for it, and the key existed
}

// A Batch is all the changes after the batch before it, and through a revision. They are in order of revision, and then of key.
type Batch struct {
	Through uint64
	Changes []Change

	reached uint64 // as in a [reading]
	room    int    // how many such changes a batch should have
}
