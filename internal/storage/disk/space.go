package disk

import "github.com/cockroachdb/pebble/v2/vfs"

// Space returns the free and the total bytes of the file system that holds dir,
// or zeros if it does not say.
func Space(dir string) (free, size uint64) {
	usage, err := vfs.Default.GetDiskUsage(dir)
	if err != nil {
		return 0, 0
	}
	return usage.AvailBytes, usage.TotalBytes
}

// EnoughFree returns the bytes that must be free on a file system of some size for a server to take a seat.
func EnoughFree(size uint64) uint64 { return min(1<<30, size/20) }
