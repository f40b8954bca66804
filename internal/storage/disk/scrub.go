package disk

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// Most values are seldom read. If they rotted unseen on two servers, the third would be the last to have them.
// So every scrubEvery the collector checks what is live in some files, and some of the index.
// It takes as much as gets it through all in scrubTurns, which is a week, and at least one file.
const (
	scrubEvery = 5 * time.Minute
	scrubTurns = int(7 * 24 * time.Hour / scrubEvery)
	// leastScrubbed is how many bytes of the index a turn checks at least.
	leastScrubbed = 1 << 20
)

// scrubKey holds how far the scrubber has got, so that restarts neglect nothing: file[4], and then the index's next key.
var scrubKey = []byte{0xff, 0xff, 's'}

// passKey holds where the present pass ends: the log's file[4], and the survivors' file[4].
var passKey = []byte{0xff, 0xff, 'p'}

// dueKey holds when the next turn is due, in seconds of the wall clock[8]. Otherwise a server that often restarts would never reach one.
var dueKey = []byte{0xff, 0xff, 'd'}

// A turn that is overdue at a start waits for one part in settlingPart of the usual time.
const settlingPart = 10

type scrubber struct {
	every time.Duration
	turns int
	at    time.Time
	last  uint32 // the file that was checked last, or 0
	next  []byte // the index's first key that is yet to be checked
	// ends are the newest files of each kind when this pass began. A busy server begins files faster than
	// they are checked, so a pass that went on to the newest would never come back to the old ones.
	ends [2]uint32
}

func (s *scrubber) due() bool { return !time.Now().Before(s.at) }

// resume reads how far the last process got.
func (s *scrubber) resume(r *reading) error {
	err := r.fromIndex(passKey, func(stored []byte) error {
		if len(stored) == 8 {
			s.ends = [2]uint32{binary.BigEndian.Uint32(stored), binary.BigEndian.Uint32(stored[4:])}
		}
		return nil
	})
	if err != nil {
		return err
	}
	return r.fromIndex(scrubKey, func(stored []byte) error {
		if len(stored) >= 4 {
			// The lack of a key is nil: under the race detector, Pebble panics at a bound that is merely empty.
			s.last, s.next = binary.BigEndian.Uint32(stored), append([]byte(nil), stored[4:]...)
		}
		return nil
	})
}

// keepScrubDue brings the first turn forward to when the last process would have taken it. A wrong clock delays none.
func (c *collector) keepScrubDue() error {
	s, isKept := &c.scrubber, false
	err := (&reading{index: c.d.index}).fromIndex(dueKey, func(stored []byte) error {
		if isKept = len(stored) == 8; isKept {
			wait := time.Until(time.Unix(int64(binary.BigEndian.Uint64(stored)), 0))
			isKept = wait <= s.every
			s.at = time.Now().Add(min(max(wait, s.every/settlingPart), s.every))
		}
		return nil
	})
	if err != nil || isKept {
		return c.d.cannotRead(err)
	}
	b := c.d.index.NewBatch()
	s.noteDue(b)
	if err := c.d.commitIndex(b); err != nil {
		return err
	}
	return c.d.flushIndex() // or a crash would lose it again and again
}

func (s *scrubber) noteDue(b *pebble.Batch) {
	_ = b.Set(dueKey, binary.BigEndian.AppendUint64(nil, uint64(s.at.Unix())), nil) // only an indexed batch fails
}

// pick returns the files of this turn, out of all, which ascend. It returns none if no turn is due.
func (s *scrubber) pick(files []uint32) []uint32 {
	if !s.due() {
		return nil
	}
	left := slices.DeleteFunc(slices.Clone(files), func(number uint32) bool { return number <= s.last || number > s.ends[number%2] })
	if len(left) == 0 {
		left, s.last = files, 0
		for _, number := range files {
			s.ends[number%2] = number
		}
	}
	return left[:min(len(left), (len(files)+s.turns-1)/s.turns)]
}

// scrub takes a turn. Damage stops the disk.
func (c *collector) scrub(files []uint32, holdings map[uint32]holding, sizes map[uint32]int64) error {
	s := &c.scrubber
	s.at = time.Now().Add(s.every)
	for _, number := range files {
		if err := c.scrubFile(number, holdings[number], sizes[number]); err != nil {
			return err
		}
		s.last = number
	}
	if err := c.scrubIndex(); err != nil {
		return err
	}
	b := c.d.index.NewBatch()
	_ = b.Set(scrubKey, append(binary.BigEndian.AppendUint32(nil, s.last), s.next...), nil) // only an indexed batch fails
	s.noteDue(b)
	_ = b.Set(passKey, binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, s.ends[0]), s.ends[1]), nil)
	return c.d.commitIndex(b)
}

func (c *collector) scrubFile(number uint32, h holding, size int64) error {
	r := reading{d: c.d}
	c.warm(number, h, size)
	return c.walk(slices.Clone(h.spans), func(_ *pebble.Batch, name []byte, list []extent, _ int) (bool, error) {
		list = slices.DeleteFunc(list, func(e extent) bool { return e.at.file() != number })
		return r.loadAll(parseBulk(name), list, func(BulkKey, []byte) bool { return true })
	}, nothingToSync)
}

// scrubIndex reads this turn's share of the index's rows, whose blocks Pebble then checks.
// Rows are counted with their whole keys, of which tables store less, so the share allows for that.
func (c *collector) scrubIndex() error {
	const packing = 4
	s := &c.scrubber
	share := max(leastScrubbed, packing*int(c.d.index.Metrics().DiskSpaceUsage())/s.turns)
	for ; share > 0; share -= leastScrubbed {
		if err := c.scrubRows(); err != nil || s.next == nil {
			return c.d.cannotRead(err)
		}
		if err := c.yield(); err != nil {
			return err
		}
	}
	return nil
}

// scrubRows reads about leastScrubbed bytes of the index, or to its end.
func (c *collector) scrubRows() error {
	s := &c.scrubber
	it, err := c.d.index.NewIter(&pebble.IterOptions{LowerBound: s.next})
	if err != nil {
		return err
	}
	it.First()
	for read := 0; it.Valid() && read < leastScrubbed && err == nil; it.Next() {
		var value []byte
		value, err = it.ValueAndErr()
		read += len(it.Key()) + len(value)
	}
	if s.next = nil; it.Valid() {
		s.next = bytes.Clone(it.Key())
	}
	return cmp.Or(err, it.Close())
}
