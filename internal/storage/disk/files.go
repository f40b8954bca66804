package disk

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quayside.example/ledgerwatch/internal/tuning"
)

// An address is a file's number above an offset in it. Log files have even
// numbers, from 2, and so the log's addresses rise. Files with odd numbers hold
// what survived of collected ones, or are annexes.
type address uint64

const noLimit = address(1<<64 - 1)

func startOf(file uint32) address { return address(file) << 32 }
func (a address) file() uint32    { return uint32(a >> 32) }
func (a address) offset() int64   { return int64(uint32(a)) }

func (a address) String() string { return fmt.Sprintf("byte %d of %s", a.offset(), fileName(a.file())) }

func isLog(file uint32) bool { return file%2 == 0 }

// fileName avoids ".log", which Pebble would take for its own.
func fileName(file uint32) string {
	if isLog(file) {
		return fmt.Sprintf("%08d.batches", file)
	}
	return fmt.Sprintf("%08d.survivors", file)
}

func parseFileName(name string) (file uint32, isOurs bool) {
	digits, _, _ := strings.Cut(name, ".")
	n, err := strconv.ParseUint(digits, 10, 32)
	return uint32(n), err == nil && name == fileName(uint32(n))
}

// files are the files of a data directory other than the index's. Any goroutine may read them.
// One appends to the newest file of the log and to the annex, and one to a file of survivors.
type files struct {
	fs   vfs.FS
	dir  string
	full int64 // the size at which a file takes no more
	// holding is [Options.Holding].
	holding func() bool

	readers               handles
	log, annex, survivors appender
	usualBatch            int // a moving average of the bytes that are appended to the log at a time

	mu  sync.Mutex
	all map[uint32]file
	// spares are log files that were collected. They wait to be renamed and written over.
	spares []uint32
	// annexes: see [files.keepAnnex].
	annexes map[uint32]address
	// lastSurvivors is the highest odd number that this process has given out or found.
	lastSurvivors uint32
}

type file struct {
	size int64
	// recyclable is set for a log file that this process began. One that it found may, after a crash
	// in the midst of a rename, have two names.
	recyclable bool
	isRetired  bool // it waits for its last readers
}

// An appender is a file that is open for writing, or none.
type appender struct {
	vfs.File
	number         uint32
	size, reserved int64
}

func (a *appender) close() error {
	file := a.File
	if *a = (appender{}); file == nil {
		return nil
	}
	return file.Close()
}

func (f *files) path(number uint32) string { return f.fs.PathJoin(f.dir, fileName(number)) }

// list finds the files and their sizes.
func (f *files) list() error {
	f.all, f.annexes = map[uint32]file{}, map[uint32]address{}
	f.readers = handles{most: mostOpen(), byNumber: map[uint32]*handle{}, open: func(number uint32) (vfs.File, error) {
		return f.fs.Open(f.path(number), vfs.RandomReadsOption)
	}}
	names, err := f.fs.List(f.dir)
	if err != nil {
		return err
	}
	var newest [2]uint32 // of each kind
	for _, name := range names {
		if number, isOurs := parseFileName(name); isOurs {
			info, err := f.fs.Stat(f.path(number))
			if err != nil {
				return err
			}
			f.all[number], newest[number%2] = file{size: info.Size()}, max(newest[number%2], number)
		}
	}
	f.lastSurvivors = max(newest[1], 1)
	for _, number := range newest {
		if number != 0 && err == nil {
			err = f.amend(number, func(vfs.File) error { return nil }) // which gives back the space that is reserved for it
		}
	}
	return err
}

// openToWrite opens or creates a file.
func (f *files) openToWrite(number uint32) (appender, error) {
	handle, err := f.fs.OpenReadWrite(f.path(number), vfs.WriteCategoryUnspecified)
	if err != nil {
		return appender{}, err
	}
	info, err := handle.Stat()
	if err != nil {
		return appender{}, errors.Join(err, handle.Close())
	}
	unreserve(handle, info.Size())
	return appender{File: handle, number: number, size: info.Size()}, nil
}

