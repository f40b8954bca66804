package storage

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Options tune a Disk. The zero value is good for a server.
type Options struct {
	CacheBytes    int64        // for blocks of files; 16 MiB if zero
	MemTableBytes int64        // of one write buffer, which starts small and grows; 16 MiB if zero
	Logger        *slog.Logger // slog.Default if nil
	FS            vfs.FS       // the operating system's if nil
}

// OpenDisk opens the Pebble database in dir, and creates it if there is none.
//
// A failure to write or sync the log comes back from Commit or synced. Where
// Pebble has no caller to tell, or no way to go on, the process logs the reason
// and exits: to the union that is a crash, which it tolerates.
func OpenDisk(dir string, o Options) (Disk, error) {
	options := o.pebble()
	if err := makeDir(options.FS, dir); err != nil {
		return nil, fmt.Errorf("cannot create the data directory: %w", err)
	}
	lock, err := pebble.LockDirectory(dir, options.FS)
	if err != nil {
		return nil, fmt.Errorf("cannot lock %s; stop the other server that uses it, or check its permissions: %w", dir, err)
	}
	options.Lock = lock
	db, err := pebble.Open(dir, options)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("cannot open %s; if it is damaged, move it aside and start with an empty directory, which the other replicas will refill: %w", dir, err), lock.Close())
	}
	return &pebbleDisk{db: db, lock: lock}, nil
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
	f, err := fs.OpenDir(parent)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

// pebble returns the tuning that journal/one-log.md explains.
func (o Options) pebble() *pebble.Options {
	memTable := cmp.Or(o.MemTableBytes, 16<<20)
	log := pebbleLog{cmp.Or(o.Logger, slog.Default())}
	p := &pebble.Options{
		FS:                 sparingFS{cmp.Or(o.FS, vfs.Default)},
		Logger:             log,
		FormatMajorVersion: pebble.FormatValueSeparation,
		// Pebble charges its write buffers to the cache: under load one filling,
		// one being flushed, one that a reader still holds, and a spare.
		CacheSize:                   cmp.Or(o.CacheBytes, 16<<20) + 4*memTable,
		MemTableSize:                uint64(memTable),
		MemTableStopWritesThreshold: 6,
		// A stall would stop every shard of the server; slower reads are the lesser evil.
		L0CompactionThreshold:      8,
		L0StopWritesThreshold:      200,
		CompactionConcurrencyRange: func() (int, int) { return 1, 3 },
		EventListener: &pebble.EventListener{
			BackgroundError: func(err error) { log.Errorf("in the background; check the disk and its free space: %v", err) },
			WriteStallBegin: func(info pebble.WriteStallBeginInfo) {
				log.Warn("writes are waiting for the disk to catch up", "reason", info.Reason)
			},
		},
	}
	p.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	// Deeper levels follow level 0. Small files and blocks cost system calls.
	p.TargetFileSizes[0] = 8 << 20
	p.Levels[0].BlockSize = 16 << 10
	p.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	p.Experimental.FileCacheShards = 2 // each costs a goroutine, and there are few readers
	p.Experimental.EnableColumnarBlocks = func() bool { return true }
	p.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{
			Enabled:               true,
			MinimumSize:           256,
			MaxBlobReferenceDepth: 100,
			RewriteMinimumAge:     time.Minute,
			TargetGarbageRatio:    0.3,
		}
	}
	return p
}

type pebbleDisk struct {
	db      *pebble.DB
	lock    *pebble.Lock
	batch   *pebble.Batch // nil if nothing is pending
	pending pending
	err     error // the first failure; no later batch may be committed
	syncErr atomic.Pointer[error]
}

func (d *pebbleDisk) open() *pebble.Batch {
	if d.batch == nil {
		d.batch = d.db.NewBatch()
	}
	return d.batch
}

func (d *pebbleDisk) Set(key, value []byte) {
	op := d.open().SetDeferred(len(key), len(value))
	copy(op.Key, key)
	copy(op.Value, value)
	// The batch only ever appends, so its copy of the value stays good until Commit.
	d.pending.write(key, op.Value)
	d.err = cmp.Or(d.err, op.Finish())
}

func (d *pebbleDisk) Delete(key []byte) {
	d.err = cmp.Or(d.err, d.open().Delete(key, nil))
	d.pending.write(key, nil)
}

