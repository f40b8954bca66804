package disk

import (
	"bytes"
	"errors"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"quayside.example/ledgerwatch/internal/knownbug"
)

// A smallFS says that it has a size, and notes whether its files have ever outgrown that.
type smallFS struct {
	vfs.FS
	size, peak atomic.Int64
}

func (fs *smallFS) used() (total int64) {
	for _, name := range got(fs.List(testDir)) {
		if info, err := fs.Stat(fs.PathJoin(testDir, name)); err == nil {
			total += info.Size()
		}
	}
	return total
}

func (fs *smallFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	size := fs.size.Load()
	return vfs.DiskUsage{TotalBytes: uint64(size), AvailBytes: uint64(max(0, size-fs.used()))}, nil
}

// Remove is the only step at which the files shrink.
func (fs *smallFS) Remove(name string) error {
	fs.peak.Store(max(fs.peak.Load(), fs.used()))
	return fs.FS.Remove(name)
}

const roomFile, roomValue, roomValues = 1 << 20, 32 << 10, 600

func roomyValue(i uint64) []byte { return bytes.Repeat(numbered(nil, i), roomValue/8) }

// openByHand opens a disk whose collector runs only when it is called.
func openByHand(fs vfs.FS) *fileDisk {
	o := tiny(fs)
	o.FileBytes = roomFile
	d := got(Open(testDir, o)).(*fileDisk)
	close(d.stopped)
	<-d.maintained
	d.stopped = make(chan struct{})
	return d
}

func (d *fileDisk) indexAll() {
	flush(d)
	d.freeze()
	orPanic(d.catchUp())
}

func (d *fileDisk) putRoomy(life Life) {
	for i := range uint64(roomValues) {
		if d.Put(parseBulk(slotKey(testShard, i)), roomyValue(i), life); i%8 == 7 {
			d.indexAll()
		}
	}
}

func TestFreeingGarbageNeedsNoMoreRoomThanIsFree(t *testing.T) {
	for _, life := range []Life{Brief, Settled} {
		for _, isAtAStart := range []bool{false, true} {
			fs := &smallFS{FS: vfs.NewMem()}
			d := openByHand(fs)
			d.putRoomy(life)
			for i := range uint64(roomValues) {
				if i%5 < 3 {
					d.Delete(slotKey(testShard, i))
				}
			}
			d.indexAll()
			size := fs.used() + roomFile
			if fs.size.Store(size); isAtAStart {
				orPanic(d.Close())
				d = openByHand(fs)
			} else {
				orPanic(d.collector.run())
			}
			if peak, used := fs.peak.Load(), fs.used(); peak > size || used > size*2/3 {
				t.Errorf("of %d bytes it took %d, and in the end %d", size, peak, used)
			}
			for i := range uint64(roomValues) {
				if value := got(d.Get(slotKey(testShard, i))); i%5 >= 3 && !bytes.Equal(value, roomyValue(i)) {
					t.Fatalf("value %d has changed", i)
				}
			}
			orPanic(d.Close())
		}
	}
}

func TestAViewKeepsOnlyTheFilesThatItCanReach(t *testing.T) {
	d := openByHand(vfs.NewMem())
	defer func() { orPanic(d.Close()) }()
	d.putRoomy(Settled)
	view, before, once := d.View(), everything(d), fileBytes(d)
	for _, life := range []Life{Brief, Settled, Brief, Settled} {
		d.putRoomy(life)
		d.collector.due = true
		orPanic(d.collector.run())
	}
	if held := fileBytes(d); held > once*5/2 {
		t.Errorf("the view and the records take %d bytes each, and the files %d", once, held)
	}
	if !slices.Equal(everything(view), before) {
		t.Error("the view has changed")
	}
	view.Close()
	if orPanic(d.collector.run()); fileBytes(d) > once*3/2 {
		t.Errorf("without the view the files still take %d bytes", fileBytes(d))
	}
}

func TestTheScrubberComesBackToOldFilesOnABusyServer(t *testing.T) {
	s, files, visits := scrubber{turns: 100}, []uint32{3, 4, 5}, 0
	for range 100 {
		for _, number := range s.pick(files) {
			if s.last = number; number == 3 {
				visits++
			}
		}
		newest := files[len(files)-1]
		files = append(files[:3], newest+1, newest+2, newest+3) // all of which die young
	}
	if visits < 10 {
		t.Errorf("the oldest file was checked %d times", visits)
	}
}

func TestADiskWhoseDirectoryIsDeletedStops(t *testing.T) {
	fs := vfs.NewMem()
	d := got(Open(testDir, tiny(fs))).(*fileDisk)
	d.Set([]byte("T"), nil)
	flush(d)
	orPanic(fs.RemoveAll(testDir))
	select {
	case <-d.failed:
	case <-time.After(time.Minute):
	}
	if _, err := d.Commit(); !errors.Is(err, ErrDamaged) {
		t.Errorf("a commit gives %v", err)
	}
	_ = d.Close() // which has nowhere to write
}

func TestADiskWithNothingFreeOpens(t *testing.T) { openWithNothingFree(t, true) }

// So it is with one that filled under ead48d02.
func TestADiskWithNothingFreeAndNoReserveOpens(t *testing.T) {
	knownbug.Open(t, "a full disk cannot start", "no space left on device")
	openWithNothingFree(t, false)
}

// All of its files of values are garbage, so deleting any would make room.
func openWithNothingFree(t *testing.T, hasReserve bool) {
	fs := &smallFS{FS: vfs.NewMem()}
	d := openByHand(fs)
	if d.keepsReserve = hasReserve; hasReserve {
		d.growReserve()
	}
	d.putRoomy(Settled)
	for i := range uint64(roomValues) {
		d.Delete(slotKey(testShard, i))
	}
	d.indexAll()
	orPanic(d.Close())
	fs.size.Store(fs.used())
	full := errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate && fs.used() >= fs.size.Load() {
			return syscall.ENOSPC
		}
		return nil
	}))
	opened, err := Open(testDir, tiny(full))
	if err != nil {
		t.Fatalf("it does not open: %v", err)
	}
	orPanic(opened.Close())
	if left := fs.used(); left > fs.size.Load()/2 {
		t.Errorf("%d bytes of %d are still used", left, fs.size.Load())
	}
}

func TestTheReserveGrowsWithTheDataToOneFile(t *testing.T) {
	fs := &smallFS{FS: vfs.NewMem()}
	d := openByHand(fs)
	d.keepsReserve = true
	grown := func() int64 {
		for range 2 * reserveSteps {
			d.growReserve()
		}
		return got(fs.Stat(d.files.reservePath())).Size()
	}
	if size := grown(); size > roomFile/100 {
		t.Errorf("an empty disk reserves %d bytes", size)
	}
	d.putRoomy(Settled)
	if size := grown(); size < roomFile*7/8 || size > roomFile*9/8 {
		t.Errorf("a disk of many files reserves %d bytes", size)
	}
	orPanic(d.Close())
}

func TestARestartDoesNotPutOffTheScrubber(t *testing.T) {
	fs := vfs.NewMem()
	d := openByHand(fs)
	d.collector.scrubber.at = time.Now().Add(time.Minute) // as after four minutes of running
	b := d.index.NewBatch()
	d.collector.scrubber.noteDue(b)
	orPanic(errors.Join(d.commitIndex(b), d.Close()))
	d = openByHand(fs)
	if wait := time.Until(d.collector.scrubber.at); wait > time.Minute {
		t.Errorf("its turn comes after %v", wait)
	}
	orPanic(d.Close())
}
