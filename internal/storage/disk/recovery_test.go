package disk

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// A story is the contents of a disk after each of its batches.
type story struct {
	scribbler
	after  []*Memory
	synced atomic.Int64 // the last batch that is known to be durable
}

func newStory(seed uint64) *story {
	return &story{scribbler: newScribbler(seed), after: []*Memory{NewMemory()}}
}

// tell writes batches until one fails. Now and then a view splits one between layers.
func (s *story) tell(d Disk, batches int) error {
	for range batches {
		model := s.after[len(s.after)-1].Clone()
		if s.write(1+s.IntN(30), d, model); s.IntN(4) == 0 {
			d.View().Close()
		}
		s.write(s.IntN(30), d, model)
		for _, d := range []Disk{d, model} {
			d.Set([]byte("batch"), numbered(nil, uint64(len(s.after))))
		}
		flush(model)
		s.after = append(s.after, model)
		synced, err := d.Commit()
		if err == nil {
			err = synced()
		}
		if err != nil {
			return err
		}
		s.synced.Store(int64(len(s.after) - 1))
	}
	return nil
}

// resume demands the contents after some whole batch, not before a given one.
func (s *story) resume(t *testing.T, d Disk, atLeast int64) {
	t.Helper()
	var n int64
	if b := got(d.Get([]byte("batch"))); b != nil {
		n = int64(lastNumber(b))
	}
	if n < atLeast {
		t.Fatalf("batch %d was synced, but the disk holds %d", atLeast, n)
	}
	if !slices.Equal(everything(d), everything(s.after[n])) {
		t.Fatalf("the disk is not as batch %d left it", n)
	}
	s.after = s.after[:n+1]
	s.synced.Store(n)
}

func eachSeed(t *testing.T, seeds uint64, run func(t *testing.T, seed uint64)) {
	for seed := range seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { run(t, seed) })
	}
}

// The power fails just before a random change to the file system, be it by a sync,
// the index, the collector or recovery itself. A random part of what was not
// synced survives, and the story goes on from there.
func TestPowerLossAtAnyInstant(t *testing.T) { losePower(t, 12, [...]int{30, 300}, false) }

func TestPowerLossWithAnnexes(t *testing.T) { losePower(t, 12, [...]int{60, 600}, true) }

// A process recycles only the files that it began, so these live longer.
func TestPowerLossInRecycledFiles(t *testing.T) { losePower(t, 4, [...]int{1000, 2000}, false) }

// losePower cuts the power within one of two numbers of changes after each start.
func losePower(t *testing.T, seeds uint64, within [2]int, usesAnnex bool) {
	eachSeed(t, seeds, func(t *testing.T, seed uint64) {
		s, fs, rng := newStory(seed), vfs.NewCrashableMem(), rand.New(rand.NewPCG(seed, 4))
		s.usesAnnex = usesAnnex
		var durable int64
		for range 12 {
			var mu sync.Mutex
			var left *vfs.MemFS
			var promised int64
			cut := func() {
				promised = s.synced.Load()
				left = fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: rng.IntN(101), RNG: rng})
			}
			changes := rng.IntN(within[rng.IntN(2)])
			s.synced.Store(durable)
			d := got(Open(testDir, tiny(errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
				mu.Lock()
				defer mu.Unlock()
				if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
					if changes--; changes == -1 {
						cut()
					}
				}
				return nil
			})))))
			s.resume(t, d, durable) // what a server has started from, it may have signed on
			for over := false; !over; {
				orPanic(s.tell(d, 1))
				mu.Lock()
				over = left != nil
				mu.Unlock()
			}
			orPanic(d.Close())
			fs, durable = left, promised
		}
	})
}

