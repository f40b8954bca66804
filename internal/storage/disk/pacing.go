package disk

import (
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Left alone, Pebble takes a whole processor for each flush and compaction. Servers with equal loads compact at the same
// moment, and then fill a machine that has ample room on average. So whoever writes a table of the index rests between
// short stints, for as long as the index keeps up.
const (
	stint = time.Millisecond
	// A stint counts for longestStint at most, since a longer one was spent waiting.
	longestStint = 4 * stint
	// A rest lasts for up to longestRest stints. It shortens as tables pile up in level 0, to nothing at restlessDepth.
	longestRest, restlessDepth = 8, 14
	// There is no rest either while more than restlessBuffers write buffers are in use.
	restlessBuffers = 3
)

// A pace says how long the writers of tables rest. With the zero value they do not.
type pace struct{ stints atomic.Int32 }

// follow fits the rests to the work that waits.
func (p *pace) follow(m *pebble.Metrics) {
	if m.MemTable.Count > restlessBuffers {
		p.hurry()
	} else {
		p.stints.Store(min(longestRest, max(0, restlessDepth-m.Levels[0].Sublevels)))
	}
}

func (p *pace) hurry() { p.stints.Store(0) }

// A pacedFS is a file system in which tables are written at a pace.
type pacedFS struct {
	vfs.FS
	pace *pace
}

func (fs pacedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := fs.FS.Create(name, category)
	if err != nil || !strings.HasSuffix(name, ".sst") {
		return f, err
	}
	return &pacedFile{f, fs.pace, time.Now()}, nil
}

func (fs pacedFS) Unwrap() vfs.FS { return fs.FS }

// A pacedFile holds up the whole flush or compaction, because Pebble writes each block before it builds more.
type pacedFile struct {
	vfs.File
	pace   *pace
	rested time.Time
}

func (f *pacedFile) Write(b []byte) (int, error) {
	if worked := time.Since(f.rested); worked >= stint {
		time.Sleep(min(worked, longestStint) * time.Duration(f.pace.stints.Load()))
		f.rested = time.Now()
	}
	return f.File.Write(b)
}
