package disk

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestZerosGoAheadOnlyWhileBatchesAreUsuallySmall(t *testing.T) {
	d := got(Open(testDir, Options{FS: vfs.NewMem()})).(*fileDisk)
	zerosAfter := func(size int) int64 {
		d.Set(logKey(0), make([]byte, size))
		flush(d)
		return (d.files.log.size - d.committed.offset() - headerSize) / blockSize * blockSize
	}
	zerosAfter(8 * smallBatch)
	for range 8 {
		zerosAfter(8 * smallBatch)
		if ahead := zerosAfter(2 * blockSize); ahead > 0 {
			t.Errorf("%d zeros follow a small batch among large ones", ahead)
		}
	}
	var most int64
	for range 40 {
		most = max(most, zerosAfter(blockSize))
	}
	if most == 0 {
		t.Error("no zeros follow a run of small batches")
	}
	orPanic(d.Close())
}