// After a kill or a failed sync, the last batch may be in the operating system's memory alone.
func TestWhatARestartBelievesIsDurable(t *testing.T) {
	s, fs := newStory(1), vfs.NewCrashableMem()
	var killed atomic.Bool
	d := got(Open(testDir, tiny(errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if killed.Load() && op.Kind == errorfs.OpFileSyncData && strings.HasSuffix(op.Path, ".batches") {
			return errorfs.ErrInjected
		}
		return nil
	})))))
	orPanic(s.tell(d, 3))
	killed.Store(true)
	wantError(t, "the last batch", s.tell(d, 1), errorfs.ErrInjected)
	orPanic(d.Close())
	for range 2 {
		rewritten := false
		d = got(Open(testDir, tiny(errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileWriteAt && strings.HasSuffix(op.Path, ".batches") {
				rewritten = true
			}
			return nil
		})))))
		if s.resume(t, d, 4); !rewritten {
			t.Fatal("a batch whose sync failed was not written again")
		}
		fs = fs.CrashClone(vfs.CrashCloneCfg{})
		orPanic(d.Close())
	}
}

// The disk fills up, or a sync fails, under the log, the index or the collector.
func TestFailedWriteStopsTheDiskAndLosesNothing(t *testing.T) {
	eachSeed(t, 18, func(t *testing.T, seed uint64) {
		s, fs := newStory(seed), vfs.NewCrashableMem()
		s.usesAnnex = seed >= 12
		suffix := [...]string{".batches", ".survivors", ".sst"}[seed%3]
		cause, kinds := syscall.ENOSPC, []errorfs.OpKind{errorfs.OpFileWrite, errorfs.OpFileWriteAt}
		if seed%2 == 0 {
			cause, kinds = syscall.EIO, []errorfs.OpKind{errorfs.OpFileSync, errorfs.OpFileSyncData}
		}
		var countdown atomic.Int64
		countdown.Store(-1)
		d := got(Open(testDir, tiny(errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
			// It fails only once: a second try that succeeds proves nothing.
			if slices.Contains(kinds, op.Kind) && strings.HasSuffix(op.Path, suffix) && countdown.Add(-1) == 0 {
				return cause
			}
			return nil
		})))))
		countdown.Store(int64(1 + s.IntN(8)))
		for range 2 {
			err := s.tell(d, 100_000)
			if wantError(t, "writing", err, cause); !strings.Contains(err.Error(), "check the disk and its free space") {
				t.Fatalf("the error does not say what to do: %v", err)
			}
		}
		orPanic(d.Close())
		d = got(Open(testDir, tiny(fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: s.Rand}))))
		s.resume(t, d, s.synced.Load())
		orPanic(errors.Join(s.tell(d, 5), d.Close()))
	})
}

func rewrite(fs vfs.FS, name string, change func([]byte) []byte) {
	name = fs.PathJoin(testDir, name)
	f := got(fs.Open(name))
	b := change(got(io.ReadAll(f)))
	orPanic(f.Close())
	f = got(fs.Create(name, vfs.WriteCategoryUnspecified))
	got(f.Write(slices.Clone(b))) // under the race detector, this file system scrambles what it is given
	orPanic(f.Close())
}

// Of the batches that a restart replays, only the very last may be taken for torn.
func TestDamageInTheLogIsNotATornTail(t *testing.T) {
	fs := vfs.NewCrashableMem()
	var batches []*batch
	for range 3 { // each start begins a file
		d := got(Open(testDir, Options{FS: fs}))
		for range 3 {
			d.Set(logKey(uint64(len(batches))), bytes.Repeat([]byte{7}, 40))
			b := *d.(*fileDisk).pending
			batches = append(batches, &b)
			flush(d)
		}
		fs = fs.CrashClone(vfs.CrashCloneCfg{})
		orPanic(d.Close())
	}
	for i, b := range batches {
		from, to := int(b.at.offset()), int(b.end().offset())
		harms := map[string]func([]byte) []byte{
			"zeros": func(file []byte) []byte { clear(file[from:to]); return file },
		}
		for at := from; at < to; at += 4 {
			harms[fmt.Sprint("a flip at ", at)] = func(file []byte) []byte { file[at] ^= 16; return file }
		}
		harms["a cut"] = func(file []byte) []byte { return file[:(from+to)/2] }
		for name, harm := range harms {
			var said strings.Builder
			harmed := fs.CrashClone(vfs.CrashCloneCfg{})
			rewrite(harmed, fileName(b.at.file()), harm)
			d, err := Open(testDir, Options{FS: harmed, Logger: slog.New(slog.NewTextHandler(&said, nil))})
			if i < len(batches)-1 || name == "a cut" { // no power cut makes a synced file shorter
				wantError(t, fmt.Sprintf("%s in batch %d", name, i), err, ErrDamaged)
				continue
			}
			if err != nil || len(everything(d)) != i || !strings.Contains(said.String(), "torn") {
				t.Fatalf("%s in the last batch: %v, and it said %q", name, err, &said)
			}
			orPanic(d.Close())
		}
	}
	for _, b := range []*batch{batches[3], batches[8]} {
		harmed := fs.CrashClone(vfs.CrashCloneCfg{})
		orPanic(harmed.Remove(harmed.PathJoin(testDir, fileName(b.at.file()))))
		_, err := Open(testDir, Options{FS: harmed})
		wantError(t, "without a file", err, ErrDamaged)
	}
}

