package disk

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Options tune a Disk. The zero value is good for a server.
type Options struct {
	CacheBytes int64        // for blocks of the index; 16 MiB if zero
	FileBytes  int64        // at which a file is full; 64 MiB if zero
	Logger     *slog.Logger // slog.Default if nil
	FS         vfs.FS       // the operating system's if nil
	// Holding, if set, says whether a batch keeps its processor while it is written and synced: see [tuning.Holding].
	Holding func() bool
	// Reserve keeps room in which the disk can be opened once all else is full, as a server needs and a backup does not.
	Reserve bool
	// Eager collects garbage without a pause, for tests.
	Eager bool
}

// ErrDamaged is wrapped when a disk does not hold what was written to it.
var ErrDamaged = errors.New("the data directory is damaged; keep it, check the disk, and follow \"Damaged\" in docs/operations.md")

// Damage returns an error that wraps [ErrDamaged].
func Damage(format string, args ...any) error {
	return fmt.Errorf("%s: %w", fmt.Sprintf(format, args...), ErrDamaged)
}

// CannotWrite says what to do about a failure to write.
func CannotWrite(what string, err error) error {
	return fmt.Errorf("cannot write %s; check the disk and its free space, and restart: %w", what, err)
}

// The top layer is frozen at this many writes, at half a file, or at this age.
const (
	layerWrites = 1 << 16
	layerAge    = 20 * time.Second
)

// One batch is built while another syncs, so two buffers take turns, and two more for annexes. A large one is kept only while batches fill much of it.
const (
	maxSpares     = 4
	maxSpareBytes = 4 << 20
)

// A fileDisk is the Disk of a real server. A Commit appends one batch to the log
// and syncs it (batch.go), and that is the only time that most bytes are written.
// What a key holds is found in the layers, newest first (layer.go), or else in the
// index (index.go). Files that have become mostly garbage are collected (collector.go).
type fileDisk struct {
	files files
	index *pebble.DB
	lock  *pebble.Lock
	salt  salt
	waits waitGauge
	pace  pace

	length length

	// The owner's.
	pending   *batch // nil if nothing is written since the last Commit
	committed address
	next      address // where the next batch starts
	annex     annex
	top       *layer
	frozenAt  time.Time
	layerAge  time.Duration

	// The maintainer's.
	indexed   address // the index has every write before it
	unflushed int64
	collector collector

	keepsReserve bool
	reserved     int64 // the maintainer's too

	wake                        chan struct{}
	stopped, maintained, failed chan struct{}

	mu       sync.Mutex
	progress sync.Cond
	layers   []*layer // frozen, oldest first
	unsynced []*batch
	synced   address
	spare    [][]byte      // for the next batches
	readers  *atomic.Int32 // that began since files were last retired
	pins     []*pin        // of the open views
	err      error         // the first failure; no later batch is written
}

