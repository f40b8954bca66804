package session

import (
	"errors"
	"fmt"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/replica"
)

// An Op is one operation on one key. Its slices must not change until it is done.
type Op struct {
	Kind       replica.Op
	Key, Value []byte
	// If makes a write depend on the key's revision being Expect; 0 means absent. See also [replica.StillAbsent].
	If     bool
	Expect uint64
	// Heads makes a get ask for the heads of the key's history, in place of its value.
	Heads bool
	// Unseen is for a get whose value may reach no caller. It does not count as the new read for
	// which [ErrReadAgain] asks, unless its result is then passed to the client's Shown.
	Unseen bool
	// Basis is for a write whose Expect is not from a caller, but from this result of an Unseen get.
	Basis *Result
	// AwaitsPremises holds a conditional write back until every result by which this client has shown the revision Expect is confirmed.
	// No fork can then make it replace another value. That may take two seconds, and all three replicas.
	AwaitsPremises bool
}

// Every failure wraps one of these.
var (
	ErrInvalid = errors.New("invalid request")
	ErrRefused = errors.New("refused, with no effect")
	ErrUnknown = errors.New("outcome unknown: the write may yet take effect")
)

// ErrDenied is an ErrRefused that trying again will not mend.
var ErrDenied = fmt.Errorf("%w: the charter's access rules forbid it to this client; changing them takes an amendment", ErrRefused)

// Check returns why no server would take the operation, or nil.
func (op *Op) Check() error {
	switch {
	case op.Kind < replica.Get || op.Kind > replica.Delete:
		return fmt.Errorf("%w: it is not a get, a put or a delete", ErrInvalid)
	case len(op.Key) == 0:
		return fmt.Errorf("%w: the key is empty", ErrInvalid)
	case len(op.Key) > replica.MaxKey:
		return fmt.Errorf("%w: the key has %d bytes and the limit is %d; use a shorter one, such as its hash", ErrInvalid, len(op.Key), replica.MaxKey)
	case len(op.Value) > replica.MaxValue:
		return fmt.Errorf("%w: the value has %d bytes and the limit is %d; split it over several keys", ErrInvalid, len(op.Value), replica.MaxValue)
	case op.Kind != replica.Put && len(op.Value) > 0:
		return fmt.Errorf("%w: only a put has a value", ErrInvalid)
	case op.Kind != replica.Get && op.Heads:
		return fmt.Errorf("%w: only a get asks for the heads of a history", ErrInvalid)
	case op.Kind == replica.Get && op.If:
		return fmt.Errorf("%w: only a write has a condition", ErrInvalid)
	}
	return nil
}

// A Result is a reply whose two signatures and value have been checked.
type Result struct {
	// Conflict says that a write's condition did not hold, so it did nothing.
	Conflict bool
	// Found and Revision describe the key: for a write, as it was just before.
	Found    bool
	Revision uint64
	// Index is the shard's revision as of which a get was answered, or the revision
	// that a write wrote.
	Index uint64

	// For a get that found its key: the value, the revision that created the key,
	// the number of puts since, and the client that signed the last.
	Value            []byte
	Created, Version uint64
	Writer           charter.ID
	// Heads is set for a get that asked for it, and then nothing else is but Index.
	Heads *replica.Heads

	charter *charter.Charter
	parcel  *chain.Parcel
	point   int
	entry   []byte
	ack     *evidence.Ack
	path    chain.Path
	held    *heldReceipt // belongs to the Session
	doubt   *doubt       // nil unless it is of a get that found a reusable revision
}

// Receipt returns the reply with both of its signatures, as an evidence file.
func (r *Result) Receipt() []byte { return evidence.File(r.charter, r.Signed()) }

// Signed returns the reply with both of its signatures.
func (r *Result) Signed() *evidence.Receipt {
	return &evidence.Receipt{Authenticator: r.parcel.Authenticator(r.point), Entry: r.entry, Ack: r.ack, Path: r.path}
}
