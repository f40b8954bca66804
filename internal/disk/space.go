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

// Usage returns the bytes that the disk's files take, and those that have been written to its index since it was opened.
func (d *fileDisk) Usage() (size, indexWritten uint64) {
	for _, n := range d.files.sizes() {
		size += uint64(n)
	}
	m := d.index.Metrics()
	total := m.Total()
	return size + m.DiskSpaceUsage(), total.TableBytesFlushed + total.TableBytesCompacted
}
