package disk

import (
	"crypto/rand"
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A disk must write before it can free anything: its index opens with a new manifest, and live rows are copied before their file goes.
// So it keeps some room in a file of its own, which it deletes if it is opened with next to nothing free.

const reserveName = "reserve"

// The reserve grows in steps of one part in reserveSteps of a full file, up to a whole one. It stays at about one part in reserveShare of the data.
const reserveSteps, reserveShare = 16, 8

func (f *files) reservePath() string { return f.fs.PathJoin(f.dir, reserveName) }

// releaseReserve deletes the reserve if a start may need its room. One that is left is of the size that it returns.
func releaseReserve(f *files) (size int64, err error) {
	if !f.hasRoom(f.full) {
		if err := f.fs.Remove(f.reservePath()); !errors.Is(err, fs.ErrNotExist) {
			return 0, err
		}
	} else if info, err := f.fs.Stat(f.reservePath()); err == nil {
		return info.Size(), nil
	}
	return 0, nil
}

// growReserve adds a step if the data calls for one, and it leaves room to spare. A failure costs only the reserve, so it is tried again later.
func (d *fileDisk) growReserve() {
	f, data := &d.files, int64(0)
	for _, size := range f.sizes() {
		data += size
	}
	step, wanted := f.full/reserveSteps, min(f.full, data/reserveShare)
	if d.reserved == 0 {
		step /= reserveSteps // enough for a small index to open
		wanted = step
	}
	if !d.keepsReserve || d.reserved >= f.full || d.reserved+step > wanted+step/2 || !f.hasRoom(f.full+2*step) {
		return
	}
	file, err := f.fs.OpenReadWrite(f.reservePath(), vfs.WriteCategoryUnspecified)
	if err != nil {
		return
	}
	defer file.Close()
	if allocate(file, d.reserved+step) || fill(file, d.reserved, step) == nil {
		d.reserved += step
	}
}

// fill takes room by writing to it. Zeros would take none where files are compressed.
func fill(file vfs.File, offset, size int64) error {
	filling := make([]byte, size)
	_, _ = rand.Read(filling) // it never fails
	_, err := file.WriteAt(filling, offset)
	return err
}
