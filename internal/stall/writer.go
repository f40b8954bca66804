package stall

import (
	"io"
	"sync"
	"time"
)

// maxUnwritten bounds the bytes that wait in a [Writer]. One write may pass it.
const maxUnwritten = 1 << 20

// A Writer passes on each write whole and in order, and never waits. While too much is unwritten it drops writes. It is safe for concurrent use.
type Writer struct {
	to       io.Writer
	onResume func(dropped int)

	mu      sync.Mutex
	waiting [][]byte
	bytes   int // of those, and of the write under way
	dropped int
	drained chan struct{} // nil unless a goroutine is writing, which closes it
	since   time.Time     // when its last write began
}

// NewWriter returns a writer that calls onResume when it has caught up after dropping some writes. That may write.
func NewWriter(to io.Writer, onResume func(dropped int)) *Writer {
	return &Writer{to: to, onResume: onResume}
}

// Write never fails.
func (w *Writer) Write(b []byte) (int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.bytes >= maxUnwritten {
		w.dropped++
		return len(b), nil
	}
	w.waiting, w.bytes = append(w.waiting, append([]byte(nil), b...)), w.bytes+len(b)
	if w.drained == nil {
		w.drained, w.since = make(chan struct{}), time.Now()
		go w.drain()
	}
	return len(b), nil
}

func (w *Writer) drain() {
	w.mu.Lock()
	defer w.mu.Unlock()
	for len(w.waiting) > 0 {
		next := w.waiting[0]
		w.waiting[0] = nil
		w.waiting, w.since = w.waiting[1:], time.Now()
		w.mu.Unlock()
		_, _ = w.to.Write(next) // there is nobody to tell
		w.mu.Lock()
		if w.bytes -= len(next); len(w.waiting) == 0 && w.dropped > 0 {
			dropped := w.dropped
			w.dropped = 0
			w.mu.Unlock()
			w.onResume(dropped)
			w.mu.Lock()
		}
	}
	close(w.drained)
	w.drained = nil
}

// Flush waits until all is written, but not beyond patience from the start of the write under way. So a write that hangs costs that wait once.
func (w *Writer) Flush(patience time.Duration) {
	w.mu.Lock()
	drained, since := w.drained, w.since
	w.mu.Unlock()
	if drained != nil {
		await(drained, patience-time.Since(since))
	}
}
