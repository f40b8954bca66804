package disk

import "github.com/cockroachdb/pebble/v2/vfs"

// Space returns the free and the total bytes of the file system that holds dir,
// or zeros if it does not say.
func Space(dir string) (free, size uint64) { return spaceOf(vfs.Default, dir) }

func spaceOf(fs vfs.FS, dir string) (free, size uint64) {
	usage, err := fs.GetDiskUsage(dir)
	if err != nil {
		return 0, 0
	}
	return usage.AvailBytes, usage.TotalBytes
}

// EnoughFree returns the bytes that must be free on a file system of some size for a server to take a seat.
func EnoughFree(size uint64) uint64 { return min(1<<30, size/20) }

// hasAmpleRoom reports whether some more bytes would leave enough free, even once the log and the annex have each taken a file.
func (f *files) hasAmpleRoom(bytes int64) bool {
	free, size := spaceOf(f.fs, f.dir)
	return size == 0 || free >= EnoughFree(size)+uint64(bytes+2*f.full)
}

// hasRoom reports whether they would leave a little, for the log and the index to go on meanwhile.
func (f *files) hasRoom(bytes int64) bool {
	free, size := spaceOf(f.fs, f.dir)
	return size == 0 || free >= uint64(bytes+f.full/4)
}
