package storage

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// A census waits for collectEvery, and for censusShare times as long as the last
	// one took, which bounds its share of a core however large the index is.
	collectEvery = 10 * time.Second
	censusShare  = 50

	// A step visits this many pages or moves this many bytes. Then layers get their turn.
	stepPages = 1024
	stepBytes = 4 << 20
	// roundFiles is how many files' worth of survivors may be copied before any
	// space is freed.
	roundFiles = 16
)

var errStopped = errors.New("the disk is being closed")

// A collector frees the space of deleted bulk rows. It counts from the index what
// each file still holds, so a deletion costs no bookkeeping. It then copies the
// survivors out of the files that are more than half garbage, and deletes those.
// Most of the log dies young, and what survives once is kept apart from it.
type collector struct {
	d         *fileDisk
	due       bool // rows have been deleted since the last census
	eager     bool
	notBefore time.Time
	next      address // where the next survivors go; 0 for a new file
	retired   []retirement
}

// A retirement is files that only old readings can still reach.
type retirement struct {
	files   []uint32
	readers *atomic.Int32
}

func (c *collector) run() error {
	if err := c.removeRetired(); err != nil || !c.due || !c.eager && time.Now().Before(c.notBefore) {
		return err
	}
	return c.collect()
}

// collect takes a census, and frees the files that are more than half garbage.
func (c *collector) collect() error {
	d, start := c.d, time.Now()
	// The log's files from here on can still gain rows that the census misses.
	indexed := d.indexed.file()
	c.due = false
	live, err := c.census()
	if err != nil {
		return err
	}
	c.notBefore = time.Now().Add(max(collectEvery, censusShare*time.Since(start)))

	sizes := d.files.sizes()
	for number := range live {
		if sizes[number] == 0 {
			return damage("%s is missing or empty", fileName(number))
		}
	}
	for _, r := range c.retired {
		for _, number := range r.files {
			delete(sizes, number)
		}
	}
	var victims []uint32
	var survivors int64
	for _, number := range slices.Sorted(maps.Keys(sizes)) {
		switch {
		case isLog(number) && number >= indexed || 2*live[number] > sizes[number]:
		case live[number] > 0 && survivors >= roundFiles*d.files.full:
			c.due, c.notBefore = true, time.Time{}
		default:
			victims, survivors = append(victims, number), survivors+live[number]
		}
	}
	if len(victims) == 0 {
		return nil
	}
	if slices.Contains(victims, c.next.file()) {
		c.next = 0
	}
	if survivors > 0 {
		if err := c.evacuate(victims); err != nil {
			return err
		}
	}
	// A restart must neither replay these files nor find an index that names them.
	if err := d.flushIndex(); err != nil {
		return err
	}
	d.mu.Lock()
	c.retired, d.readers = append(c.retired, retirement{victims, d.readers}), new(atomic.Int32)
	d.mu.Unlock()
	return c.removeRetired()
}

func (c *collector) removeRetired() error {
	for ; len(c.retired) > 0 && c.retired[0].readers.Load() == 0; c.retired = c.retired[1:] {
		for _, number := range c.retired[0].files {
			if err := c.d.files.remove(number); err != nil {
				return cannotWrite("the data directory", err)
			}
		}
	}
	return nil
}

// census returns the live bytes of each file. On the way it rewrites the pages
// that mostly tell of deleted keys.
func (c *collector) census() (map[uint32]int64, error) {
	live := map[uint32]int64{}
	return live, c.walk(func(b *pebble.Batch, name []byte, list []extent, changes int) (bool, error) {
		for _, e := range list {
			live[e.at.file()] += int64(e.size) + checksumSize
		}
		if len(list) == 0 {
			return true, b.Delete(name, nil)
		} else if changes > 2*len(list) {
			return true, b.Set(name, appendExtents(nil, list), nil)
		}
		return true, nil
	}, nothingToSync)
}

// evacuate copies what is live in the victims, which ascend, and points the index
// at the copies. They go in order of keys, so a shard's values end up together.
func (c *collector) evacuate(victims []uint32) error {
	d := c.d
	r := reading{d: d} // this goroutine alone deletes files
	var copies []byte
	return c.walk(func(b *pebble.Batch, name []byte, list []extent, _ int) (bool, error) {
		var p page
		var leaving []extent
		for _, e := range list {
			if _, found := slices.BinarySearch(victims, e.at.file()); found {
				leaving = append(leaving, e)
			}
			p.note(e)
		}
		if len(leaving) == 0 {
			return true, nil
		}
		if len(copies) == 0 && (c.next == 0 || c.next.offset() >= d.files.full) {
			c.next = d.files.unused(false)
		}
		_, err := r.loadAll(parseBulk(name), leaving, func(k bulkKey, value []byte) bool {
			p[byte(k.number)].at = c.next + address(len(copies))
			copies = appendChecked(copies, k, value)
			return len(copies) < stepBytes
		})
		return len(copies) < stepBytes, cmp.Or(err, b.Set(name, appendExtents(nil, p.live(nil)), nil))
	}, func() error {
		if len(copies) == 0 {
			return nil
		}
		if err := d.files.append(c.next, copies); err != nil {
			return cannotWrite("the survivors of old files", err)
		}
		c.next, copies = c.next+address(len(copies)), copies[:0]
		return nil
	})
}

// A pageVisit sees a page's live extents and how many changes are stored for it,
// and may rewrite it. If it is not done, the next step starts with that page again.
type pageVisit func(b *pebble.Batch, name []byte, live []extent, changes int) (done bool, err error)

// walk visits every page of the index, in steps. No layer enters the index
// within a step, whose batch is committed after prepare.
func (c *collector) walk(visit pageVisit, prepare func() error) error {
	for kind, length := range bulkLength {
		for from := []byte{byte(kind)}; length > 0 && from != nil; {
			b := c.d.index.NewBatch()
			var err error
			if from, err = c.step(b, from, visit); err != nil {
				return err
			}
			if err := prepare(); err != nil {
				return err
			}
			if err := c.d.commitIndex(b); err != nil {
				return err
			}
			if err := c.d.catchUp(); err != nil {
				return err
			}
			select {
			case <-c.d.stopped:
				return errStopped
			case <-c.d.failed:
				return errStopped
			default:
			}
		}
	}
	return nil
}

// step returns where the next one starts, or nil at the end of a kind.
func (c *collector) step(b *pebble.Batch, from []byte, visit pageVisit) (next []byte, err error) {
	it, err := c.d.index.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: []byte{from[0] + 1}})
	if err != nil {
		return nil, err
	}
	defer func() { err = cmp.Or(err, it.Close()) }()
	var list []extent
	pages := 0
	for it.First(); it.Valid(); it.Next() {
		if pages++; pages > stepPages {
			return owned(it.Key()), nil
		} else if !isBulk(it.Key()) {
			continue
		}
		var p page
		changes := 0
		stored, err := it.ValueAndErr()
		if err = cmp.Or(err, eachExtent(stored, func(e extent) { p.note(e); changes++ })); err != nil {
			return nil, err
		}
		list = p.live(list[:0])
		if done, err := visit(b, it.Key(), list, changes); err != nil || !done {
			return owned(it.Key()), err
		}
	}
	return nil, nil
}
