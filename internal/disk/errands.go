package disk

import (
	"slices"
	"sync"
	"time"
)

// An Errand reads bulk rows, each chosen by the last, away from the owner's goroutine.
type Errand interface {
	Wants() BulkKey
	// Take may use row only during the call. It is nil if it cannot be had, and may also be what the row
	// held some time ago, since the top layer is the owner's alone.
	Take(row []byte) (more bool)
}

// A goroutine that waits for the device costs two turns of the kernel's scheduler and
// two of Go's. So a runner asks for many rows before it waits for the first.
const (
	maxRunners    = 4
	runnerErrands = 8
)

// errands are those that wait for a runner. Their sender bounds them.
type errands struct {
	mu      sync.Mutex
	waiting []Errand
	running int
	runners sync.WaitGroup
}

// Send has an Errand run.
func (d *fileDisk) Send(e Errand) {
	q := &d.errands
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.waiting = append(q.waiting, e); q.running < maxRunners && len(q.waiting) > q.running*runnerErrands/2 {
		q.running++
		q.runners.Go(d.runErrands)
	}
}

// refill adds waiting errands to a runner's own. If it then has none, it must end.
func (q *errands) refill(own []Errand) []Errand {
	q.mu.Lock()
	defer q.mu.Unlock()
	n := min(len(q.waiting), runnerErrands-len(own))
	own = append(own, q.waiting[:n]...)
	if q.waiting = slices.Delete(q.waiting, 0, n); len(own) == 0 {
		q.running--
	}
	return own
}

// rowBuffers hold a row while an errand takes it. Any node fits.
var rowBuffers = sync.Pool{New: func() any { return new([rowBufferSize]byte) }}

const rowBufferSize = 4 << 10

func (d *fileDisk) runErrands() {
	var layers [maxLayers]*layer
	buf := rowBuffers.Get().(*[rowBufferSize]byte)
	defer rowBuffers.Put(buf)
	for own := d.errands.refill(nil); len(own) > 0; own = d.errands.refill(own) {
		r := d.beginSynced(layers[:0])
		own = r.round(own, buf[:])
		r.end()
	}
}

// round reads a row for each errand, and returns those that want more.
func (r *reading) round(list []Errand, buf []byte) []Errand {
	var extents [runnerErrands]extent
	for i, e := range list {
		found, err := r.find(e.Wants())
		if r.d.cannotRead(err) == nil && found.at != 0 {
			extents[i] = found
			r.d.files.prefetch(found.at, int64(found.size)+checksumSize)
		}
	}
	more := list[:0]
	for i, e := range list {
		var row []byte
		if extents[i].at != 0 {
			var err error
			row, _, err = r.load(e.Wants(), extents[i], buf)
			_ = r.d.cannotRead(err) // which stops the server
		}
		if e.Take(row) {
			more = append(more, e)
		}
	}
	return more
}

// slowRead is longer than a read of the operating system's cache takes, and
// shorter than a read of a device.
const slowRead = 30 * time.Microsecond

// The disk counts as cold while there is a dear read for about every 32nd time that
// it is asked. A lost update does not matter.
func (d *fileDisk) noteDearRead() { d.chill.Store(min(d.chill.Load()+32, 2048)) }

func (d *fileDisk) Cold() bool {
	chill := d.chill.Load()
	if chill > 0 {
		d.chill.Store(chill - 1)
	}
	return chill > 256
}
