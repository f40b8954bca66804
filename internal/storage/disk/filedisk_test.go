package disk

import (
	"bytes"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"
)

const (
	testDir   = "/var/data"
	testShard = 3
	rowLog    = 'a'
	rowValue  = 'v'
)

type failer interface {
	Helper()
	Fatalf(format string, args ...any)
}

func logKey(place uint64) []byte { return BulkOf(rowLog, 0, place).Append(nil) }

func slotKey(shard uint32, number uint64) []byte { return BulkOf(rowValue, shard, number).Append(nil) }

// tiny makes files fill, layers reach the index and garbage go within a few batches.
func tiny(fs vfs.FS) Options {
	return Options{FS: fs, FileBytes: 16 << 10, Eager: true, Logger: slog.New(slog.DiscardHandler)}
}

// A scribbler makes the same random writes to several Disks.
type scribbler struct {
	*rand.Rand
	usesAnnex bool
}

func newScribbler(seed uint64) scribbler { return scribbler{Rand: rand.New(rand.NewPCG(seed, 3))} }

// key returns an ordinary key, or a bulk key near the edge of a page.
func (s scribbler) key() []byte {
	number := uint64(256*(1+s.IntN(4)) - 6 + s.IntN(12))
	switch s.IntN(5) {
	case 0:
		return logKey(number)
	case 1:
		return []byte{"nvx"[s.IntN(3)], 0, 0, 0, testShard, byte(s.IntN(9))}
	case 2:
		return slotKey(testShard+1, number)
	}
	return slotKey(testShard, number)
}

func (s scribbler) bounds() (lo, hi []byte) {
	bound := func() []byte {
		key := s.key()
		return [...][]byte{key, key, append(key, 0), key[:1+s.IntN(len(key))]}[s.IntN(4)]
	}
	if lo, hi = bound(), bound(); bytes.Compare(lo, hi) > 0 {
		return hi, lo
	}
	return lo, hi
}

func (s scribbler) write(n int, disks ...Disk) {
	for range n {
		key, luck := s.key(), s.IntN(100)
		value := bytes.Repeat(fmt.Appendf(nil, "%08x", s.Uint32()), [...]int{0, 1, 20, 200}[s.IntN(4)])
		lo, hi := s.bounds()
		for _, d := range disks {
			switch {
			case luck == 0:
				d.DeleteRange(lo, hi)
			case luck < 25:
				d.Delete(key)
			case s.usesAnnex && luck < 55 && isBulk(key):
				d.Put(parseBulk(key), value, Settled)
			default:
				d.Set(key, value)
			}
		}
	}
}

func everything(r Reader) []string { return contents(r, "", "\xff\xff\xff", 1<<30) }

func (s scribbler) compare(t failer, what string, r, model Reader) {
	t.Helper()
	for range 8 {
		key := s.key()
		if value, want := got(r.Get(key)), got(model.Get(key)); !bytes.Equal(value, want) || (value == nil) != (want == nil) {
			t.Fatalf("%s has %.20q at %x, want %.20q", what, value, key, want)
		}
	}
	var keys []BulkKey
	for len(keys) <= readsAtOnce {
		if key := s.key(); isBulk(key) {
			keys = append(keys, parseBulk(key))
		}
	}
	all := keys
	orPanic(GetAll(r, all, func(i int, value []byte) bool {
		k := all[i]
		if want := got(model.Get(keys[0].Append(nil))); k != keys[0] || !bytes.Equal(value, want) || (value == nil) != (want == nil) {
			t.Fatalf("among many, %s has %.20q at %v, want %.20q at %v", what, value, k, want, keys[0])
		}
		keys = keys[1:]
		return true
	}))
	lo, hi := s.bounds()
	limit := 1 + s.IntN(100)
	if list, want := contents(r, string(lo), string(hi), limit), contents(model, string(lo), string(hi), limit); !slices.Equal(list, want) {
		t.Fatalf("from %x to %x %s has %.20q, want %.20q", lo, hi, what, list, want)
	}
}

