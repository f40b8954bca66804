package disk

import (
	"bytes"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestASlowDiskIsNoticedAndReadOnSeveralGoroutines(t *testing.T) {
	const rows = 2 * pagesEach
	slowly := errorfs.InjectorFunc(func(op errorfs.Op) error {
		for began := time.Now(); op.Kind == errorfs.OpFileReadAt && time.Since(began) <= 2*slowRead; {
			time.Sleep(slowRead)
		}
		return nil
	})
	d := got(Open(testDir, Options{FS: errorfs.Wrap(vfs.NewMem(), slowly)}))
	defer func() { orPanic(d.Close()) }()
	var keys []BulkKey
	for i := range uint64(rows) {
		key := slotKey(testShard, (rows-i)*100)
		d.Set(key, key)
		d.Set(slotKey(testShard+1, i), make([]byte, mostGap)) // so that each row takes a read of its own
		if keys = append(keys, parseBulk(key)); i == rows/2 {
			flush(d)
		}
	}
	for _, waits := range []bool{false, true} {
		if d.ReadsWait() != waits {
			t.Fatalf("ReadsWait is %v", !waits)
		}
		right := 0
		orPanic(GetAll(d, keys, func(i int, value []byte) bool {
			if i == right && bytes.Equal(value, keys[i].Append(nil)) {
				right++
			}
			return true
		}))
		if right != rows {
			t.Fatalf("only the first %d rows of %d are right", right, rows)
		}
	}
}

func TestADiskIsBehindOnlyWhileItsIndexLags(t *testing.T) {
	d := got(Open(testDir, tiny(vfs.NewMem()))).(*fileDisk)
	close(d.stopped) // so that nothing enters the index
	<-d.maintained
	for i := range uint64(maxLayers / 2) {
		if d.IsBehind() != (i > maxLayers/4) {
			t.Errorf("with %d layers waiting, behind is %t", i, d.IsBehind())
		}
		d.Set(logKey(i), nil)
		flush(d)
		d.View().Close()
	}
	if orPanic(d.catchUp()); d.IsBehind() {
		t.Error("it is still behind")
	}
	orPanic(d.closeFiles())
}
