package storage

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func orPanic(err error) {
	if err != nil {
		panic(err)
	}
}

func got[T any](v T, err error) T {
	orPanic(err)
	return v
}

func flush(d Disk) { orPanic(got(d.Commit())()) }

// A testDisk is a Disk whose power can be cut.
type testDisk struct {
	Disk
	fs *vfs.MemFS // nil for a Memory
}

func newTestDisk(pebble bool) *testDisk {
	if !pebble {
		return &testDisk{Disk: NewMemory()}
	}
	d := &testDisk{fs: vfs.NewCrashableMem()}
	d.open()
	return d
}

func (d *testDisk) open() {
	d.Disk = got(OpenDisk("/var/data", Options{FS: d.fs, FileBytes: 16 << 10, Eager: true, Logger: slog.New(slog.DiscardHandler)}))
}

// Cold has every test on files read ahead.
func (d *testDisk) Cold() bool { return d.fs != nil }

func (d *testDisk) Send(e errand) { d.Disk.(coldDisk).Send(e) }

func (d *testDisk) crash(cfg vfs.CrashCloneCfg) {
	if d.fs == nil {
		d.Disk = d.Disk.(*Memory).Crash()
		return
	}
	d.fs = d.fs.CrashClone(cfg)
	orPanic(d.Close())
	d.open()
}

func contents(r Reader, lo, hi string, limit int) (list []string) {
	orPanic(r.Scan([]byte(lo), []byte(hi), func(key, value []byte) bool {
		list = append(list, string(key)+"="+string(value))
		return len(list) < limit
	}))
	return list
}

func eachSeed(t *testing.T, seeds uint64, run func(t *testing.T, seed uint64)) {
	for seed := range seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { run(t, seed) })
	}
}

func newScribbler(seed uint64) *rand.Rand { return rand.New(rand.NewPCG(seed, 3)) }