// amend opens a file of an earlier process for writing, for the length of a call.
func (f *files) amend(number uint32, use func(vfs.File) error) error {
	a, err := f.openToWrite(number)
	if err != nil {
		return err
	}
	return errors.Join(use(a.File), a.close())
}

func (f *files) sizes() map[uint32]int64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	sizes := make(map[uint32]int64, len(f.all))
	for number, file := range f.all {
		sizes[number] = file.size
	}
	return sizes
}

// unusedLog returns the start of a log file above all files that there are.
func (f *files) unusedLog() address {
	return startOf((slices.Max(append(slices.Collect(maps.Keys(f.sizes())), 1)) | 1) + 1)
}

// newSurvivors returns the start of an odd file that is above all others, of either kind, and that nobody else is given.
func (f *files) newSurvivors() address {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.lastSurvivors += 2
	for number := range f.all {
		f.lastSurvivors = max(f.lastSurvivors, number|1)
	}
	return startOf(f.lastSurvivors)
}

// A sync that makes a file longer, or fills blocks for the first time, must also write the inode,
// and on most file systems a journal. That is half the cost of a small one. So the log is written
// over bytes that are on the device already: those of a collected file if there is one, or else zeros.
const (
	blockSize     = 4 << 10
	maxSpareFiles = 4
	// Zeros are written ahead for about zeroBatches more batches, up to maxZeros, since one sync waits
	// for them all. If batches are usually above smallBatch, zeros would cost the device more than they save.
	zeroBatches = 16
	maxZeros    = 128 << 10
	smallBatch  = 16 << 10
	// maxReserve is how far ahead space is reserved, which keeps a file in few pieces.
	maxReserve = 4 << 20
)

var zeros [blockSize]byte

// appendToLog writes and syncs bytes that end on the boundary of a block. At offset 0 the file is new.
func (f *files) appendToLog(at address, b []byte) error {
	if at.offset() == 0 {
		if err := f.beginLog(at.file()); err != nil {
			return err
		}
	}
	file, end := &f.log, at.offset()+int64(len(b))
	var out tuning.File = file.File
	if f.holding != nil && f.holding() {
		out = tuning.Holding(out)
	}
	if f.usualBatch = (7*f.usualBatch + min(len(b), maxZeros)) / 8; end <= file.size {
		return writeAndSync(out, at, b)
	}
	size := end
	if max(len(b), f.usualBatch) <= smallBatch {
		ahead := min(zeroBatches*int64(len(b)), maxZeros, f.full-end)
		size += max(0, ahead) / blockSize * blockSize
	}
	f.grow(file, size)
	// A block at a time, or Linux caches them as one, and each sync then looks through them all.
	for offset := end; offset < size; offset += blockSize {
		if _, err := out.WriteAt(zeros[:], offset); err != nil {
			return err
		}
	}
	return writeAndSync(out, at, b)
}

// append writes and syncs bytes at the end of a file of survivors, which at offset 0 is new.
func (f *files) append(at address, b []byte) error {
	if at.offset() == 0 {
		if err := f.create(&f.survivors, at.file()); err != nil {
			return err
		}
	}
	f.grow(&f.survivors, at.offset()+int64(len(b)))
	return writeAndSync(f.survivors.File, at, b)
}

// beginLog opens the log's next file, which is a spare if there is one.
func (f *files) beginLog(number uint32) error {
	if spare, ok := f.takeSpare(); ok {
		if err := f.fs.Rename(f.path(spare), f.path(number)); err != nil {
			return err
		}
	}
	hasFilledOne := f.log.File != nil
	if err := f.create(&f.log, number); err != nil {
		return err
	}
	// A server that has filled one file gets the space for the next in one piece. An inode of ext4 lists four
	// pieces, and with more, each sync writes a further block and waits for it.
	if hasFilledOne {
		f.log.reserved = f.full
		_ = f.log.Preallocate(0, f.full) // if space is short, a write will say so
	}
	return nil
}

