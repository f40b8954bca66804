package disk

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// A reading is a fileDisk as of an address. No file that it can reach is deleted
// before it ends.
type reading struct {
	d       *fileDisk
	limit   address
	layers  []*layer // oldest first; the index may have the first few as well
	index   pebble.Reader
	seeker  *pebble.Iterator // on the index, while keys are looked up in order
	spare   *spareIterator   // or nil
	pending *batch
	readers *atomic.Int32
	pin     *pin // a view's, in place of its count among the readers
}

// begin starts a reading of the frozen layers and the index.
func (d *fileDisk) begin(limit address, buf []*layer) reading {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.readers.Add(1)
	return reading{d: d, limit: limit, layers: append(buf, d.layers...), index: d.index, readers: d.readers}
}

// beginOwn starts a reading of all that is written so far.
func (d *fileDisk) beginOwn(buf []*layer) reading {
	r := d.begin(d.committed, buf)
	if r.layers, r.pending = append(r.layers, d.top), d.pending; r.pending != nil {
		r.limit = r.pending.end()
	}
	return r
}

func (r *reading) end() { r.readers.Add(-1) }

func (d *fileDisk) Get(key []byte) ([]byte, error) {
	r := d.beginOwn(make([]*layer, 0, 4))
	defer r.end()
	return r.Get(key)
}

func (d *fileDisk) Scan(lo, hi []byte, each func(key, value []byte) bool) error {
	r := d.beginOwn(nil)
	defer r.end()
	return r.Scan(lo, hi, each)
}

// View freezes the top layer, which only the owner may read while it grows.
func (d *fileDisk) View() View {
	d.freeze()
	return d.Older()
}

func (d *fileDisk) Older() View {
	r := d.begin(d.committed, nil)
	r.index = d.index.NewSnapshot() // second, so that no layer is in neither
	r.pin = d.pinFiles()
	r.end()
	return &r
}

func (r *reading) Close() {
	_ = r.index.Close() // closing a snapshot cannot fail
	r.d.unpin(r.pin)
}

// cannotRead makes the error of a read, if any, stop the server, whoever was reading.
func (d *fileDisk) cannotRead(err error) error {
	if err == nil {
		return nil
	}
	if !errors.Is(err, ErrDamaged) {
		err = fmt.Errorf("cannot read the data directory; check the disk and restart: %w", err)
	}
	return d.fail(err)
}

func (r *reading) Get(key []byte) (value []byte, err error) {
	if isBulk(key) {
		value, _, err = r.getAt(parseBulk(key), 0)
		return value, err
	}
	if value, touched := r.findRow(key); touched || bytes.HasPrefix(key, markKey[:1]) {
		return bytes.Clone(value), nil
	}
	err = r.fromIndex(key, func(stored []byte) error {
		value = owned(stored)
		return nil
	})
	return value, r.d.cannotRead(err)
}

func (r *reading) fromIndex(key []byte, use func(stored []byte) error) error {
	if it := r.seeker; it != nil {
		isThere := it.Valid() && bytes.Equal(it.Key(), key)
		if !isThere && !it.SeekPrefixGE(key) {
			return it.Error()
		}
		stored, err := it.ValueAndErr()
		if err != nil {
			return err
		}
		return use(stored)
	}
	stored, closer, err := r.index.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	return cmp.Or(use(stored), closer.Close())
}

// A look-up in the index may wait for the device, and cannot be asked for ahead. So while reads wait, up to
// mostSeekers goroutines share many look-ups, and each takes at least so many. Pages are fewer than rows, so more of them are cached.
const mostSeekers, rowsEach, pagesEach = 8, 16, 128

// inOrder calls lookUp with the position of each key, perhaps on several goroutines. Each of those goes from
// lower keys to higher with one iterator, so that neighbours share its blocks and pages.
func inOrder[K any](r *reading, keys []K, each int, compare func(a, b K) int, lookUp func(r *reading, i int) error) error {
	order := make([]int, len(keys))
	for i := range order {
		order[i] = i
	}
	slices.SortFunc(order, func(a, b int) int { return compare(keys[a], keys[b]) })
	n := min(len(keys)/each, mostSeekers)
	if n < 2 || !r.d.ReadsWait() {
		return r.seekEach(order, lookUp)
	}
	var seekers sync.WaitGroup
	errs := make([]error, n)
	for i := range n {
		seekers.Go(func() { errs[i] = r.seekEach(order[i*len(keys)/n:(i+1)*len(keys)/n], lookUp) })
	}
	seekers.Wait()
	return cmp.Or(errs...)
}

