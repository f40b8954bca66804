package store_test

import (
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"golang.org/x/sys/unix"

	"quayside.example/ledgerwatch/internal/storage/disk"
	"quayside.example/ledgerwatch/internal/tuning"
)

// seatCacheBytes is one seat's share of the default cache, on a server with 25.
const seatCacheBytes = 128 << 20 / 25

// BenchmarkSize grows one shard to -records, and says what a record then costs. It compares this disk with a plain Pebble database that keeps values apart.
//
//	go test ./internal/storage/store -run '^$' -bench Size -benchtime 1x -records 2000000 -timeout 1h
func BenchmarkSize(b *testing.B) {
	for name, open := range map[string]func(dir string) disk.Disk{
		"own":    func(dir string) disk.Disk { return must(disk.Open(dir, disk.Options{CacheBytes: seatCacheBytes / 4})) },
		"pebble": openPebble,
	} {
		b.Run(name, func(b *testing.B) {
			dir := b.TempDir()
			d := open(dir)
			defer func() { orPanic(d.Close()) }()
			l := loadOn(newTruth().serverOn(d, seatCacheBytes))
			written, cpu := ownIO("write_bytes"), tuning.ProcessorTime()
			for l.keys < *benchRecords {
				l.step(128, 100, 0)
			}
			l.rest()
			size := float64(l.keys * 1024)
			b.ReportMetric((ownIO("write_bytes")-written)/size, "written/byte")
			b.ReportMetric(float64((tuning.ProcessorTime()-cpu).Microseconds())/float64(l.keys), "µs/insert")
			b.ReportMetric(float64(eachFile(dir, func(*os.File) {}))/size, "space/byte")
			b.ReportMetric(l.coldPages(dir), "pages/get")
		})
	}
}

// rest gives the disk time to collect its garbage, and the store to renew its hints.
func (l *load) rest() {
	for end := time.Now().Add(45 * time.Second); time.Now().Before(end) || l.store.Renewing() > 0; {
		if !l.renew(func() {}) {
			time.Sleep(50 * time.Millisecond)
		}
		l.store.Maintain(l.truth.now)
		l.commit()
	}
}

// coldPages returns the pages that a get reads once the store's caches are warm, if the system's are not.
func (l *load) coldPages(dir string) float64 {
	const warmUp, gets = 20_000, 2000
	var read float64
	for i := range warmUp + gets {
		if i == warmUp {
			read = ownIO("read_bytes")
		}
		if i >= warmUp && i%200 == 0 {
			eachFile(dir, func(f *os.File) {
				orPanic(errors.Join(f.Sync(), unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED)))
			})
		}
		if l.Value(&l.Current(scatteredKey(l.random.IntN(l.keys))).Record) == nil {
			panic(l.store.Err())
		}
	}
	return (ownIO("read_bytes") - read) / 4096 / gets
}

// eachFile returns the sum of their sizes.
func eachFile(dir string, visit func(*os.File)) (size int64) {
	for _, name := range must(filepath.Glob(filepath.Join(dir, "*"))) {
		if f, err := os.Open(name); err == nil { // it may have been collected
			visit(f)
			size += must(f.Stat()).Size()
			orPanic(f.Close())
		}
	}
	return size
}

func ownIO(counter string) float64 {
	_, rest, _ := strings.Cut(string(must(os.ReadFile("/proc/self/io"))), "\n"+counter+":")
	return must(strconv.ParseFloat(strings.Fields(rest)[0], 64))
}

// A pebbleDisk has as much of a Disk as that benchmark needs.
type pebbleDisk struct {
	disk.Disk
	db    *pebble.DB
	batch *pebble.Batch
}

func openPebble(dir string) disk.Disk {
	o := &pebble.Options{FormatMajorVersion: pebble.FormatValueSeparation, CacheSize: seatCacheBytes/4 + 64<<20, MemTableSize: 32 << 20, L0StopWritesThreshold: 1000, L0CompactionThreshold: 8}
	o.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	o.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	o.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{Enabled: true, MinimumSize: 256, MaxBlobReferenceDepth: 100, RewriteMinimumAge: time.Second, TargetGarbageRatio: 0.2}
	}
	db := must(pebble.Open(dir, o))
	return &pebbleDisk{Disk: disk.NewMemory(), db: db, batch: db.NewIndexedBatch()}
}

func (d *pebbleDisk) Get(key []byte) ([]byte, error) {
	value, closer, err := d.batch.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return append([]byte{}, value...), closer.Close()
}

func (d *pebbleDisk) Scan(lo, hi []byte, each func(key, value []byte) bool) error {
	it := must(d.batch.NewIter(&pebble.IterOptions{LowerBound: lo, UpperBound: hi}))
	for it.First(); it.Valid() && each(it.Key(), must(it.ValueAndErr())); {
		it.Next()
	}
	return it.Close()
}

func (d *pebbleDisk) Set(key, value []byte)     { orPanic(d.batch.Set(key, value, nil)) }
func (d *pebbleDisk) Delete(key []byte)         { orPanic(d.batch.Delete(key, nil)) }
func (d *pebbleDisk) DeleteRange(lo, hi []byte) { orPanic(d.batch.DeleteRange(lo, hi, nil)) }
func (d *pebbleDisk) Close() error              { return d.db.Close() }

func (d *pebbleDisk) Put(k disk.BulkKey, value []byte, _ disk.Life) disk.Hint {
	d.Set(k.Append(nil), value)
	return 0
}

func (d *pebbleDisk) Commit() (func() error, error) {
	err := errors.Join(d.batch.Commit(pebble.Sync), d.batch.Close())
	d.batch = d.db.NewIndexedBatch()
	return func() error { return nil }, err
}
