package disk

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// uncache drops a file from the operating system's cache. Linux may hold it in large pieces, and
// would count a whole piece as written for each small batch that overwrote part of it.
func uncache(f vfs.File) {
	if fd := f.Fd(); fd != vfs.InvalidFd {
		_ = unix.Fadvise(int(fd), 0, 0, unix.FADV_DONTNEED) // only a hint
	}
}

// unreserve gives back the space beyond a file's end, which an earlier process may have reserved.
func unreserve(f vfs.File, size int64) {
	if fd := f.Fd(); fd != vfs.InvalidFd && size > 0 {
		_ = unix.Ftruncate(int(fd), size) // at worst the space stays taken
	}
}

// allocate gives a file a size without writing to it, and reports whether it now takes that much room. Some file systems only pretend.
func allocate(f vfs.File, size int64) bool {
	const statBlock = 512
	fd, info := f.Fd(), unix.Stat_t{}
	return fd != vfs.InvalidFd && unix.Fallocate(int(fd), 0, 0, size) == nil && unix.Fstat(int(fd), &info) == nil && info.Blocks*statBlock >= size
}
