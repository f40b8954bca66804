package disk

import (
	"bytes"
	"encoding/binary"
	"iter"
	"slices"
	"sync"

	"github.com/RaduBerinde/btreemap"
	"github.com/cockroachdb/pebble/v2"
)

// A layer holds the writes of a stretch of the log that the index lacks. It
// only grows, and every write has its address, which also tells its order. So a
// reader sees the disk as it was at any address by ignoring what lies beyond.
type layer struct {
	rows   [256]*rowWrites // by their first byte
	bulk   [len(bulkKinds)]bulkWrites
	ranges []deletedRange

	writes  int
	bytes   int64   // of the log
	deletes bool    // it may make garbage in the files
	last    address // of its newest write
	resume  address // once it is in the index, recovery can start here
}

// bulkWrites are a layer's writes to one kind of bulk row. Most are never read
// before they reach the index. So they are only listed as they come, and the first
// reader sorts them into pages, all at once and seldom on the owner's goroutine.
type bulkWrites struct {
	mu     sync.Mutex
	loose  []bulkWrite
	sorted map[BulkKey]*[]extent
}

type bulkWrite struct {
	page BulkKey
	extent
}

// pages returns the changes to each page, oldest first.
func (w *bulkWrites) pages() map[BulkKey]*[]extent {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.loose) > 0 && w.sorted == nil {
		w.sorted = map[BulkKey]*[]extent{}
	}
	var list *[]extent
	for i, write := range w.loose {
		if i == 0 || write.page != w.loose[i-1].page {
			if list = w.sorted[write.page]; list == nil {
				list = new([]extent)
				w.sorted[write.page] = list
			}
		}
		*list = append(*list, write.extent)
	}
	if w.loose = w.loose[:0]; cap(w.loose) > 4096 {
		w.loose = nil
	}
	return w.sorted
}

func (l *layer) ofKind(kind byte) *bulkWrites {
	return &l.bulk[slices.Index(bulkKinds[:], kind)]
}

// A deletedRange covers a page wholly, if it covers its name, or not at all.
type deletedRange struct {
	at             address
	lo, hi         []byte
	loHead, hiHead uint64
}

// headOf returns a number that rises with the key. It tells most keys from most
// ranges without a look at the ranges' bytes.
func headOf(key []byte) uint64 {
	var head [8]byte
	copy(head[:], key)
	return binary.BigEndian.Uint64(head[:])
}

func newLayer() *layer { return new(layer) }

// setRow copies its arguments. A nil value deletes the row.
func (l *layer) setRow(at address, key, value []byte) {
	if l.rows[key[0]] == nil {
		l.rows[key[0]] = new(rowWrites)
	}
	l.rows[key[0]].add(at, key, value)
	l.writes, l.last = l.writes+1, at
}

// keys yields those of the layer's ordinary rows in [lo, hi), in order. Neither bound is empty.
func (l *layer) keys(lo, hi []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for _, w := range l.rows[lo[0] : int(hi[0])+1] {
			if w == nil || bytes.Compare(w.list[0].key[:1], hi) >= 0 {
				continue
			}
			for key := range w.tree().Ascend(btreemap.GE(lo), btreemap.LT(hi)) {
				if !yield(key) {
					return
				}
			}
		}
	}
}

func (l *layer) setBulk(k BulkKey, e extent) {
	w := l.ofKind(k.Kind())
	if len(w.loose) == cap(w.loose) {
		w.loose = slices.Grow(w.loose, len(w.loose)) // append alone would copy five times as much
	}
	w.loose = append(w.loose, bulkWrite{k.with(0), e})
	l.writes, l.last, l.deletes = l.writes+1, e.when, l.deletes || e.size == deleted
}

// deleteRange deletes key by key in the pages at the range's ends.
func (l *layer) deleteRange(at address, lo, hi []byte) {
	r := deletedRange{at, owned(lo), owned(hi), headOf(lo), headOf(hi)}
	var key []byte
	for _, bound := range [...][]byte{lo, hi} {
		page, ok := pageAround(bound)
		for last := 0; ok && last < 256; last++ {
			k := page.with(byte(last))
			if key = k.Append(key[:0]); within(key, lo, hi) {
				l.setBulk(k, extent{when: at, size: deleted, last: byte(last)})
			}
		}
	}
	if page, ok := pageAround(hi); ok {
		r.hi = page.Append(nil)
	}
	if bytes.Compare(r.lo, r.hi) < 0 {
		l.ranges = append(l.ranges, r)
	}
	// Every read looks at every range, so they count for more.
	l.writes, l.last, l.deletes = l.writes+layerWrites/1024, at, true
}