// Open opens the data directory dir, and creates it if there is none.
//
// Any failure to write, and any damage that a read finds on any goroutine, is also
// returned by every later Commit and synced. If Pebble has no way to go on, the
// process says why and exits: to the union that is a crash, which it tolerates.
func Open(dir string, o Options) (Disk, error) {
	o.FS, o.Logger = cmp.Or(o.FS, vfs.Default), cmp.Or(o.Logger, slog.Default())
	if err := makeDir(o.FS, dir); err != nil {
		return nil, fmt.Errorf("cannot create the data directory: %w", err)
	}
	lock, err := pebble.LockDirectory(dir, o.FS)
	if err != nil {
		return nil, fmt.Errorf("cannot lock %s; stop the other server that uses it, or check its permissions: %w", dir, err)
	}
	d := &fileDisk{
		files: files{fs: o.FS, dir: dir, full: cmp.Or(o.FileBytes, 64<<20), holding: o.Holding}, lock: lock, keepsReserve: o.Reserve,
		top: newLayer(), frozenAt: time.Now(), layerAge: layerAge, annex: annex{now: time.Now}, readers: new(atomic.Int32),
		wake: make(chan struct{}, 1), stopped: make(chan struct{}), maintained: make(chan struct{}), failed: make(chan struct{}),
	}
	d.progress.L, d.collector = &d.mu, collector{d: d, due: true, eager: o.Eager, notBefore: time.Now().Add(collectEvery)}
	d.collector.scrubber = scrubber{every: scrubEvery, turns: scrubTurns, at: time.Now().Add(scrubEvery)}
	if d.reserved, err = releaseReserve(&d.files); err != nil {
		return nil, errors.Join(CannotWrite(dir, err), lock.Close())
	}
	options := d.indexOptions(o)
	defer options.FileCache.Unref()
	if d.index, err = pebble.Open(dir, options); errors.Is(err, syscall.ENOSPC) {
		return nil, errors.Join(CannotWrite(dir, err), lock.Close())
	} else if err != nil {
		return nil, errors.Join(fmt.Errorf("cannot open %s; keep it, check the permissions and the version of this program, and if those are right follow \"Damaged\" in docs/operations.md: %w", dir, err), lock.Close())
	}
	if err := d.recover(o.Logger); err != nil {
		return nil, errors.Join(fmt.Errorf("cannot open %s: %w", dir, err), d.closeFiles())
	}
	if !d.files.hasAmpleRoom(0) { // the server's first writes might take the room in which garbage can be freed
		if err = d.catchUp(); err == nil {
			err = d.collector.collect()
		}
		if err != nil {
			return nil, errors.Join(err, d.closeFiles())
		}
	}
	d.growReserve()
	go d.maintain()
	return d, nil
}

// fail records a failure, and returns the first.
func (d *fileDisk) fail(err error) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.err == nil {
		d.err = err
		close(d.failed)
		d.progress.Broadcast()
	}
	return d.err
}

func (d *fileDisk) failure() error {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.err
}

func (d *fileDisk) batch() *batch {
	if d.pending == nil {
		d.pending = &batch{at: d.next, follows: d.committed, bytes: append(d.takeSpare(), make([]byte, headerSize)...)}
	}
	return d.pending
}

// takeSpare returns an empty buffer, which is not nil.
func (d *fileDisk) takeSpare() []byte {
	d.mu.Lock()
	defer d.mu.Unlock()
	buf := []byte{}
	if last := len(d.spare) - 1; last >= 0 {
		buf, d.spare[last], d.spare = d.spare[last], nil, d.spare[:last]
	}
	return buf
}

func (d *fileDisk) Set(key, value []byte) {
	if b := d.batch(); isBulk(key) {
		d.Put(parseBulk(key), value, Brief)
	} else if _, long := pageAround(key); long || len(key) == 0 || key[0] == markKey[0] {
		panic(fmt.Sprintf("disk: %x cannot be a key", key))
	} else {
		if value == nil {
			value = []byte{}
		}
		d.top.setRow(b.end(), key, value)
		b.addOrdinary(opSet, key, value)
	}
}

func (d *fileDisk) Delete(key []byte) {
	if isBulk(key) {
		k := parseBulk(key)
		d.top.setBulk(k, d.batch().addBulk(k, deleted, nil))
	} else if _, long := pageAround(key); !long && len(key) > 0 {
		b := d.batch()
		d.top.setRow(b.end(), key, nil)
		b.addOrdinary(opDelete, key)
	}
}

func (d *fileDisk) DeleteRange(lo, hi []byte) {
	if hi = belowMark(hi); bytes.Compare(lo, hi) < 0 {
		b := d.batch()
		d.top.deleteRange(b.end(), lo, hi)
		b.addOrdinary(opDeleteRange, lo, hi)
	}
}

func belowMark(hi []byte) []byte {
	if len(hi) > 0 && hi[0] == markKey[0] {
		return markKey[:1]
	}
	return hi
}

func (d *fileDisk) Pending() int {
	if d.pending == nil {
		return 0
	}
	return len(d.pending.bytes) + len(d.pending.annex)
}

