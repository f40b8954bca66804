// Package accesslog keeps a gateway's record of which caller made each write. A write is sent only once a line about it is on the disk,
// so no crash leaves one unlogged. Its outcome follows in a second line, for which nothing waits. While lines cannot be written they stay in memory.
package accesslog

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"
	"unicode/utf8"

	"quayside.example/ledgerwatch/internal/durable"
)

const (
	// mostPending is about two seconds' lines at a gateway's highest rate.
	mostPending = 16 << 20
	flushEvery  = 20 * time.Millisecond
	// patience is how long the disk may take for one batch before it is said to hang.
	patience = 5 * time.Second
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
	wake chan struct{}

	mu      sync.Mutex
	pending []byte
	waiting []func(error) // for the next batch
	writing []func(error) // for the batch under way
	since   time.Time     // when that began, or zero
	fault   error         // of the last batch
}

var errHangs = errors.New("the disk of the access log hangs, or is too slow")

// Open returns the log in a file, which it creates if need be.
func Open(path string) (*Log, error) {
	l := &Log{path: path, wake: make(chan struct{}, 1)}
	if _, err := l.write(endOfTornLine(path), true); err != nil {
		return nil, err
	}
	return l, nil
}

// endOfTornLine returns what must come before the next line, if a crash has cut the file's last one short.
func endOfTornLine(path string) []byte {
	info, err := os.Stat(path)
	if err != nil || !info.Mode().IsRegular() || info.Size() == 0 {
		return nil
	}
	last := make([]byte, 1)
	if f, err := os.Open(path); err == nil {
		_, _ = f.ReadAt(last, info.Size()-1) // if that fails, an empty line does no harm
		_ = f.Close()
	}
	if last[0] == '\n' {
		return nil
	}
	return []byte{'\n'}
}

// Add takes a line, and does not wait.
func (l *Log) Add(line *Line) { l.add(line, nil) }

// Commit takes a line, and calls then once that is on the disk, or with the reason why it is not yet. All that come during one sync share the next, so then must not wait.
func (l *Log) Commit(line *Line, then func(error)) {
	l.add(line, then)
	select {
	case l.wake <- struct{}{}:
	default:
	}
}

// Await is Commit for a goroutine that may wait.
func (l *Log) Await(line *Line) error {
	ended := make(chan error, 1)
	l.Commit(line, func(err error) { ended <- err })
	return <-ended
}

func (l *Log) add(line *Line, then func(error)) {
	text, _ := json.Marshal(line) // it has only strings, numbers and the present time
	l.mu.Lock()
	defer l.mu.Unlock()
	l.pending = append(append(l.pending, text...), '\n')
	if then != nil {
		l.waiting = append(l.waiting, then)
	}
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
	case len(l.pending) > mostPending, l.hangs():
		return errHangs.Error()
	}
	return ""
}

func (l *Log) hangs() bool { return !l.since.IsZero() && time.Since(l.since) > patience }

// Run writes lines until ctx ends, and then those that are left.
func (l *Log) Run(ctx context.Context) error {
	if l == nil {
		return nil
	}
	go l.watchDisk(ctx)
	for ticks := time.Tick(flushEvery); ; {
		select {
		case <-ctx.Done():
			return l.flush(true)
		case <-l.wake:
		case <-ticks:
		}
		_ = l.flush(false) // Fault has it, and the next tries again
	}
}

// watchDisk lets nobody go on waiting for a disk that hangs.
func (l *Log) watchDisk(ctx context.Context) {
	for ticks := time.Tick(patience / 10); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		var late []func(error)
		l.mu.Lock()
		if l.hangs() {
			late, l.writing, l.waiting = slices.Concat(l.writing, l.waiting), nil, nil
		}
		l.mu.Unlock()
		tell(late, errHangs)
	}
}

func tell(waiting []func(error), err error) {
	for _, then := range waiting {
		then(err)
	}
}

func (l *Log) flush(isLast bool) error {
	l.mu.Lock()
	lines, mustSync := l.pending, isLast || len(l.waiting) > 0 || l.fault != nil
	if len(lines) == 0 && !mustSync {
		l.mu.Unlock()
		return nil
	}
	l.writing, l.waiting, l.since = l.waiting, nil, time.Now()
	l.mu.Unlock()

	written, err := l.write(lines, mustSync)

	l.mu.Lock()
	waiting := l.writing
	l.pending, l.writing, l.since, l.fault = slices.Delete(l.pending, 0, written), nil, time.Time{}, err
	l.mu.Unlock()
	tell(waiting, err)
	return err
}

func (l *Log) write(lines []byte, mustSync bool) (written int, err error) {
	f, err := os.OpenFile(l.path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err == nil {
		written, err = l.append(f, lines, mustSync)
		err = errors.Join(err, f.Close())
	}
	if err != nil {
		err = fmt.Errorf("cannot write the access log: %w", err)
	}
	return written, err
}

// append syncs only a regular file, as the log may also go to a pipe or a terminal.
func (l *Log) append(f *os.File, lines []byte, mustSync bool) (written int, err error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	if info.Mode().IsRegular() && info.Size() == 0 { // it may be new, unless the folder is another's to keep
		if err := durable.SyncDir(filepath.Dir(l.path)); err != nil && !errors.Is(err, fs.ErrPermission) {
			return 0, err
		}
	}
	if written, err = f.Write(lines); err != nil || !mustSync || !info.Mode().IsRegular() {
		return written, err
	}
	return written, f.Sync()
}
