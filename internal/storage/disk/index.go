package disk

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// The index is a Pebble database of the ordinary rows and the pages, as of some
// address of the log. It has no log of its own. One goroutine writes it: the one
// that runs maintain.

// markKey holds the salt, the address from which to replay the log, and that of
// the last write in the index. Keys of a Disk begin with a lower byte.
var markKey = []byte{0xff, 0xff, 'm'}

const (
	writeBuffer = 4 << 20
	// maxLayers is how many layers may wait for the index before syncs wait too.
	maxLayers = 8
	// maintainEvery is how often the maintainer looks for work that has fallen due with no write.
	maintainEvery = time.Second
)

func (d *fileDisk) indexOptions(o Options) *pebble.Options {
	p := &pebble.Options{
		FS:                 pacedFS{Ordered(o.FS), &d.pace},
		Lock:               d.lock,
		Logger:             pebbleLog{o.Logger},
		FormatMajorVersion: pebble.FormatValueSeparation,
		DisableWAL:         true,
		// Pebble charges its write buffers to the cache.
		CacheSize:    int64(o.MemoryBytes()),
		MemTableSize: writeBuffer,
		// A stall would stop every shard of the server; slower reads are the lesser evil.
		MemTableStopWritesThreshold: 64,
		L0StopWritesThreshold:       1000,
		// Each flush has rows of every shard, so each compaction rewrites the whole of the next level. That one is therefore kept small.
		// The threshold varies, or servers that share a device and have equal loads would all compact at once.
		L0CompactionThreshold: 8 + 2*rand.N(5),
		LBaseMaxBytes:         16 << 20,
		EventListener: &pebble.EventListener{
			BackgroundError: func(err error) {
				if pebble.IsCorruptionError(err) { // not every job reports that as such
					_ = d.fail(Damage("the index: %v", err))
				} else {
					_ = d.fail(CannotWrite("the index", err))
				}
			},
			DataCorruption: func(info pebble.DataCorruptionInfo) { _ = d.fail(Damage("%s: %v", info.Path, info.Details)) },
		},
	}
	p.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	p.TargetFileSizes[0] = 8 << 20 // deeper levels follow level 0
	p.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	p.FileCache = pebble.NewFileCache(2, mostOpen()) // each shard costs a goroutine, and there are few readers
	return p
}

// maintain moves layers into the index and collects garbage, until the disk
// fails or is closed.
func (d *fileDisk) maintain() {
	defer close(d.maintained)
	tick := time.NewTicker(maintainEvery)
	defer tick.Stop()
	var err error
	for err == nil {
		select {
		case <-d.wake:
		case <-tick.C:
			err = d.checkPresence()
			d.growReserve()
		case <-d.stopped:
			return
		}
		if err == nil {
			err = d.catchUp()
		}
		if err == nil {
			err = d.collector.run()
		}
	}
	if !errors.Is(err, errStopped) {
		_ = d.fail(err)
	}
}

// checkPresence fails once the log's newest file has lost its name, as when the directory is deleted. Writes and syncs of
// an open file would go on succeeding, and the server would sign for bytes that no restart can find.
func (d *fileDisk) checkPresence() error {
	d.mu.Lock()
	end := d.synced
	d.mu.Unlock()
	if _, err := d.files.fs.Stat(d.files.path(end.file())); end.offset() > 0 && errors.Is(err, os.ErrNotExist) {
		return Damage("%s has been deleted or moved", d.files.path(end.file()))
	}
	return nil
}

// catchUp moves into the index the layers whose batches are synced. The index
// must never know of one that a crash could take back.
func (d *fileDisk) catchUp() error {
	for {
		d.mu.Lock()
		var l *layer
		if len(d.layers) > 0 && d.layers[0].last < d.synced {
			l = d.layers[0]
		}
		d.mu.Unlock()
		if l == nil {
			return nil
		}
		if err := d.absorb(l); err != nil {
			return err
		}
		d.mu.Lock()
		d.layers[0], d.layers = nil, d.layers[1:]
		d.progress.Broadcast()
		d.mu.Unlock()
	}
}

func (d *fileDisk) absorb(l *layer) error {
	b := d.index.NewBatch()
	l.addTo(b)
	_ = b.Set(markKey, numbered(numbered(d.salt[:], uint64(l.resume)), uint64(l.last)), nil)
	if err := d.commitIndex(b); err != nil {
		return err
	}
	// Ordinary rows are garbage in the log as soon as the index has them.
	d.collector.due = d.collector.due || l.deletes || l.resume.file() != d.indexed.file()
	d.indexed = l.resume
	if d.unflushed += l.bytes; d.unflushed >= 2*d.files.full { // which bounds what a restart replays
		return d.flushIndex()
	}
	return nil
}

func (d *fileDisk) commitIndex(b *pebble.Batch) error {
	if err := cmp.Or(b.Commit(pebble.NoSync), b.Close()); err != nil {
		return CannotWrite("the index", err)
	}
	d.pace.follow(d.index.Metrics())
	return nil
}

// flushIndex makes the index durable. Pebble would retry a failing flush for ever.
func (d *fileDisk) flushIndex() error {
	d.pace.hurry() // layers wait meanwhile
	done, err := d.index.AsyncFlush()
	if err != nil {
		return CannotWrite("the index", err)
	}
	select {
	case <-done:
		d.unflushed = 0
		d.pace.follow(d.index.Metrics())
		return nil
	case <-d.failed:
		return d.failure()
	}
}

// Ordered returns the file system that every Pebble database needs. It syncs the
// directory around the creation of a marker. Pebble creates a
// manifest, creates the marker that names it and removes the old marker with no sync
// between them, and not every file system keeps that order through a power failure.
func Ordered(fs vfs.FS) vfs.FS { return orderedFS{fs} }

type orderedFS struct{ vfs.FS }

func (fs orderedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if !strings.HasPrefix(fs.PathBase(name), "marker.") {
		return fs.FS.Create(name, category)
	}
	if err := SyncDir(fs, fs.PathDir(name)); err != nil {
		return nil, err
	}
	f, err := fs.FS.Create(name, category)
	if err != nil {
		return nil, err
	}
	if err := SyncDir(fs, fs.PathDir(name)); err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return f, nil
}

func (fs orderedFS) Unwrap() vfs.FS { return fs.FS }

// pebbleLog passes Pebble's messages to slog.
type pebbleLog struct{ *slog.Logger }

func (l pebbleLog) Infof(format string, args ...any) {
	l.Debug("disk: " + fmt.Sprintf(format, args...))
}

func (l pebbleLog) Errorf(format string, args ...any) {
	l.Error("disk: " + fmt.Sprintf(format, args...))
}

// Fatalf writes to standard error, which no choice of logger can silence.
func (l pebbleLog) Fatalf(format string, args ...any) {
	fmt.Fprintf(os.Stderr, "the server has stopped signing: its index cannot go on: %s\nKeep the data directory, check the disk and its free space, and restart.\n", fmt.Sprintf(format, args...))
	os.Exit(1)
}

// MemoryBytes returns what the index holds in memory: its cache, and its buffers for writes.
func (o Options) MemoryBytes() int { return int(cmp.Or(o.CacheBytes, 16<<20) + 3*writeBuffer) }