func (d *fileDisk) Commit() (func() error, error) {
	b := d.pending
	if d.Pending() > MaxBatch {
		_ = d.fail(fmt.Errorf("a batch of %d bytes is too large for the log; restart, and report this", d.Pending()))
	}
	if err := d.failure(); err != nil {
		return nil, err
	}
	if b != nil {
		d.waits.note(false) // or it would stay up once the caches hold all that is read
		b.reserveTrailer()
		d.commitAnnex(b)
		if d.pending, d.committed, d.next = nil, b.end(), b.end(); d.next.offset() >= d.files.full {
			d.next = startOf(d.next.file() + 2)
		}
		d.top.bytes += int64(len(b.bytes))
		d.mu.Lock()
		d.unsynced = append(d.unsynced, b)
		d.mu.Unlock()
	}
	d.freezeIfDue()
	if b == nil {
		return nothingToSync, nil
	}
	return func() error { return d.sync(b) }, nil
}

func (d *fileDisk) Tend() error {
	d.freezeIfDue()
	return d.failure()
}

func (d *fileDisk) freezeIfDue() {
	if time.Since(d.frozenAt) > d.layerAge || d.topIsFull() {
		d.freeze()
		d.rouse()
	}
}

func (d *fileDisk) IsBehind() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return len(d.layers) > maxLayers/4 && d.layers[maxLayers/4].last < d.synced
}

func (d *fileDisk) topIsFull() bool {
	return d.top.writes >= layerWrites || d.top.bytes >= d.files.full/2
}

// freeze starts a new top layer. The old one may end within the pending batch,
// which a restart then replays from its start: doing a write again does no harm.
func (d *fileDisk) freeze() {
	if d.frozenAt = time.Now(); d.top.writes > 0 {
		d.top.resume = d.committed
		d.mu.Lock()
		d.layers = append(d.layers, d.top)
		d.mu.Unlock()
		d.top = newLayer()
	}
}

func (d *fileDisk) rouse() {
	select {
	case d.wake <- struct{}{}:
	default:
	}
}

// sync writes a batch only once the one before it is durable. So a crash can tear
// the last batch alone, and recovery knows that any other bad one is damage.
func (d *fileDisk) sync(b *batch) error {
	d.mu.Lock()
	for d.err == nil && len(d.layers) > maxLayers && d.layers[maxLayers].last < d.synced {
		d.rouse()
		d.progress.Wait()
	}
	err, inTurn := d.err, len(d.unsynced) > 0 && d.unsynced[0] == b
	d.mu.Unlock()
	if err != nil {
		return err
	} else if !inTurn {
		return d.fail(errors.New("batches were synced out of order; restart, and report this"))
	}
	if b.annex != nil {
		if err := d.files.appendToAnnex(b.annexAt, b.annex); err != nil {
			return d.fail(CannotWrite("the log's annex", err))
		}
	}
	if err := d.files.appendToLog(b.at, b.withTrailer(d.salt)); err != nil {
		return d.fail(CannotWrite("the log", err))
	}
	if err := d.noteLength(b.at.file()); err != nil {
		return d.fail(CannotWrite("the log", err))
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.unsynced, d.synced = slices.Delete(d.unsynced, 0, 1), b.end()
	for _, buf := range [...][]byte{b.annex, b.bytes} { // the next batch takes the last first
		if buf != nil && len(d.spare) < maxSpares && cap(buf) <= min(max(maxSpareBytes, 4*len(buf)), 4*maxSpareBytes) {
			d.spare = append(d.spare, buf[:0])
		}
	}
	if len(d.layers) > 0 {
		d.rouse()
	}
	return d.err
}

// Close brings the index up to date, so that the next start has nothing to
// replay, and cannot take damage to the last batch for a torn one.
func (d *fileDisk) Close() error {
	close(d.stopped)
	<-d.maintained
	var err error
	if d.freeze(); d.failure() == nil {
		if err = d.catchUp(); err == nil {
			err = d.flushIndex()
		}
	}
	return errors.Join(err, d.closeFiles())
}

func (d *fileDisk) closeFiles() error {
	d.pace.hurry() // Pebble waits for its compactions
	return errors.Join(d.index.Close(), d.files.close(), d.length.close(), d.lock.Close())
}