func (r *reading) seekEach(order []int, lookUp func(r *reading, i int) error) (err error) {
	if len(order) == 0 {
		return nil
	}
	seeking := *r
	if seeking.seeker, err = r.index.NewIter(&pebble.IterOptions{}); err != nil {
		return err
	}
	for _, i := range order {
		if err = lookUp(&seeking, i); err != nil {
			break
		}
	}
	return cmp.Or(err, seeking.seeker.Close())
}

func (r *reading) findRow(key []byte) (value []byte, touched bool) {
	for _, l := range slices.Backward(r.layers) {
		if value, touched = l.findRow(key, r.limit); touched {
			break
		}
	}
	return value, touched
}

// find returns a key's extent, which has no address if the key is absent.
func (r *reading) find(k BulkKey) (found extent, err error) {
	name := k.with(0).Append(make([]byte, 0, 16))
	for _, l := range slices.Backward(r.layers) {
		list, emptied := l.changes(k.with(0), name, r.limit)
		for _, e := range slices.Backward(list) {
			if e.last == byte(k.Number) && e.size == deleted {
				return extent{}, nil
			} else if e.last == byte(k.Number) {
				return e, nil
			}
		}
		if emptied {
			return extent{}, nil
		}
	}
	err = r.fromIndex(owned(name), func(stored []byte) (err error) {
		found, err = findExtent(stored, byte(k.Number))
		return err
	})
	return found, err
}

// load reads and checks a value, in buf if that suffices, and reports whether it was slow.
func (r *reading) load(k BulkKey, e extent, buf []byte) (value []byte, slow bool, err error) {
	b := slices.Grow(buf[:0], int(e.size)+checksumSize)[:e.size+checksumSize]
	if !r.pending.copyTo(b, e.at) && !r.d.copyUnsynced(b, e.at) {
		if slow, err = r.d.readFile(e.at, b); err != nil {
			return nil, false, err
		}
	}
	value, err = k.checked(e, b)
	return value, slow, err
}

func (d *fileDisk) readFile(at address, b []byte) (slow bool, err error) {
	start := time.Now()
	err = d.files.read(at, b)
	slow = time.Since(start) > slowRead+time.Duration(min(len(b), mostSpan))*copyTime
	d.waits.note(slow)
	return slow, err
}

// checked returns the value in the bytes of an extent, if the checksum that follows it is right.
func (k BulkKey) checked(e extent, b []byte) ([]byte, error) {
	if binary.LittleEndian.Uint32(b[e.size:]) != k.checksum(b[:e.size]) {
		return nil, Damage("the row at %v fails its checksum", e.at)
	}
	return b[:e.size], nil
}

func (b *batch) copyTo(to []byte, at address) bool { return copy(to, b.from(at)) > 0 }

func (d *fileDisk) copyUnsynced(to []byte, at address) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.ContainsFunc(d.unsynced, func(b *batch) bool { return b.copyTo(to, at) })
}

// loadAll visits the values of some of a page's keys. Once one has to wait for
// the device, it asks for all the others at once.
func (r *reading) loadAll(page BulkKey, list []extent, each func(k BulkKey, value []byte) bool) (more bool, err error) {
	var buf []byte
	asked := false
	for i, e := range list {
		value, slow, err := r.load(page.with(e.last), e, buf)
		if buf = value; err != nil || !each(page.with(e.last), value) {
			return false, err
		}
		if slow && !asked {
			asked = true
			r.prefetch(list[i+1:])
		}
	}
	return true, nil
}

// withReading calls use with the reading behind a Reader, and reports whether it has one.
func withReading(from Reader, use func(*reading) error) (ok bool, err error) {
	switch r := from.(type) {
	case readOnly:
		return withReading(r.Reader, use)
	case *reading:
		return true, r.d.cannotRead(use(r))
	case *fileDisk:
		own := r.beginOwn(nil)
		defer own.end()
		return withReading(&own, use)
	}
	return false, nil
}

// GetAll visits bulk rows in the order given, with their positions, until each returns false. A value is nil if its
// key is absent, and is valid only during the call.
func GetAll(from Reader, keys []BulkKey, each func(i int, value []byte) bool) error {
	return GetAllAt(from, keys, make([]Hint, len(keys)), each)
}

// GetAllAt is GetAll with a hint for each row, which it corrects before it visits that row.
func GetAllAt(from Reader, keys []BulkKey, hints []Hint, each func(i int, value []byte) bool) error {
	if ok, err := withReading(from, func(r *reading) error { return r.getAll(keys, hints, each) }); ok {
		return err
	}
	for i, k := range keys {
		if value, err := from.Get(k.Append(nil)); err != nil || !each(i, value) {
			return err
		}
	}
	return nil
}

