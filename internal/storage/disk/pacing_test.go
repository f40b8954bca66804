package disk

import (
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// No layer enters the index meanwhile, and syncs wait once there are too many.
func TestAFlushThatIsWaitedForDoesNotRest(t *testing.T) {
	var watched atomic.Pointer[fileDisk]
	var writes, paced atomic.Int32
	watch := errorfs.InjectorFunc(func(op errorfs.Op) error {
		if d := watched.Load(); d != nil && op.Kind == errorfs.OpFileWrite && strings.HasSuffix(op.Path, ".sst") {
			writes.Add(1)
			paced.Add(min(1, d.pace.stints.Load()))
		}
		return nil
	})
	d := got(Open(testDir, Options{FS: errorfs.Wrap(vfs.NewMem(), watch)})).(*fileDisk)
	if d.pace.stints.Load() == 0 {
		t.Error("an index with nothing to do is not paced")
	}
	d.Set([]byte("Key"), []byte("value"))
	orPanic(CommitAndSync(d))
	watched.Store(d)
	orPanic(d.Close())
	if writes.Load() == 0 || paced.Load() > 0 {
		t.Errorf("%d writes of %d were paced", paced.Load(), writes.Load())
	}
}