// Views are held, and syncs run behind, while the index and the collector work.
func TestFilesAgainstMemory(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		s, d, model := newScribbler(rapid.Uint64().Draw(t, "seed")), newTestDisk(true), NewMemory()
		s.usesAnnex = rapid.Bool().Draw(t, "annex")
		var views [][2]View
		var syncs []func() error
		closeViews := func(n int) {
			for _, v := range views[:n] {
				v[0].Close()
			}
			views = views[n:]
		}
		defer func() { closeViews(len(views)); orPanic(d.Close()) }()
		sync := func(batches int) {
			for _, synced := range syncs[:2*batches] {
				orPanic(synced())
			}
			syncs = syncs[2*batches:]
		}
		for range 3 {
			t.Repeat(map[string]func(*rapid.T){
				"write": func(t *rapid.T) { s.write(rapid.IntRange(1, 40).Draw(t, "writes"), d, model) },
				"commit": func(t *rapid.T) {
					s.write(20, d, model)
					syncs = append(syncs, got(d.Commit()), got(model.Commit()))
					sync(len(syncs)/2 - rapid.IntRange(0, len(syncs)/2).Draw(t, "behind"))
				},
				"view":   func(*rapid.T) { views = append(views, [2]View{d.View(), model.View()}) },
				"forget": func(t *rapid.T) { closeViews(rapid.IntRange(0, len(views)).Draw(t, "views")) },
				"rewrite during a scan": func(*rapid.T) {
					want, n := everything(model), 0
					orPanic(d.Scan(nil, []byte{0xff}, func(key, value []byte) bool {
						if n >= len(want) || want[n] != string(key)+"="+string(value) {
							t.Fatalf("the scan saw %x as its key %d", key, n)
						}
						n++
						s.write(1, d, model)
						return true
					}))
					if n != len(want) {
						t.Fatalf("the scan saw %d keys of %d", n, len(want))
					}
				},
				"restart": func(t *rapid.T) {
					kind := rapid.IntRange(0, 5).Draw(t, "kind")
					if kind > 1 {
						t.Skip("or the collector would seldom get to work")
					}
					if closeViews(len(views)); kind == 0 {
						d.crash(vfs.CrashCloneCfg{})
					} else {
						orPanic(d.Close())
						d.open()
					}
					model, syncs = model.Crash(), nil
				},
				"": func(t *rapid.T) {
					s.compare(t, "the disk", d, model)
					for _, v := range views {
						s.compare(t, "a view", v[0], v[1])
					}
				},
			})
		}
		if !slices.Equal(everything(d), everything(model)) {
			t.Fatal("the disk differs at the end")
		}
	})
}

func fileBytes(d Disk) (total int64) {
	for _, size := range d.(*fileDisk).files.sizes() {
		total += size
	}
	return total
}

// settle writes a little until the collector has brought the files down to a size.
func settle(t *testing.T, d Disk, size int64) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); fileBytes(d) > size; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("the files still hold %d bytes, want at most %d", fileBytes(d), size)
		}
		d.Delete(logKey(0))
		flush(d)
		d.View().Close()
	}
}

func TestGarbageIsCollectedButNotUnderAView(t *testing.T) {
	d, model := newTestDisk(true), NewMemory()
	defer func() { orPanic(d.Close()) }()
	const values, size = 3000, 500
	for i := range uint64(values) {
		for _, d := range []Disk{d, model} {
			if d.Set(slotKey(testShard, i), fmt.Appendf(nil, "%0*d", size, i)); i%10 == 0 {
				flush(d)
			}
		}
	}
	flush(d)
	view, before := d.View(), everything(model)
	// The second round makes garbage of the first one's survivors.
	for _, spared := range []uint64{5, 50} {
		for i := range uint64(values) {
			if i%spared != 0 {
				d.Delete(slotKey(testShard, i))
				model.Delete(slotKey(testShard, i))
			}
		}
		flush(d)
		if d.View().Close(); view != nil {
			for retired := false; !retired; time.Sleep(time.Millisecond) {
				r := d.Disk.(*fileDisk).begin(0, nil)
				retired = r.readers != view.(*reading).readers
				r.end()
			}
			if !slices.Equal(everything(view), before) {
				t.Fatal("the view has changed")
			}
			view.Close()
			view = nil
		}
		settle(t, d.Disk, int64(2*values/spared*size+48<<10))
		if d.crash(vfs.CrashCloneCfg{}); !slices.Equal(everything(d), everything(model)) {
			t.Fatal("the survivors have changed")
		}
	}
}

func TestADiskWithNoBulkRowsLevelsOff(t *testing.T) {
	d := newTestDisk(true)
	defer func() { orPanic(d.Close()) }()
	for i := 0; i < 2000 || fileBytes(d.Disk) > 256<<10; i++ {
		if i > 20000 {
			t.Fatalf("one row takes %d bytes", fileBytes(d.Disk))
		}
		d.Set([]byte("T"), fmt.Appendf(nil, "%0500d", i))
		flush(d)
	}
}

func TestIdleDiskDoesNotGrow(t *testing.T) {
	d := newTestDisk(true)
	defer func() { orPanic(d.Close()) }()
	newScribbler(1).write(10, d)
	flush(d)
	before := fileBytes(d.Disk)
	for range 1000 {
		flush(d)
	}
	if after := fileBytes(d.Disk); after != before {
		t.Fatalf("%d bytes became %d", before, after)
	}
}

func TestCollectorWaitsForFilesThatAreStillEmptying(t *testing.T) {
	holdings, sizes := map[uint32]holding{}, map[uint32]int64{}
	for i, live := range []int64{40, 0, 20, 45, 100, 100, 100, 100, 100, 100, 100, 100, 60} {
		holdings[uint32(i)], sizes[uint32(i)] = holding{live: live}, 100
	}
	if victims, more := chooseVictims(holdings, sizes, 1000); !slices.Equal(victims, []uint32{1, 2}) || more {
		t.Errorf("it frees %v (and more: %v), want the two emptiest", victims, more)
	}
	for i := range uint32(8) {
		delete(holdings, 4+i)
	}
	if victims, more := chooseVictims(holdings, sizes, 20); !slices.Equal(victims, []uint32{1, 4, 5, 6, 7, 8, 9, 10, 11, 2}) || !more {
		t.Errorf("with room to copy one file it frees %v (and more: %v)", victims, more)
	}
}
