package tuning

import (
	"os"

	"golang.org/x/sys/unix"
)

// WriteBehind has the kernel begin to write part of a file, and promises nothing. A
// sync that finds megabytes waiting holds up everybody else's on that disk.
func WriteBehind(file *os.File, from, to int64) {
	_ = unix.SyncFileRange(int(file.Fd()), from, to-from, unix.SYNC_FILE_RANGE_WRITE) // the sync reports errors
}
