package disk

import (
	"bytes"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A countingFS counts the data files that are open.
type countingFS struct {
	vfs.FS
	open *atomic.Int32
}

type countedFile struct {
	vfs.File
	open *atomic.Int32
}

func (fs countingFS) count(name string, f vfs.File, err error) (vfs.File, error) {
	if err != nil || !IsDataFile(fs.PathBase(name)) {
		return f, err
	}
	fs.open.Add(1)
	return &countedFile{f, fs.open}, nil
}

func (fs countingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := fs.FS.Open(name, options...)
	return fs.count(name, f, err)
}

func (fs countingFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := fs.FS.OpenReadWrite(name, category, options...)
	return fs.count(name, f, err)
}

func (f *countedFile) Close() error {
	f.open.Add(-1)
	return f.File.Close()
}

// fillFiles writes values that each fill a file.
func fillFiles(d Disk, files uint64) {
	for i := range files {
		d.Set(slotKey(testShard, i), fileValue(i))
		flush(d)
	}
}

func fileValue(i uint64) []byte { return bytes.Repeat(numbered(nil, i), 2<<10) }

func TestOpenFilesDoNotGrowWithTheData(t *testing.T) {
	const files, most, readers = 300, 4, 3
	fs := countingFS{vfs.NewMem(), new(atomic.Int32)}
	options := tiny(fs)
	options.Eager = false // so that the collector reads nothing
	d := got(Open(testDir, options))
	if fillFiles(d, files); fs.open.Load() != 1 {
		t.Errorf("writing has left %d files open", fs.open.Load())
	}
	orPanic(d.Close())
	if d = got(Open(testDir, options)); fs.open.Load() > 1 {
		t.Errorf("a start has left %d files open", fs.open.Load())
	}
	d.(*fileDisk).files.readers.most = most
	view := d.View()
	var reading sync.WaitGroup
	for reader := range uint64(readers) {
		reading.Go(func() {
			for step := range uint64(3 * files) {
				i := step * (1 + reader/2*6) % files
				if value, err := view.Get(slotKey(testShard, i)); err != nil || !bytes.Equal(value, fileValue(i)) || fs.open.Load() > most+2*readers {
					t.Errorf("value %d has %d bytes, with %d files open: %v", i, len(value), fs.open.Load(), err)
					return
				}
			}
		})
	}
	reading.Wait()
	view.Close()
	if orPanic(d.Close()); fs.open.Load() != 0 {
		t.Errorf("%d files are still open", fs.open.Load())
	}
}

// tendUntil commits nothing.
func tendUntil(t *testing.T, d Disk, what string, isDone func(error) bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !isDone(d.Tend()); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("the disk has not %s, and its files hold %d bytes", what, fileBytes(d))
		}
	}
}

// The files are too many to be mapped at once, and a view holds them until after the last commit.
func TestAnIdleDiskFreesItsGarbage(t *testing.T) {
	const files = 3 * mostMapped
	d := got(Open(testDir, tiny(vfs.NewMem()))).(*fileDisk)
	defer func() { orPanic(d.Close()) }()
	for i := range uint64(files) {
		d.Set(logKey(i), numbered(nil, i))
		d.Set(slotKey(testShard, i), fileValue(i))
		flush(d)
	}
	view := d.View()
	d.DeleteRange(slotKey(testShard, 0), slotKey(testShard+1, 0))
	flush(d)
	d.layerAge = 0
	tendUntil(t, d, "retired a file", func(error) bool {
		r := d.begin(0, nil)
		defer r.end()
		return r.readers != view.(*reading).readers
	})
	view.Close()
	tendUntil(t, d, "freed its files", func(error) bool { return fileBytes(d) < 100<<10 })
	for i := range uint64(files) {
		if value := got(d.Get(logKey(i))); !bytes.Equal(value, numbered(nil, i)) {
			t.Fatalf("row %d has become %x", i, value)
		}
	}
}

// openScrubbing opens a disk whose scrubber is always due, and takes so many turns for a pass. It has no maintainer.
func openScrubbing(fs vfs.FS, turns int) *fileDisk {
	d := got(Open(testDir, tiny(fs))).(*fileDisk)
	close(d.stopped)
	<-d.maintained
	d.stopped = make(chan struct{})
	s := &d.collector.scrubber
	s.every, s.turns, s.at = -time.Second, turns, time.Time{}
	return d
}

func TestTheScrubberGoesOnWhereItWasStopped(t *testing.T) {
	const files, turns = 40, 8
	fs := vfs.NewMem()
	d := got(Open(testDir, tiny(fs)))
	fillFiles(d, files)
	orPanic(d.Close())
	for turn := range uint32(turns) {
		d := openScrubbing(fs, turns)
		orPanic(d.collector.run())
		if last, want := d.collector.scrubber.last, 2*(turn+1)*files/turns; last != want {
			t.Fatalf("turn %d ended at file %d, and not at %d", turn, last, want)
		}
		orPanic(d.Close())
	}
}

func TestAnIdleDiskFindsRotInItsIndex(t *testing.T) {
	value := func(i uint64) []byte { return bytes.Repeat(numbered([]byte("value"), i), 40) }
	fs := vfs.NewMem()
	d := got(Open(testDir, tiny(fs)))
	for i := range uint64(6000) {
		d.Set(numbered([]byte("k"), i), value(i))
	}
	flush(d)
	orPanic(d.Close())
	for _, name := range got(fs.List(testDir)) {
		if !IsDataFile(name) && name != "LOCK" {
			rewrite(fs, name, func(file []byte) []byte {
				if at := bytes.Index(file, value(5000)); at >= 0 {
					file[at+100] ^= 1
				}
				return file
			})
		}
	}
	idle := openScrubbing(fs, 2)
	idle.maintained = make(chan struct{})
	go idle.maintain()
	tendUntil(t, idle, "found the damage", func(err error) bool { return errors.Is(err, ErrDamaged) })
	orPanic(idle.Close())
}
