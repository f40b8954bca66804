package disk

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quayside.example/ledgerwatch/internal/knownbug"
)

func TestALogThatHasLostManySyncedBatchesIsNotTakenForTorn(t *testing.T) {
	knownbug.Open(t, "L2210", "it opens with")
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
