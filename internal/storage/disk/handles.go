package disk

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quayside.example/ledgerwatch/internal/openfiles"
)

// mostOpen returns how many data files stay open for reading. As many of the index's tables do.
func mostOpen() int { return min(max(openfiles.Share(32), 4), 2048) }

// handles keep a bounded number of files open for reading. Any goroutine may use them.
// The bound is exceeded only while more files than that are being read at once.
type handles struct {
	open func(number uint32) (vfs.File, error)
	most int

	mu       sync.Mutex
	byNumber map[uint32]*handle
	queue    []*handle // the first is the next to be closed, unless it has been used since it joined
}

type handle struct {
	vfs.File
	number  uint32
	users   atomic.Int32 // rises only under handles.mu
	wasUsed bool
}

func (h *handle) release() { h.users.Add(-1) }

// take returns an open file, which the caller must release.
func (hs *handles) take(number uint32) (*handle, error) {
	if h := hs.share(number, nil); h != nil {
		return h, nil
	}
	for hs.closeIdle(hs.most - 1) {
	}
	file, err := hs.open(number)
	for errors.Is(err, syscall.EMFILE) && hs.closeIdle(0) {
		file, err = hs.open(number)
	}
	if err != nil {
		return nil, err
	}
	h := hs.share(number, file)
	if h.File != file { // another reader was quicker
		_ = file.Close() // nothing was written through it
	}
	return h, nil
}

// share adds a user to a file's handle. If there is none, it makes one of the opened file, or returns nil.
func (hs *handles) share(number uint32, opened vfs.File) *handle {
	hs.mu.Lock()
	defer hs.mu.Unlock()
	h := hs.byNumber[number]
	switch {
	case h != nil:
		h.wasUsed = true
	case opened == nil:
		return nil
	default:
		h = &handle{File: opened, number: number}
		hs.byNumber[number], hs.queue = h, append(hs.queue, h)
	}
	h.users.Add(1)
	return h
}

// closeIdle closes one file that nobody is reading, if more than so many are open, and reports whether it did.
func (hs *handles) closeIdle(keep int) bool {
	h := hs.removeIdle(keep)
	if h != nil {
		_ = h.Close() // nothing was written through it
	}
	return h != nil
}

func (hs *handles) removeIdle(keep int) *handle {
	hs.mu.Lock()
	defer hs.mu.Unlock()
	for turns := 2 * len(hs.queue); turns > 0 && len(hs.queue) > keep; turns-- {
		h := hs.queue[0]
		hs.queue = hs.queue[1:]
		if !h.wasUsed && h.users.Load() == 0 {
			delete(hs.byNumber, h.number)
			return h
		}
		h.wasUsed, hs.queue = false, append(hs.queue, h)
	}
	return nil
}

// forget closes a file that nobody will read again.
func (hs *handles) forget(number uint32) error {
	hs.mu.Lock()
	h := hs.byNumber[number]
	delete(hs.byNumber, number)
	hs.queue = slices.DeleteFunc(hs.queue, func(other *handle) bool { return other == h })
	hs.mu.Unlock()
	if h == nil {
		return nil
	}
	return h.Close()
}

func (hs *handles) close() (err error) {
	for _, h := range hs.queue {
		err = errors.Join(err, h.Close())
	}
	return err
}
