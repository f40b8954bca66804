package disk

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"pgregory.net/rapid"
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

func (d *testDisk) open() { d.Disk = got(Open(testDir, tiny(d.fs))) }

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

func TestDiskIsAnOrderedMap(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		d := newTestDisk(rapid.Bool().Draw(t, "pebble"))
		defer func() { orPanic(d.Close()) }()
		now, synced := map[string]string{}, map[string]string{}
		key := rapid.StringMatching("[a-c]{1,2}")
		compare := func(t *rapid.T, r Reader, model map[string]string) {
			lo, hi, limit := key.Draw(t, "lo"), key.Draw(t, "hi"), rapid.IntRange(1, 12).Draw(t, "limit")
			var want []string
			for _, k := range slices.Sorted(maps.Keys(model)) {
				if lo <= k && k < hi && len(want) < limit {
					want = append(want, k+"="+model[k])
				}
			}
			if list := contents(r, lo, hi, limit); !slices.Equal(list, want) {
				t.Fatalf("scanned %q, want %q", list, want)
			}
			value := got(r.Get([]byte(lo)))
			if want, ok := model[lo]; ok != (value != nil) || want != string(value) {
				t.Fatalf("got %q, want %q, %v", value, want, ok)
			}
			keys := [][]byte{[]byte(hi), []byte(lo), []byte("b"), []byte(hi)}
			for i, value := range got(GetRows(r, keys)) {
				if want, ok := model[string(keys[i])]; ok != (value != nil) || want != string(value) {
					t.Fatalf("among many, %q has %q, want %q, %v", keys[i], value, want, ok)
				}
			}
		}
		t.Repeat(map[string]func(*rapid.T){
			"set": func(t *rapid.T) {
				for _, k := range rapid.SliceOfN(key, 1, 4).Draw(t, "keys") {
					now[k] = rapid.StringMatching("[xy]{0,2}").Draw(t, "value")
					d.Set([]byte(k), []byte(now[k]))
				}
			},
			"delete": func(t *rapid.T) {
				k := key.Draw(t, "key")
				d.Delete([]byte(k))
				delete(now, k)
			},
			"delete range": func(t *rapid.T) {
				lo, hi := key.Draw(t, "lo"), key.Draw(t, "hi")
				d.DeleteRange([]byte(lo), []byte(hi))
				maps.DeleteFunc(now, func(k, _ string) bool { return lo <= k && k < hi })
			},
			"commit": func(t *rapid.T) {
				view := d.View()
				defer view.Close()
				flush(d)
				compare(t, view, synced)
				synced = maps.Clone(now)
			},
			"crash": func(*rapid.T) {
				d.crash(vfs.CrashCloneCfg{})
				now = maps.Clone(synced)
			},
			"": func(t *rapid.T) { compare(t, d, now) },
		})
	})
}

func TestMemoryLosesWhatWasNotSynced(t *testing.T) {
	m := NewMemory()
	m.Set([]byte("a"), nil)
	flush(m)
	m.Set([]byte("b"), nil)
	got(m.Commit())
	m.Set([]byte("c"), nil)
	crashed, clone := m.Crash(), m.Clone()
	crashed.Set([]byte("d"), nil)
	if all := fmt.Sprint(contents(m, "a", "z", 9), contents(crashed, "a", "z", 9), contents(clone, "a", "z", 9)); all != "[a= b= c=] [a= d=] [a= b=]" {
		t.Fatal(all)
	}
}

func TestLockedOrDamagedDirectory(t *testing.T) {
	dir := t.TempDir()
	d := got(Open(dir, Options{}))
	if _, err := Open(dir, Options{}); err == nil || !strings.Contains(err.Error(), "stop the other server") {
		t.Errorf("locked: %v", err)
	}
	orPanic(d.Close())
	for _, name := range got(filepath.Glob(filepath.Join(dir, "MANIFEST-*"))) {
		orPanic(os.Remove(name))
	}
	if _, err := Open(dir, Options{}); err == nil || !strings.Contains(err.Error(), `follow "Damaged" in docs/operations.md`) {
		t.Errorf("damaged: %v", err)
	}
}

func TestFailedSyncIsReported(t *testing.T) {
	var failing atomic.Bool
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if failing.Load() && (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) && strings.HasSuffix(op.Path, ".batches") {
			return errorfs.ErrInjected
		}
		return nil
	}))
	d := got(Open("data", Options{FS: fs}))
	defer d.Close()
	failing.Store(true)
	d.Set([]byte("a"), nil)
	if err := got(d.Commit())(); !errors.Is(err, errorfs.ErrInjected) {
		t.Fatalf("synced returned %v", err)
	}
	d.Set([]byte("b"), nil)
	if _, err := d.Commit(); !errors.Is(err, errorfs.ErrInjected) {
		t.Fatalf("the next commit returned %v", err)
	}
}

func wantError(t *testing.T, what string, err, want error) {
	t.Helper()
	if !errors.Is(err, want) {
		t.Fatalf("%s: got %v, want %v", what, err, want)
	}
}
