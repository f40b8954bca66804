package disk

import "slices"

// A Hint says where a bulk row was when it was last seen, and so spares its reader the look-up in the index. The zero Hint says nothing.
//
// A Hint goes stale when its file is collected, or if it is copied to another disk. That costs only time: a row's checksum covers its
// key, and a reader who finds no such row there asks the index. But a Hint may lead to a row that has since been deleted or overwritten.
type Hint uint64

// The widths of a Hint's parts. The file's number has the rest, which suffices for a petabyte of log. A row that does not fit has no Hint.
const hintSizeBits, hintOffsetBits, hintFileBits = 12, 27, 25

func (e extent) hint() Hint {
	if e.at == 0 || e.size>>hintSizeBits != 0 || e.at.offset()>>hintOffsetBits != 0 || e.at.file()>>hintFileBits != 0 {
		return 0
	}
	return (Hint(e.at.file())<<hintOffsetBits|Hint(e.at.offset()))<<hintSizeBits | Hint(e.size)
}

func (h Hint) extent() extent {
	at := startOf(uint32(h>>(hintSizeBits+hintOffsetBits))) + address(h>>hintSizeBits&(1<<hintOffsetBits-1))
	return extent{at: at, size: int32(h & (1<<hintSizeBits - 1))}
}

// follow returns the extent that a hint names, if the reading may look there, and otherwise one with no address.
func (r *reading) follow(h Hint) extent {
	e := h.extent()
	switch {
	case h == 0, r.pin != nil && !r.pin.holds(e.at.file()): // a later file may go while the view reads it
	case r.pending.from(e.at) != nil || r.d.isUnsynced(e.at):
		e.when = noLimit
		return e
	case r.d.files.reaches(e.end()):
		return e
	}
	return extent{}
}

func (d *fileDisk) isUnsynced(at address) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.ContainsFunc(d.unsynced, func(b *batch) bool { return b.from(at) != nil })
}

// reaches reports whether a file is that long, and will outlast every reading that has begun.
func (f *files) reaches(end address) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	file := f.all[end.file()]
	return !file.isRetired && end.offset() <= file.size
}

// retire keeps the hints of later readings from leading to some files.
func (f *files) retire(numbers []uint32) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, number := range numbers {
		file := f.all[number]
		file.isRetired = true
		f.all[number] = file
	}
}

// GetAt is Get for a bulk row with a hint. It also returns where the row is.
func GetAt(from Reader, k BulkKey, h Hint) (value []byte, now Hint, err error) {
	switch r := from.(type) {
	case readOnly:
		return GetAt(r.Reader, k, h)
	case *reading:
		return r.getAt(k, h)
	case *fileDisk:
		own := r.beginOwn(make([]*layer, 0, 4))
		defer own.end()
		return own.getAt(k, h)
	}
	value, err = from.Get(k.Append(nil))
	return value, h, err
}

func (r *reading) getAt(k BulkKey, h Hint) ([]byte, Hint, error) {
	if e := r.follow(h); e.at != 0 {
		if value, _, err := r.load(k, e, nil); err == nil { // if the row is damaged, the index leads there again
			return value, h, nil
		}
	}
	var value []byte
	e, err := r.find(k)
	if err == nil && e.at != 0 {
		value, _, err = r.load(k, e, nil)
	}
	return value, e.hint(), r.d.cannotRead(err)
}

// Locate returns where some bulk rows are, and reads none of them.
func Locate(from Reader, keys []BulkKey) ([]Hint, error) {
	hints := make([]Hint, len(keys))
	_, err := withReading(from, func(r *reading) error {
		return inOrder(r, keys, pagesEach, BulkKey.compare, func(r *reading, i int) error {
			e, err := r.find(keys[i])
			hints[i] = e.hint()
			return err
		})
	})
	return hints, err
}
