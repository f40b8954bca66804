// Package history records what clients send and get back, and checks with
// Porcupine that the record is linearizable.
package history

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"quayside.example/ledgerwatch/client"
)

// An Outcome is what a client learned of its operation.
type Outcome string

// The outcomes.
const (
	Answered Outcome = "answered"
	Refused  Outcome = "refused" // it certainly had no effect
	Unknown  Outcome = "unknown" // it may take effect at any time after its call, or never
)

// An Operation is one call and its outcome. Keys and values are text. No two
// puts to a key should have the same value, and a condition should expect absence
// or a revision that some answer gave.
type Operation struct {
	Client       int
	Call, Return time.Duration // since the recorder was made
	Kind         client.Kind
	Key          string
	Value        string `json:",omitzero"` // put, or got
	If           bool   `json:",omitzero"`
	Expect       uint64 `json:",omitzero"`

	Outcome Outcome
	Error   string `json:",omitzero"`
	// As in [client.Result].
	Conflict, Found bool   `json:",omitzero"`
	Revision, Index uint64 `json:",omitzero"`
	Direct          bool   `json:",omitzero"`
	Backdated       bool   `json:",omitzero"`
}

// changed reports whether the operation was answered that it had made a revision, which is then its Index. Any other
// write's Index is the shard's clock when it was decided.
func (o *Operation) changed() bool {
	return o.Outcome == Answered && !o.Conflict && (o.Kind == client.Put || o.Kind == client.Delete && (o.Found || o.expectsUnwritten()))
}

// expectsUnwritten reports whether the condition is that the key has never been written. Such a delete leaves a tombstone.
func (o *Operation) expectsUnwritten() bool { return o.If && o.Expect == stillAbsent }

// A Note marks an event, such as a fault, for whoever reads a failed history.
type Note struct {
	At   time.Duration
	Text string
}

// A History is a record of operations, in the order of their calls.
type History struct {
	Operations []Operation
	Notes      []Note
}

// Outcomes counts the operations by their outcome.
func (h History) Outcomes() map[Outcome]int {
	counts := map[Outcome]int{}
	for i := range h.Operations {
		counts[h.Operations[i].Outcome]++
	}
	return counts
}

// NoneFailed returns an error if any call has ended without an answer.
func (h History) NoneFailed() error {
	for _, o := range h.Operations {
		if o.Error != "" {
			return fmt.Errorf("of %v, the first to fail was %v at %v: %s", h.Outcomes(), &o, o.Call, o.Error)
		}
	}
	return nil
}

// A Recorder builds a history. It is safe for concurrent use.
type Recorder struct {
	start time.Time
	mu    sync.Mutex
	h     History
}

// NewRecorder returns a recorder for keys that are absent so far.
func NewRecorder() *Recorder { return &Recorder{start: time.Now()} }

// Begin records a call. Call it before the operation is sent, and end with its
// outcome; an operation that is never ended has an unknown one.
func (r *Recorder) Begin(clientNumber int, op client.Op) (end func(*client.Result, error)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	i := len(r.h.Operations)
	r.h.Operations = append(r.h.Operations, Operation{Client: clientNumber, Call: time.Since(r.start),
		Kind: op.Kind, Key: string(op.Key), Value: string(op.Value), If: op.If, Expect: op.Expect, Outcome: Unknown})
	return func(result *client.Result, err error) {
		r.mu.Lock()
		defer r.mu.Unlock()
		o := &r.h.Operations[i]
		o.Return = time.Since(r.start)
		if err != nil {
			o.Error = err.Error()
			if errors.Is(err, client.ErrRefused) || errors.Is(err, client.ErrInvalid) {
				o.Outcome = Refused
			}
			return
		}
		o.Outcome, o.Conflict, o.Found, o.Revision, o.Index = Answered, result.Conflict, result.Found, result.Revision, result.Index
		o.Direct, o.Backdated = result.Direct, result.Backdated
		if o.Kind == client.Get {
			o.Value = string(result.Value)
		}
	}
}

// Note records that something happened now.
func (r *Recorder) Note(text string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.h.Notes = append(r.h.Notes, Note{time.Since(r.start), text})
}

// History returns a copy of the record so far.
func (r *Recorder) History() History {
	r.mu.Lock()
	defer r.mu.Unlock()
	return History{slices.Clone(r.h.Operations), slices.Clone(r.h.Notes)}
}
