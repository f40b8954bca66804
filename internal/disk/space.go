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
