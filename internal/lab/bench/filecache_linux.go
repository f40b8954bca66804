package bench

import (
	"os"

	"golang.org/x/sys/unix"
)

// keepCached returns how many bytes of a file the kernel has cached. If that is too many, it has them all dropped.
func keepCached(path string, most int64) (cached int64, err error) {
	f, err := os.Open(path)
	if err != nil {
		return 0, err
	}
	defer f.Close()
	var stat unix.Cachestat_t
	if err := unix.Cachestat(uint(f.Fd()), new(unix.CachestatRange), &stat, 0); err != nil {
		return 0, err
	}
	if cached = int64(stat.Cache) * int64(os.Getpagesize()); cached > max(most, 0) {
		err = unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED)
	}
	return cached, err
}
