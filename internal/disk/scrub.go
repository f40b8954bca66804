package disk

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// Most values are seldom read. If they rotted unseen on two servers, the third
// would be the last to have them. So the collector checks what is live in one file
// every so often: a little over 0.2 MB/s, or 130 GB in a week.
const scrubEvery = 5 * time.Minute

type scrubber struct {
	every time.Duration
	at    time.Time
	last  uint32 // the file that was checked last, or 0
}

func (s *scrubber) due() bool { return !time.Now().Before(s.at) }

// pick returns the next of the files, which ascend. It starts anywhere, so that
// frequent restarts neglect none.
func (s *scrubber) pick(files []uint32) uint32 {
	i, _ := slices.BinarySearch(files, s.last+1)
	if s.last == 0 {
		i = rand.IntN(len(files))
	}
	s.last = files[i%len(files)]
	return s.last
}

// scrub reads the live rows of a file, if one is due. Damage stops the disk.
func (c *collector) scrub(holdings map[uint32]holding, sizes map[uint32]int64) error {
	s := &c.scrubber
	if !s.due() {
		return nil
	}
	if s.at = time.Now().Add(s.every); len(holdings) == 0 {
		return nil
	}
	number := s.pick(slices.Sorted(maps.Keys(holdings)))
	h, r := holdings[number], reading{d: c.d}
	c.warm(number, h, sizes[number])
	return c.walk(slices.Clone(h.spans), func(_ *pebble.Batch, name []byte, list []extent, _ int) (bool, error) {
		list = slices.DeleteFunc(list, func(e extent) bool { return e.at.file() != number })
		return r.loadAll(parseBulk(name), list, func(BulkKey, []byte) bool { return true })
	}, nothingToSync)
}
