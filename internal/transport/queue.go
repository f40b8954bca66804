package transport

import (
	"sync"
	"sync/atomic"
)

const (
	maxQueued = 64 << 20 // bytes that may wait for one connection
	// ownQueued bytes may wait for a connection even if its account is spent, or a firm's
	// stalled machines would cut off its others.
	ownQueued = 256 << 10
	// frameOverhead is charged for each frame, so that empty ones are bounded too.
	frameOverhead = 64
)

type outgoing struct {
	frame []byte
	tally Tally
}

// A queue holds the frames that wait for one connection. Any goroutine may push.
type queue struct {
	wake    chan struct{}        // signalled when the queue stops being empty
	dialled atomic.Pointer[conn] // a server's open connection to another, if answers may go back between those two

	// Whoever takes frames and writes them holds writing.
	writing sync.Mutex
	conn    *conn // nil unless one is open
	spare   []outgoing

	mu      sync.Mutex
	account *account
	frames  []outgoing
	bytes   int // of frames, and of the batch that is being written
	closed  bool
}

func newQueue(a *account) *queue { return &queue{account: a, wake: make(chan struct{}, 1)} }

// push reports whether there was room for the frame.
func (q *queue) push(frame []byte, tally Tally) bool {
	size := len(frame) + frameOverhead
	q.mu.Lock()
	defer q.mu.Unlock()
	switch {
	case q.closed || q.bytes+size > maxQueued:
		return false
	case q.bytes+size <= ownQueued:
		q.account.charge(size)
	case !q.account.reserve(size):
		return false
	}
	q.bytes += size
	if q.frames = append(q.frames, outgoing{frame, tally}); len(q.frames) == 1 {
		signal(q.wake)
	}
	return true
}

// take returns all the frames, and fills spare next. They count against the
// bounds until they are given to done.
func (q *queue) take(spare []outgoing) []outgoing {
	q.mu.Lock()
	defer q.mu.Unlock()
	batch := q.frames
	q.frames = spare
	return batch
}

// done forgets a batch, and returns its slice if that is small enough to keep.
func (q *queue) done(batch []outgoing) (spare []outgoing) {
	size := 0
	for i := range batch {
		size += len(batch[i].frame) + frameOverhead
	}
	clear(batch)
	q.mu.Lock()
	q.account.refund(size)
	q.bytes -= size
	q.mu.Unlock()
	if cap(batch) > 1024 {
		return nil
	}
	return batch[:0]
}

// congested reports whether so much waits that more might soon be dropped.
func (q *queue) congested() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.bytes > maxQueued/2 || q.bytes > ownQueued && q.account.held.Load() > q.account.ceiling()/2
}

// chargeTo moves the queue, with what waits in it, to another account.
func (q *queue) chargeTo(a *account) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.account.refund(q.bytes)
	q.account = a
	a.charge(q.bytes)
}

func (q *queue) empty() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return len(q.frames) == 0
}

func (q *queue) drop() { q.done(q.take(nil)) }

func (q *queue) close() {
	q.mu.Lock()
	q.closed = true
	q.mu.Unlock()
	q.drop()
}

// signal leaves a token in a channel of capacity one.
func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
