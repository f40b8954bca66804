package main

import (
	"fmt"
	"time"
)

// What the caller of a transaction can be told, besides wrote, refused, unknown and odd.
const (
	otherwise = "otherwise" // a comparison did not hold at Rev
	short     = "short"     // funds were lacking
)

// Dealings are all that a bank's callers sent and were told, timed by the recorder's clock.
type Dealings struct {
	Opening   []Change // each account's first version
	Attempts  []*Attempt
	Readings  []*Reading
	Feeds     []*Feed
	Forgetful bool // histories may lack the values that were replaced

	// These are read once the load has ended.
	Records    []Change            // those of the payments that were made or cancelled
	Statements map[string][]Change // each account's history, oldest first
}

// A Change is a version of a key, as ranges, watches and histories give it over HTTP.
type Change struct {
	Key     string
	Value   string `json:",omitempty"`
	Rev     int64  `json:"revision,string"`
	Deleted bool   `json:",omitempty"`
}

// A Span says when a call was made, and through which firm's gateway.
type Span struct {
	Firm       string
	Start, End time.Duration
}

func (s Span) String() string {
	return fmt.Sprintf("%.3f-%.3fs by %s", s.Start.Seconds(), s.End.Seconds(), s.Firm)
}

// An Attempt is one transaction that tries to make a payment. One without accounts tries to cancel it.
type Attempt struct {
	Span
	Record, Mark  string // the key that it puts, and the value, which only repeats under one idempotency key share
	From, To      string
	Amount, Floor int64
	Memo          Change   `json:",omitzero"`  // a further put or delete
	If            []Change `json:",omitempty"` // the versions that it expects, with revision 0 for an absent key
	ByValue       bool     `json:",omitempty"` // it compares their values, where they exist, and not their revisions
	IsBlind       bool     `json:",omitempty"` // it reads nothing if a comparison fails
	HasKey        bool     `json:",omitempty"` // it has an idempotency key beside its comparisons
	Slips         int      `json:",omitempty"` // how many further keys it puts, with its mark

	Outcome string
	Rev     int64  `json:",omitempty"`
	Note    string `json:",omitempty"`
	Receipt string `json:"-"`
}

func (a *Attempt) answered() bool {
	return a.Outcome == wrote || a.Outcome == otherwise || a.Outcome == short
}

func (a *Attempt) inDoubt() bool { return a.Outcome == unknown || a.Outcome == odd }

// keys returns those that it locks.
func (a *Attempt) keys() (keys []string) {
	for _, key := range []string{a.Record, a.From, a.To, a.Memo.Key} {
		if key != "" {
			keys = append(keys, key)
		}
	}
	return append(keys, numbered(slipPrefix, a.Slips)...)
}

func (a *Attempt) String() string {
	return fmt.Sprintf("%q (%v) of %d from %s to %s: %s at %d %.200s", a.Mark, a.Span, a.Amount, a.From, a.To, a.Outcome, a.Rev, a.Note)
}

// A Reading is an answer that says how some keys were at a revision. A snapshot is one of no keys.
type Reading struct {
	Span
	What    string
	Rev     int64
	Prefix  string        `json:",omitempty"` // it covers every key that begins so,
	Keys    []string      `json:",omitempty"` // or else just these
	Fresh   bool          `json:",omitempty"` // it must have all that any caller had been told before it began
	Cut     bool          `json:",omitempty"` // every write that begins after it must have a higher revision
	Since   time.Duration `json:",omitempty"` // it must have every payment that was acknowledged before this
	Records []Change      `json:",omitempty"` // in the order of their keys
}

func (r *Reading) String() string { return fmt.Sprintf("%s (%v) at %d", r.What, r.Span, r.Rev) }

// A Feed is all that one watcher heard, through whichever gateways.
type Feed struct {
	Door, Prefix string
	After        int64
	Batches      []Batch
}

// A Batch claims to have all changes after the batch before, through its revision.
type Batch struct {
	Firm    string
	Rev     int64 `json:"revision,string"`
	Changes []Change
}

// through returns the revision after which the watcher resumes.
func (f *Feed) through() int64 {
	if len(f.Batches) == 0 {
		return f.After
	}
	return f.Batches[len(f.Batches)-1].Rev
}
