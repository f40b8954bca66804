package disk

import (
	"bytes"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestRowsThatLieTogetherAreReadTogether(t *testing.T) {
	const rows = 400
	var reads atomic.Int32
	count := errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && IsDataFile(vfs.Default.PathBase(op.Path)) {
			reads.Add(1)
		}
		return nil
	})
	d := got(Open(testDir, Options{FS: errorfs.Wrap(vfs.NewMem(), count)}))
	defer func() { orPanic(d.Close()) }()
	valueOf := func(k BulkKey) []byte { return bytes.Repeat(k.Append(nil), int(k.Number%40)) }
	keys := make([]BulkKey, rows)
	for i := range uint64(rows) {
		k := parseBulk(slotKey(testShard, i))
		d.Set(k.Append(nil), valueOf(k))
		if keys[i*7%rows] = k; i == rows-10 { // the last few are in no file
			orPanic(CommitAndSync(d))
		}
	}
	reads.Store(0)
	right := 0
	orPanic(GetAll(d, keys, func(i int, value []byte) bool {
		if i == right && value != nil && bytes.Equal(value, valueOf(keys[i])) {
			right++
		}
		return true
	}))
	if n := reads.Load(); right != rows || n == 0 || n > rows/20 {
		t.Fatalf("the first %d rows of %d are right, after %d reads", right, rows, n)
	}
}
