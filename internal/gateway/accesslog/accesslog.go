// Package accesslog keeps a gateway's record of which caller made each write. No call waits for the file, and no line is dropped:
// while lines cannot be written they stay in memory, and once they are many the gateway takes no more writes.
package accesslog

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"
	"unicode/utf8"
)

const (
	// mostPending is about two seconds' lines at a gateway's highest rate.
	mostPending = 16 << 20
	flushEvery  = 20 * time.Millisecond
)

// A Line is one call that may have changed something, or that the policy has denied.
type Line struct {
	Time    time.Time `json:"time"`
	Caller  string    `json:"caller"` // the name in its certificate, or empty without TLS
	Address string    `json:"address"`
	Call    string    `json:"call"`
	// Keys has those that are UTF-8, and Others the rest.
	Keys     []string `json:"keys,omitempty"`
	Others   [][]byte `json:"keys_base64,omitempty"`
	Outcome  string   `json:"outcome"`
	Revision uint64   `json:"revision,omitempty,string"`
	Repeated bool     `json:"repeated,omitempty"`
	Reason   string   `json:"reason,omitempty"`
}

// AddKey names a key that the call writes.
func (l *Line) AddKey(key []byte) {
	if utf8.Valid(key) {
		l.Keys = append(l.Keys, string(key))
	} else {
		l.Others = append(l.Others, key)
	}
}

// A Log appends lines of JSON to a file. It opens the file anew for each batch, so the file can be moved away at any time. The nil Log keeps nothing.
type Log struct {
	path string

	mu      sync.Mutex
	pending []byte
	fault   error // of the last flush
}

// Open returns the log in a file, which it creates if need be.
func Open(path string) (*Log, error) {
	l := &Log{path: path}
	if _, err := l.write(nil); err != nil {
		return nil, err
	}
	return l, nil
}

// Add takes a line, and does not wait.
func (l *Log) Add(line *Line) {
	text, _ := json.Marshal(line) // it has only strings, numbers and the present time
	l.mu.Lock()
	defer l.mu.Unlock()
	l.pending = append(append(l.pending, text...), '\n')
}

// IsFull reports whether so many lines wait that no more calls should make any.
func (l *Log) IsFull() bool {
	if l == nil {
		return false
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.pending) > mostPending
}

// Fault says why lines are not reaching the file, if they are not.
func (l *Log) Fault() string {
	if l == nil {
		return ""
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case l.fault != nil:
		return l.fault.Error()
	case len(l.pending) > mostPending:
		return "the disk of the access log hangs, or is too slow"
	}
	return ""
}

// Run writes lines until ctx ends, and then those that are left.
func (l *Log) Run(ctx context.Context) error {
	for ticks := time.Tick(flushEvery); l != nil; {
		select {
		case <-ctx.Done():
			return l.flush()
		case <-ticks:
			_ = l.flush() // Fault has it, and the next tries again
		}
	}
	return nil
}

func (l *Log) flush() error {
	l.mu.Lock()
	lines := l.pending
	l.mu.Unlock()
	if len(lines) == 0 {
		return nil
	}
	written, err := l.write(lines)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.pending, l.fault = slices.Delete(l.pending, 0, written), err
	return err
}

func (l *Log) write(lines []byte) (written int, err error) {
	f, err := os.OpenFile(l.path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err == nil {
		written, err = f.Write(lines)
		err = errors.Join(err, f.Close())
	}
	if err != nil {
		err = fmt.Errorf("cannot write the access log: %w", err)
	}
	return written, err
}