func (d *pebbleDisk) DeleteRange(lo, hi []byte) {
	if bytes.Compare(lo, hi) < 0 {
		d.err = cmp.Or(d.err, d.open().DeleteRange(lo, hi, nil))
		d.pending.ranges = append(d.pending.ranges, keyRange{owned(lo), owned(hi)})
	}
}

func (d *pebbleDisk) Get(key []byte) ([]byte, error) {
	if value, touched := d.pending.get(key); touched {
		return bytes.Clone(value), nil
	}
	return pebbleReader{d.db}.Get(key)
}

func (d *pebbleDisk) Scan(lo, hi []byte, each func(key, value []byte) bool) error {
	return d.pending.scan(pebbleReader{d.db}, lo, hi, each)
}

func (d *pebbleDisk) Commit() (func() error, error) {
	if failed := d.syncErr.Load(); failed != nil {
		d.err = *failed
	}
	batch := d.batch
	if batch != nil && d.err == nil {
		d.batch = nil
		d.pending.reset()
		d.err = d.db.ApplyNoSyncWait(batch, pebble.Sync)
	}
	if d.err != nil {
		return nil, fmt.Errorf("cannot write the log; check the disk and restart: %w", d.err)
	}
	if batch == nil {
		return nothingToSync, nil
	}
	return func() error {
		if err := batch.SyncWait(); err != nil {
			d.syncErr.Store(&err)
			return fmt.Errorf("cannot sync the log; check the disk and its free space, and restart: %w", err)
		}
		return batch.Close()
	}, nil
}

func (d *pebbleDisk) View() View { return pebbleView{pebbleReader{d.db.NewSnapshot()}} }

func (d *pebbleDisk) Close() error { return errors.Join(d.db.Close(), d.lock.Close()) }

type pebbleView struct{ pebbleReader }

func (v pebbleView) Close() { _ = v.r.Close() } // closing a snapshot cannot fail

type pebbleReader struct{ r pebble.Reader }

func (p pebbleReader) Get(key []byte) ([]byte, error) {
	value, closer, err := p.r.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, fmt.Errorf("reading the disk: %w", err)
	}
	value = owned(value)
	return value, closer.Close()
}

func (p pebbleReader) Scan(lo, hi []byte, each func(key, value []byte) bool) error {
	if bytes.Compare(lo, hi) >= 0 {
		return nil
	}
	it, err := p.r.NewIter(&pebble.IterOptions{LowerBound: lo, UpperBound: hi})
	if err != nil {
		return fmt.Errorf("scanning the disk: %w", err)
	}
	for ok := it.First(); ok; ok = it.Next() {
		var value []byte
		if value, err = it.ValueAndErr(); err != nil || !each(it.Key(), value) {
			break
		}
	}
	if err = cmp.Or(err, it.Close()); err != nil {
		return fmt.Errorf("scanning the disk: %w", err)
	}
	return nil
}

// pebbleLog passes Pebble's messages to slog.
type pebbleLog struct{ *slog.Logger }

func (l pebbleLog) Infof(format string, args ...any) {
	l.Debug("storage: " + fmt.Sprintf(format, args...))
}

func (l pebbleLog) Errorf(format string, args ...any) {
	l.Error("storage: " + fmt.Sprintf(format, args...))
}

// Fatalf writes to standard error, which no choice of logger can silence.
func (l pebbleLog) Fatalf(format string, args ...any) {
	fmt.Fprintf(os.Stderr, "storage cannot go on: %s\nCheck the disk and its free space, and restart. If the data is damaged, start with an empty directory.\n", fmt.Sprintf(format, args...))
	os.Exit(1)
}

// sparingFS does not reserve space for files. Pebble would reserve a whole
// write buffer's worth for each log file, even on an idle server.
type sparingFS struct{ vfs.FS }

type sparingFile struct{ vfs.File }

func (fs sparingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return sparing(fs.FS.Create(name, category))
}

func (fs sparingFS) ReuseForWrite(from, to string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return sparing(fs.FS.ReuseForWrite(from, to, category))
}

func (fs sparingFS) Unwrap() vfs.FS { return fs.FS }

func sparing(f vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return sparingFile{f}, nil
}

func (sparingFile) Preallocate(int64, int64) error { return nil }