func (f *files) takeSpare() (number uint32, ok bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.spares) == 0 {
		return 0, false
	}
	number, f.spares = f.spares[0], f.spares[1:]
	return number, true
}

// create moves an appender on to a new file, and makes its name durable.
func (f *files) create(a *appender, number uint32) (err error) {
	if err := a.close(); err != nil {
		return err
	}
	if *a, err = f.openToWrite(number); err != nil {
		return err
	}
	f.noteSize(a)
	return SyncDir(f.fs, f.dir)
}

// grow is called before a file is written up to a new size.
func (f *files) grow(a *appender, size int64) {
	if size > a.reserved {
		a.reserved = max(size, min(2*size, size+maxReserve, f.full))
		_ = a.Preallocate(a.size, a.reserved-a.size) // if space is short, the write will say so
	}
	a.size = size
	f.noteSize(a)
}

func (f *files) noteSize(a *appender) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.all[a.number] = file{size: a.size, recyclable: isLog(a.number)}
}

func writeAndSync(f tuning.File, at address, b []byte) error {
	if _, err := f.WriteAt(b, at.offset()); err != nil {
		return err
	}
	return f.SyncData()
}

func (f *files) read(at address, b []byte) error {
	file, err := f.readers.take(at.file())
	if errors.Is(err, os.ErrNotExist) {
		return Damage("%s is missing", fileName(at.file()))
	} else if err != nil {
		return err
	}
	defer file.release()
	n, err := file.ReadAt(b, at.offset())
	switch {
	case n == len(b):
		return nil
	case err == nil || errors.Is(err, io.EOF):
		return Damage("%s has lost its end", fileName(at.file()))
	}
	return fmt.Errorf("cannot read %v; check the disk: %w", at, err)
}

// prefetch has the operating system start to read, and does not wait for it.
func (f *files) prefetch(at address, size int64) {
	if file, err := f.readers.take(at.file()); err == nil {
		_ = file.Prefetch(at.offset(), size) // only a hint
		file.release()
	}
}

// warm reads a file into the operating system's cache, in pieces that keep no sync
// waiting for long. An error is left for the reader of a row to find.
func (f *files) warm(number uint32, size int64) {
	piece := make([]byte, min(size, 256<<10))
	for at := int64(0); at < size; at += int64(len(piece)) {
		_ = f.read(startOf(number)+address(at), piece)
	}
}

// discard makes a spare of a file that nothing names or reads any more, or else deletes it.
// It is called by the goroutine that appends survivors.
func (f *files) discard(number uint32) error {
	if file, err := f.readers.take(number); err == nil {
		uncache(file.File)
		file.release()
	}
	if err := f.readers.forget(number); err != nil {
		return err
	}
	if number == f.survivors.number {
		if err := f.survivors.close(); err != nil {
			return err
		}
	}
	f.mu.Lock()
	spare := f.all[number].recyclable && len(f.spares) < maxSpareFiles
	if spare {
		f.spares = append(f.spares, number)
	}
	delete(f.all, number)
	f.mu.Unlock()
	if spare {
		return nil
	}
	return f.fs.Remove(f.path(number))
}

func (f *files) close() error {
	return errors.Join(f.log.close(), f.annex.close(), f.survivors.close(), f.readers.close())
}

// makeDir creates dir and its parents durably: a synced log is worth nothing in
// a directory that a power failure can take away.
func makeDir(fs vfs.FS, dir string) error {
	parent := fs.PathDir(dir)
	if _, err := fs.Stat(dir); !errors.Is(err, os.ErrNotExist) || parent == dir {
		return err
	}
	if err := makeDir(fs, parent); err != nil {
		return err
	}
	if err := fs.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return SyncDir(fs, parent)
}

// SyncDir makes the names in a directory durable.
func SyncDir(fs vfs.FS, dir string) error {
	f, err := fs.OpenDir(dir)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

// IsDataFile reports whether a name in a data directory is that of a file of batches or survivors.
func IsDataFile(name string) bool {
	_, ok := parseFileName(name)
	return ok
}