// cut returns the address of the last deletion before limit of a range that holds
// a row or a page, or 0.
func (l *layer) cut(key []byte, limit address) address {
	head := headOf(key)
	for i := len(l.ranges) - 1; i >= 0; i-- {
		if r := &l.ranges[i]; r.loHead <= head && head <= r.hiHead && r.at < limit && within(key, r.lo, r.hi) {
			return r.at
		}
	}
	return 0
}

// findRow returns what the layer made of a row before limit, if it touched it.
func (l *layer) findRow(key []byte, limit address) (value []byte, touched bool) {
	cut := l.cut(key, limit)
	if len(key) > 0 && l.rows[key[0]] != nil {
		if w := l.rows[key[0]].find(key, limit); w != nil && cut <= w.at {
			return w.value, true
		}
	}
	return nil, cut > 0
}

// changes returns what the layer did to a page before limit, and whether that
// began by emptying it.
func (l *layer) changes(page BulkKey, name []byte, limit address) (list []extent, emptied bool) {
	cut := l.cut(name, limit)
	if all := l.ofKind(page.Kind()).pages()[page]; all != nil {
		list = *all
	}
	for len(list) > 0 && list[0].when <= cut {
		list = list[1:]
	}
	for len(list) > 0 && list[len(list)-1].when >= limit {
		list = list[:len(list)-1]
	}
	return list, cut > 0
}

// stretches give the rows and pages that some layers have in [lo, hi), ever more at a time. Most scans end after a few.
type stretches struct {
	layers []*layer
	lo, hi []byte
	rows   int // of each layer, in the last
}

// next returns the next stretch in order, which is empty only if nothing is left.
func (s *stretches) next() (keys [][]byte) {
	if bytes.Equal(s.lo, s.hi) {
		return nil
	}
	end := s.hi
	s.rows = min(4*s.rows, 256)
	for _, l := range s.layers {
		end = l.after(s.rows, s.lo, end)
	}
	for _, l := range s.layers {
		keys = l.appendKeys(keys, s.lo, end)
	}
	s.lo = end
	slices.SortFunc(keys, bytes.Compare)
	return slices.CompactFunc(keys, bytes.Equal)
}

// after returns the key of the row that follows so many in [lo, hi), or else hi.
func (l *layer) after(rows int, lo, hi []byte) []byte {
	for key := range l.keys(lo, hi) {
		if rows--; rows < 0 {
			return key
		}
	}
	return hi
}

// appendKeys appends the layer's rows and pages in [lo, hi).
func (l *layer) appendKeys(keys [][]byte, lo, hi []byte) [][]byte {
	return l.appendPages(slices.AppendSeq(keys, l.keys(lo, hi)), lo, hi)
}

func (l *layer) appendPages(keys [][]byte, lo, hi []byte) [][]byte {
	var name []byte
	for _, kind := range bulkKinds {
		if len(lo) > 0 && kind < lo[0] || kind > hi[0] {
			continue
		}
		for page := range l.ofKind(kind).pages() {
			if name = page.Append(name[:0]); within(name, lo, hi) {
				keys = append(keys, owned(name))
			}
		}
	}
	return keys
}

// addTo adds the layer's effect to a batch of the index, which being unindexed
// reports no errors before it is committed.
func (l *layer) addTo(b *pebble.Batch) {
	for _, r := range l.ranges {
		_ = b.DeleteRange(r.lo, r.hi, nil)
	}
	// In order of keys, which spares the index's skip list most of its search.
	for _, rows := range l.rows {
		if rows == nil {
			continue
		}
		for w := range rows.newest {
			if w.value != nil && l.cut(w.key, noLimit) <= w.at {
				_ = b.Set(w.key, w.value, nil)
			} else {
				_ = b.Delete(w.key, nil)
			}
		}
	}
	var scratch []byte
	names := l.appendPages(nil, nil, []byte{0xff})
	slices.SortFunc(names, bytes.Compare)
	for _, name := range names {
		if list, _ := l.changes(parseBulk(name), name, noLimit); len(list) > 0 {
			scratch = appendExtents(scratch[:0], list)
			_ = b.Merge(name, scratch, nil)
		}
	}
}
