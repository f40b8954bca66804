package disk

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// openWithLengthDue returns a disk whose next large batch has its length synced, which calls atSync.
func openWithLengthDue(fs vfs.FS, atSync func() error) *fileDisk {
	var isDue atomic.Bool
	d := got(Open(testDir, Options{FS: errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if isDue.Load() && op.Kind == errorfs.OpFileSyncData && strings.HasSuffix(op.Path, lengthFile) {
			return atSync()
		}
		return nil
	}))})).(*fileDisk)
	d.Set(logKey(0), nil)
	flush(d)
	isDue.Store(true)
	d.length.syncedAt = time.Time{}
	d.Set(logKey(1), make([]byte, 2*maxZeros))
	return d
}

func TestTheLengthBecomesDurableWithoutHoldingUpABatch(t *testing.T) {
	fs, isSynced := vfs.NewCrashableMem(), make(chan struct{})
	d := openWithLengthDue(fs, func() error {
		select {
		case <-isSynced:
		case <-time.After(time.Minute):
			t.Error("the batch has waited for the sync of its length")
		}
		return nil
	})
	flush(d)
	close(isSynced)
	d.length.syncs.Wait()
	cut := fs.CrashClone(vfs.CrashCloneCfg{})
	orPanic(d.Close())
	rewrite(cut, fileName(d.committed.file()), func(file []byte) []byte { return file[:len(file)-blockSize] })
	_, err := Open(testDir, Options{FS: cut})
	wantError(t, "with a shorter log", err, ErrDamaged)
}

func TestAFailedSyncOfTheLengthStopsTheDisk(t *testing.T) {
	d := openWithLengthDue(vfs.NewMem(), func() error { return syscall.EIO })
	_ = CommitAndSync(d) // which may end before the failure
	d.length.syncs.Wait()
	wantError(t, "tending", d.Tend(), syscall.EIO)
	orPanic(d.Close())
}
