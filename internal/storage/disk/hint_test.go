package disk

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func numberedValue(k BulkKey) []byte { return bytes.Repeat(fmt.Appendf(nil, "%07d,", k.Number), 50) }

// putMany writes rows of some life in batches of ten.
func putMany(d Disk, rows int, life Life) (keys []BulkKey, hints []Hint) {
	for i := range rows {
		k := BulkOf(rowValue, testShard, uint64(i))
		if keys, hints = append(keys, k), append(hints, d.Put(k, numberedValue(k), life)); i%10 == 9 {
			flush(d)
		}
	}
	return keys, hints
}

// readByHints wants the right values by both ways of reading, and returns how many hints were stale.
func readByHints(t *testing.T, r Reader, keys []BulkKey, hints []Hint) (stale int) {
	t.Helper()
	corrected := slices.Clone(hints)
	orPanic(GetAllAt(r, keys, corrected, func(i int, value []byte) bool {
		alone, now, err := GetAt(r, keys[i], hints[i])
		if want := numberedValue(keys[i]); err != nil || !bytes.Equal(value, want) || !bytes.Equal(alone, want) {
			t.Fatalf("row %d is %.20q, and by itself %.20q: %v", i, value, alone, err)
		}
		if now != hints[i] {
			stale++
		}
		if corrected[i] != now {
			t.Fatalf("row %d is said to be at %x and %x", i, now, corrected[i])
		}
		return true
	}))
	return stale
}

func TestHintsLeadToTheirRowsOrCostOnlyTime(t *testing.T) {
	for _, life := range []Life{Brief, Settled} {
		o := tiny(vfs.NewMem())
		o.Eager = false
		d := got(Open(testDir, o))
		keys, hints := putMany(d, 405, life) // the last five are pending
		if stale := readByHints(t, d, keys, hints); stale > 0 || !slices.Equal(got(Locate(d, keys)), hints) {
			t.Errorf("%d fresh hints are stale", stale)
		}
		for _, wrong := range [][]Hint{hints[1:], make([]Hint, 404)} {
			if stale := readByHints(t, d, keys[:404], wrong); stale != 404 {
				t.Errorf("only %d wrong hints were noticed", stale)
			}
		}

		flush(d)
		orPanic(d.Close())

		d = got(Open(testDir, tiny(o.FS)))
		for _, k := range keys[1:] {
			d.Delete(k.Append(nil))
		}
		flush(d)
		for d.(*fileDisk).files.reaches(hints[0].extent().end()) {
			d.View().Close()
			time.Sleep(time.Millisecond)
		}
		view := d.View()
		if stale := readByHints(t, view, keys[:1], hints[:1]); stale != 1 {
			t.Error("a hint into a collected file is not stale")
		}
		view.Close()
		orPanic(d.Close())
	}
}

func TestLastingRowsLeaveTheLogOnlyInLargeBatches(t *testing.T) {
	fs := vfs.NewMem()
	d := got(Open(testDir, Options{FS: fs}))
	defer func() { orPanic(d.Close()) }()
	d.(*fileDisk).annex.now = func() time.Time { return time.Time{} }
	hasAnnex := func() bool { return strings.Contains(fmt.Sprint(got(fs.List(testDir))), ".survivors") }
	if putMany(d, 1000, Lasting); hasAnnex() {
		t.Error("small batches pay for a second sync")
	}
	var logged int
	for batch := range 40 {
		for i := range 200 {
			d.Put(BulkOf(rowValue, testShard, uint64(200*batch+i)), make([]byte, 1024), Lasting)
		}
		logged += len(d.(*fileDisk).pending.bytes)
		flush(d)
	}
	if !hasAnnex() || logged > 40*200*1024/4 {
		t.Errorf("the log has taken %d bytes of large batches", logged)
	}
}

// Rows come at an even rate that is too low for an annex, and some syncs take long.
func TestBatchesThatASlowSyncHasMadeLargePayForNoSecondSync(t *testing.T) {
	var now time.Time
	a := annex{now: func() time.Time { return now }}
	for _, rounds := range []int{1, 1, 2, 3, 40, 40, 40, 10, 10, 10, 10, 10, 10, 10, 1, 1} {
		for range 100 * rounds {
			if now = now.Add(promptBatch / 100); a.takes(Lasting, worthASync/150) {
				t.Fatalf("a batch of %d rounds goes to the annex", rounds)
			}
		}
		a.endBatch()
	}
}