// L2210: what is left looks like a log whose last batch is torn.
func TestALogThatHasLostManySyncedBatchesIsNotTakenForTorn(t *testing.T) {
	const batches = 10
	fs := vfs.NewCrashableMem()
	d, half := got(Open(testDir, Options{FS: fs})), batch{}
	for i := range uint64(batches) {
		if d.Set(logKey(i), bytes.Repeat([]byte{7}, 40)); i == batches/2 {
			half = *d.(*fileDisk).pending
		}
		flush(d)
	}
	fs = fs.CrashClone(vfs.CrashCloneCfg{})
	orPanic(d.Close())
	rewrite(fs, fileName(half.at.file()), func(file []byte) []byte { return file[:half.at.offset()+8] })
	if d, err := Open(testDir, Options{FS: fs}); err == nil {
		t.Errorf("it opens with %d of %d synced batches", len(everything(d)), batches)
		orPanic(d.Close())
	}
}

// Half of a batch is in the index, so leaving out the rest would not be atomic.
func TestDamagedLastBatchThatTheIndexHasSeen(t *testing.T) {
	fs := vfs.NewCrashableMem()
	d := got(Open(testDir, Options{FS: fs})).(*fileDisk)
	close(d.stopped) // the test does the maintainer's work
	<-d.maintained
	d.Set([]byte("a"), nil)
	d.View().Close()
	d.Set([]byte("b"), nil)
	flush(d)
	orPanic(errors.Join(d.catchUp(), d.flushIndex(), d.closeFiles()))
	rewrite(fs, fileName(2), func(file []byte) []byte { return file[:d.committed.offset()-1] })
	_, err := Open(testDir, Options{FS: fs})
	wantError(t, "opening", err, ErrDamaged)
}

// Whatever happens to a file, a read gives the right answer or stops the disk.
func TestDamageIsNeverBelieved(t *testing.T) {
	s, fs := newStory(1), vfs.NewCrashableMem()
	d := got(Open(testDir, tiny(fs)))
	orPanic(errors.Join(s.tell(d, 60), d.Close()))
	want, noticed := everything(s.after[60]), 0
	names := slices.DeleteFunc(got(fs.List(testDir)), func(name string) bool {
		return name == "LOCK" || got(fs.Stat(fs.PathJoin(testDir, name))).Size() == 0
	})
	slices.Sort(names)
	for range 200 {
		harmed, name, luck := fs.CrashClone(vfs.CrashCloneCfg{}), names[s.IntN(len(names))], s.IntN(10)
		rewrite(harmed, name, func(file []byte) []byte {
			at := s.IntN(len(file))
			if file[at] ^= 1; luck == 0 {
				return file[:at]
			}
			return file
		})
		if luck == 1 {
			orPanic(harmed.Remove(harmed.PathJoin(testDir, name)))
		}
		d, err := Open(testDir, Options{FS: harmed, Logger: slog.New(slog.DiscardHandler)})
		if err != nil {
			if noticed++; !strings.Contains(err.Error(), `follow "Damaged" in docs/operations.md`) {
				t.Fatalf("with %s damaged, the error does not say what to do: %v", name, err)
			}
			continue
		}
		view, n := d.View(), 0
		err = view.Scan(nil, []byte{0xff}, func(key, value []byte) bool {
			if n++; want[n-1] != string(key)+"="+string(value) {
				t.Fatalf("with %s damaged, a scan was given %x", name, key)
			}
			return true
		})
		view.Close()
		if _, stopped := d.Commit(); err == nil && n != len(want) {
			t.Fatalf("with %s damaged, a scan was given %d keys of %d", name, n, len(want))
		} else if err != nil {
			noticed++
			wantError(t, "after a view found damage in "+name, stopped, ErrDamaged)
		}
		_ = d.Close() // it may come upon the damage too
	}
	if noticed < 20 {
		t.Fatalf("only %d harms mattered", noticed)
	}
}

