package reference

import (
	"fmt"

	"quayside.example/ledgerwatch/wire"
)

// A Status says how one copy of a request ended.
type Status byte

// The first four decide a write: no other copy of it, earlier or later, has another effect. The others say only
// that this copy did nothing. A leader can bring about some of those at will, so none may be reported as a refusal.
const (
	OK       Status = 1 + iota
	Conflict        // the write's condition did not hold
	Denied          // the charter's access rules forbid it
	Reused          // the firm has used this idempotency key, on this key, for a different write

	Expired    // its session is done with that number, or gave it to another write; the outcome is unknown
	OldEra     // the shard has been recovered since the write's era; the outcome is unknown
	Busy       // the entry had no room for it, or its era has not begun; send it again
	Unsigned   // no client of the ledger's charter has signed this copy; send it again
	WrongShard // the key belongs to another shard
	Locked     // a transaction holds a key that it needs, or a fence does; the leader orders it again when that has ended
	Unheeded   // it would change nothing, and its client has begun too many sessions with such writes; the outcome is unknown
)

// Succeeded reports whether the result says something about the key.
func (s Status) Succeeded() bool { return s == OK || s == Conflict }

// Decides reports whether the status is one of those that decide a write.
func (s Status) Decides() bool { return OK <= s && s <= Reused }

// String returns the status in a word or two.
func (s Status) String() string {
	if s < OK || s > Unheeded {
		return "no status"
	}
	return [...]string{
		OK: "ok", Conflict: "conflict", Denied: "denied", Reused: "idempotency key reused",
		Expired: "expired", OldEra: "old era", Busy: "busy", Unsigned: "unsigned", WrongShard: "wrong shard", Locked: "locked", Unheeded: "unheeded",
	}[s]
}

// A Result answers one request.
type Result struct {
	Request wire.Hash // its digest
	Status  Status
	// Clock is the moment of which the result speaks: the shard's clock after the request, which no revision so far is above.
	// For a write that was decided before, it is the clock of that time, since the key may have changed since.
	Clock Time
	Era   int // the shard's

	// Record answers a Get. It may be a tombstone, so ask Exists.
	Record Record
	// Ahead is the shard's clock, if a read has met a write or add that is pending. Clock is then the revision through which the key is settled.
	// The record was the key's at that revision, but a caller may have seen later transactions elsewhere, so a client must read again.
	Ahead Time
	// Vote answers a step, if the status is OK.
	Vote *Vote
	// Heads answers a GetHeads.
	Heads Heads
	// Settled answers a GetClock: see [Machine.Settled].
	Settled Time
	// Age is the shard's, after a step that has no transaction (age.go).
	Age Time

	// Revision is the one that a write gave its key, or 0 if it changed nothing.
	Revision uint64
	// Before is the key's revision just before a write. It is 0 if the key was absent, or if the client may not read it.
	Before uint64
	// Repeated says that the write did nothing itself, and that Status, Revision and Before are those of
	// an earlier write of its firm with the same [Idempotency].
	Repeated bool
	// IsBound says that the write's session has told it from others by its whole digest, as it does from the fourth rules on.
	IsBound bool
}

// ShowsValue reports whether something goes to the caller beside the result: the record's value, or a vote's findings.
func (p *Result) ShowsValue() bool {
	return p.Record.Exists() || p.Vote != nil && p.Vote.Found != wire.Hash{}
}

// Changed reports whether a write, or the one that it repeats, left a version.
func (p *Result) Changed() bool { return p.Revision != 0 }

const resultTag = 'R'

// The forms of a result say which of its fields are not zero.
const (
	formBare byte = iota
	formRecord
	formHeads
	formWrite
	formSettled
	formVote
	formPending // Ahead, and then another form
	formBound   // IsBound, and then another form
	formAged    // Settled and Age
)

func (p *Result) form() byte {
	switch {
	case p.Vote != nil:
		return formVote
	case p.Record.Revision != 0:
		return formRecord
	case p.Heads != Heads{}:
		return formHeads
	case p.Revision != 0 || p.Before != 0 || p.Repeated:
		return formWrite
	case p.Age != 0:
		return formAged
	case p.Settled != 0:
		return formSettled
	}
	return formBare
}

// Append appends the result's encoding.
func (p *Result) Append(b []byte) []byte {
	b = append(append(append(b, resultTag), p.Request[:]...), byte(p.Status))
	form := p.form()
	if b = wire.AppendCount(wire.AppendUint(b, p.Clock), p.Era); p.IsBound {
		b = append(b, formBound)
	}
	if p.Ahead != 0 {
		b = wire.AppendUint(append(b, formPending), p.Ahead)
	}
	b = append(b, form)
	switch form {
	case formVote:
		return p.Vote.append(b)
	case formRecord:
		return p.Record.Append(b)
	case formHeads:
		return p.Heads.OfShard.Append(p.Heads.OfKey.Append(b))
	case formWrite:
		return wire.AppendBool(wire.AppendUint(wire.AppendUint(b, p.Revision), p.Before), p.Repeated)
	case formSettled:
		return wire.AppendUint(b, p.Settled)
	case formAged:
		return wire.AppendUint(wire.AppendUint(b, p.Settled), p.Age)
	}
	return b
}

// Read decodes the result.
func (p *Result) Read(r *wire.Reader) {
	if r.Byte() != resultTag {
		r.Fail("not a result")
	}
	*p = Result{Request: r.Hash(), Status: Status(r.Byte()), Clock: Time(r.UintBelow(EndOfTime)), Era: int(r.UintBelow(maxCharter))}
	form := r.Byte()
	if p.IsBound = form == formBound; p.IsBound {
		form = r.Byte()
	}
	if form == formPending {
		if p.Ahead = Time(r.UintBelow(EndOfTime)); p.Ahead != 0 {
			form = r.Byte()
		}
	}
	switch form {
	case formVote:
		p.Vote = new(Vote)
		p.Vote.read(r)
	case formRecord:
		p.Record.Read(r)
	case formHeads:
		p.Heads.OfKey.Read(r)
		p.Heads.OfShard.Read(r)
	case formWrite:
		p.Revision, p.Before, p.Repeated = r.UintBelow(EndOfTime), r.UintBelow(EndOfTime), r.Bool()
	case formSettled:
		p.Settled = Time(r.UintBelow(EndOfTime))
	case formAged:
		p.Settled, p.Age = Time(r.UintBelow(EndOfTime)), Time(r.UintBelow(EndOfTime))
	}
	if p.Status < OK || p.Status > Unheeded || form != p.form() {
		r.Fail("a result of an unknown status or form")
	}
}

// ParseResult decodes a result.
func ParseResult(b []byte) (*Result, error) {
	p, r := new(Result), wire.NewReader(b)
	if p.Read(r); r.Done() != nil {
		return nil, fmt.Errorf("result: %w", r.Err())
	}
	return p, nil
}
