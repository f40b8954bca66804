package disk

import (
	"bytes"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Nobody reads the values, and only a live one's damage matters. A pass takes so many turns, though there are ten times as many files.
func TestScrubFindsRotInAnyFile(t *testing.T) {
	t.Run("of the log", func(t *testing.T) { scrubRotten(t, Brief) })
	t.Run("of survivors", func(t *testing.T) { scrubRotten(t, Settled) })
}

func scrubRotten(t *testing.T, life Life) {
	const values, dead, turns = 200, 7, 5
	value := func(i uint64) []byte { return bytes.Repeat(numbered([]byte("value"), i), 40) }
	fs := vfs.NewCrashableMem()
	d := got(Open(testDir, tiny(fs)))
	for i := range uint64(values) {
		d.Put(parseBulk(slotKey(testShard, i)), value(i), life)
		flush(d)
	}
	d.Delete(slotKey(testShard, dead))
	flush(d)
	files := d.(*fileDisk).files.sizes()
	orPanic(d.Close())

	for _, rotten := range []uint64{0, dead, values / 2, values - 1} {
		harmed := fs.CrashClone(vfs.CrashCloneCfg{})
		for number := range files {
			rewrite(harmed, fileName(number), func(file []byte) []byte {
				if at := bytes.Index(file, value(rotten)); at >= 0 {
					file[at+100] ^= 1
				}
				return file
			})
		}
		d := openScrubbing(harmed, turns)
		var err error
		for i := 0; i < turns && err == nil; i++ {
			err = d.collector.run()
		}
		if (rotten == dead) != (err == nil) || err != nil && !errors.Is(err, ErrDamaged) {
			t.Fatalf("with value %d rotten, a round of the files gave %v", rotten, err)
		}
		orPanic(d.closeFiles())
	}
}