func TestLostIndexIsNotAnEmptyDisk(t *testing.T) {
	fs := vfs.NewMem()
	d := got(Open(testDir, tiny(fs)))
	orPanic(errors.Join(newStory(1).tell(d, 3), d.Close()))
	for _, name := range got(fs.List(testDir)) {
		if !strings.HasSuffix(name, ".batches") {
			orPanic(fs.Remove(fs.PathJoin(testDir, name)))
		}
	}
	_, err := Open(testDir, tiny(fs))
	wantError(t, "opening", err, ErrDamaged)
}

// recycling returns a disk whose log has just gone on in a file that is full of old batches. All
// batches have one size, so wherever the log ends an old header comes next.
func recycling(t *testing.T, fs vfs.FS) (d *fileDisk, write func(), written *uint64) {
	d, written = got(Open(testDir, tiny(fs))).(*fileDisk), new(uint64)
	write = func() {
		*written++
		d.Set(logKey(1), bytes.Repeat(numbered(nil, *written), 100))
		d.Delete(logKey(2))
		flush(d)
	}
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); {
		begins := d.next.offset() == 0
		if write(); begins && d.files.sizes()[d.committed.file()] > d.files.full {
			close(d.stopped) // so that the index sees no more
			<-d.maintained
			d.stopped = make(chan struct{})
			return d, write, written
		}
	}
	t.Fatal("no file was recycled")
	return nil, nil, nil
}

func TestRecycledFileHoldsNoOldBatch(t *testing.T) {
	fs := vfs.NewCrashableMem()
	d, write, written := recycling(t, fs)
	defer func() { orPanic(d.Close()) }()
	name, first := fileName(d.committed.file()), *written
	versions := [][]byte{nil} // of the file, after each batch
	for range 8 {
		rewrite(fs.CrashClone(vfs.CrashCloneCfg{}), name, func(file []byte) []byte { versions = append(versions, file); return file })
		write()
	}
	size, last := int(d.committed.offset())/len(versions), len(versions)-1
	for _, test := range []struct {
		what    string
		harm    func(file []byte)
		batches int // that are left, or 0 for damage
		torn    bool
	}{
		{"nothing", func([]byte) {}, last, false},
		{"the loss of the last batch's end", func(f []byte) { copy(f[last*size-10:], versions[last-1][last*size-10:]) }, last - 1, true},
		{"the loss of its start", func(f []byte) { copy(f, versions[last-1][:(last-1)*size+100]) }, last - 1, true},
		{"zeros over it and its mark", func(f []byte) { clear(f[(last-1)*size : last*size+headerSize]) }, last - 1, true},
		{"zeros over the last two", func(f []byte) { clear(f[(last-2)*size : last*size]) }, 0, false},
		{"a write that the device lost", func(f []byte) { copy(f, versions[3][:4*size]) }, 0, false},
	} {
		var said strings.Builder
		harmed := fs.CrashClone(vfs.CrashCloneCfg{})
		rewrite(harmed, name, func([]byte) []byte { file := slices.Clone(versions[last]); test.harm(file); return file })
		again, err := Open(testDir, Options{FS: harmed, Logger: slog.New(slog.NewTextHandler(&said, nil))})
		if test.batches == 0 {
			wantError(t, "after "+test.what, err, ErrDamaged)
			continue
		} else if err != nil {
			t.Fatalf("after %s: %v", test.what, err)
		}
		if left := int(lastNumber(got(again.Get(logKey(1))))-first) + 1; left != test.batches || strings.Contains(said.String(), "torn") != test.torn {
			t.Errorf("after %s it has %d batches of %d, and said %q", test.what, left, last, &said)
		}
		orPanic(again.Close())
	}
}