// GetRows returns what Get would for each of many ordinary rows, and takes less time.
func GetRows(from Reader, keys [][]byte) ([][]byte, error) {
	values := make([][]byte, len(keys))
	ok, err := withReading(from, func(r *reading) error {
		return inOrder(r, keys, rowsEach, bytes.Compare, func(r *reading, i int) (err error) {
			values[i], err = r.Get(keys[i])
			return err
		})
	})
	for i := 0; !ok && i < len(keys) && err == nil; i++ {
		values[i], err = from.Get(keys[i])
	}
	return values, err
}

// readsAtOnce is how many scattered rows the device is asked for together. More would hold up the log's syncs.
const readsAtOnce = 32

// rowBufferSize is enough for most rows.
const rowBufferSize = 4 << 10

// getAll asks the device for a group of rows together, once one of them has had to wait.
func (r *reading) getAll(keys []BulkKey, hints []Hint, each func(i int, value []byte) bool) error {
	buf := make([]byte, rowBufferSize)
	extents, isHinted := make([]extent, len(keys)), make([]bool, len(keys))
	var sought []int
	for i, h := range hints {
		if extents[i] = r.follow(h); extents[i].at != 0 {
			isHinted[i] = true
		} else {
			sought = append(sought, i)
		}
	}
	err := inOrder(r, sought, pagesEach, func(a, b int) int { return keys[a].compare(keys[b]) }, func(r *reading, n int) (err error) {
		i := sought[n]
		extents[i], err = r.find(keys[i])
		hints[i] = extents[i].hint()
		return err
	})
	if err != nil {
		return err
	}
	r.d.mu.Lock()
	synced := r.d.synced
	r.d.mu.Unlock()
	asked, near := 0, neighbourhoodsOf(extents, synced)
	for i, k := range keys {
		var value []byte
		slow := false
		if extents[i].at != 0 {
			value, slow, err = r.loadFrom(near[i], k, extents[i], buf)
		}
		if err != nil && isHinted[i] {
			value, hints[i], err = r.getAt(k, 0)
		}
		if slow && i >= asked {
			asked = min(i+1+readsAtOnce, len(keys))
			r.prefetch(extents[i+1 : asked])
		}
		if err != nil || !each(i, value) {
			return err
		}
	}
	return nil
}

func (r *reading) prefetch(list []extent) {
	for _, e := range list {
		if e.at != 0 {
			r.d.files.prefetch(e.at, int64(e.size)+checksumSize)
		}
	}
}

func (r *reading) Scan(lo, hi []byte, each func(key, value []byte) bool) error {
	if hi = belowMark(hi); bytes.Compare(lo, hi) >= 0 {
		return nil
	}
	from := lo
	if page, ok := pageAround(lo); ok {
		from = page.Append(nil)
	} else if len(lo) == 0 {
		from = []byte{0} // Pebble wants a key
	}
	var recent [][]byte
	rest := stretches{r.layers, from, owned(hi), 1} // each may reuse the bytes of a bound
	hasRecent := func() bool {
		if len(recent) == 0 {
			recent = rest.next()
		}
		return len(recent) > 0
	}

	it, done, err := r.iterate(from, hi)
	if err != nil {
		return r.d.cannotRead(err)
	}
	it.SeekGE(from)
	for more := true; more && err == nil && it.Error() == nil && (hasRecent() || it.Valid()); {
		if !it.Valid() || len(recent) > 0 && bytes.Compare(recent[0], it.Key()) < 0 {
			more, err = r.visit(recent[0], nil, lo, hi, each)
			recent = recent[1:]
			continue
		}
		if len(recent) > 0 && bytes.Equal(recent[0], it.Key()) {
			recent = recent[1:]
		}
		var stored []byte
		if stored, err = it.ValueAndErr(); stored == nil {
			stored = []byte{}
		}
		if err == nil {
			more, err = r.visit(it.Key(), stored, lo, hi, each)
			it.Next()
		}
	}
	return r.d.cannotRead(cmp.Or(err, done()))
}

// visit lays the layers over what the index has for a row or a page, which is nil
// if it has nothing, and passes on the keys that are in [lo, hi).
func (r *reading) visit(name, stored, lo, hi []byte, each func(key, value []byte) bool) (more bool, err error) {
	if !isBulk(name) {
		if value, touched := r.findRow(name); touched {
			stored = value
		}
		return stored == nil || each(name, stored), nil
	}
	var p page
	if err := p.read(stored); err != nil {
		return false, err
	}
	first := parseBulk(name)
	for _, l := range r.layers {
		list, emptied := l.changes(first, name, r.limit)
		if emptied {
			p = page{}
		}
		for _, e := range list {
			p.note(e)
		}
	}
	var key []byte
	list := slices.DeleteFunc(p.live(nil), func(e extent) bool {
		key = first.with(e.last).Append(key[:0])
		return !within(key, lo, hi)
	})
	return r.loadAll(first, list, func(k BulkKey, value []byte) bool { return each(k.Append(key[:0]), value) })
}
