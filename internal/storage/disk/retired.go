package disk

import (
	"slices"
	"sync/atomic"
	"time"
)

// A retirement is files that only old readings can still reach.
type retirement struct {
	files   []uint32
	readers *atomic.Int32
}

// A pin is the files that a view can reach: those that had been begun when it was taken. A backup keeps its view for hours,
// and must not keep all that is written meanwhile.
type pin struct {
	newest [2]uint32 // of the log, and of survivors
	since  time.Time
}

func (p *pin) holds(number uint32) bool { return number <= p.newest[number%2] }

// pinFiles is called by the owner, once a view has its snapshot.
func (d *fileDisk) pinFiles() *pin {
	d.files.mu.Lock()
	p := &pin{[2]uint32{d.next.file(), d.files.lastSurvivors}, time.Now()}
	d.files.mu.Unlock()
	d.mu.Lock()
	defer d.mu.Unlock()
	d.pins = append(d.pins, p)
	return p
}

func (d *fileDisk) unpin(p *pin) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.pins = slices.DeleteFunc(d.pins, func(other *pin) bool { return other == p })
}

// isPinned reports whether a view that is at least so old can reach a file.
func (d *fileDisk) isPinned(number uint32, age time.Duration) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.ContainsFunc(d.pins, func(p *pin) bool { return p.holds(number) && time.Since(p.since) >= age })
}

// retire gives up some files in which nothing is live any more.
func (c *collector) retire(files []uint32) error {
	d := c.d
	if len(files) > 0 {
		// A restart must neither replay these files nor find an index that names them.
		if err := d.flushIndex(); err != nil {
			return err
		}
		d.files.retire(files)
		d.mu.Lock()
		c.retired, d.readers = append(c.retired, retirement{files, d.readers}), new(atomic.Int32)
		d.mu.Unlock()
	}
	return c.removeRetired()
}

// removeRetired frees the files that nobody can reach any more. A disk that is short of room keeps none for reuse.
func (c *collector) removeRetired() error {
	for ; len(c.retired) > 0 && c.retired[0].readers.Load() == 0; c.retired = c.retired[1:] {
		c.pinned = append(c.pinned, c.retired[0].files...)
	}
	var still []uint32
	for _, number := range c.pinned {
		if c.d.isPinned(number, 0) {
			still = append(still, number)
		} else if err := c.d.files.discard(number); err != nil {
			return CannotWrite("the data directory", err)
		}
	}
	if c.pinned = still; c.d.files.hasAmpleRoom(0) {
		return nil
	}
	for number, ok := c.d.files.takeSpare(); ok; number, ok = c.d.files.takeSpare() {
		if err := c.d.files.fs.Remove(c.d.files.path(number)); err != nil {
			return CannotWrite("the data directory", err)
		}
	}
	return nil
}
