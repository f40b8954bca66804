package disk

import (
	"os"
	"path/filepath"
	"time"
)

// LastWritten returns when the log of a closed disk was last written, or the present if that is earlier or unknown.
// To open the disk writes its last batch again. The function that is returned gives the log's files back their dates after that.
func LastWritten(dir string) (at time.Time, keepDates func()) {
	dates := map[string]time.Time{}
	entries, _ := os.ReadDir(dir) // if it cannot be listed, it cannot be opened either
	for _, e := range entries {
		number, isOurs := parseFileName(e.Name())
		if info, err := e.Info(); err == nil && isOurs && isLog(number) {
			if dates[filepath.Join(dir, e.Name())] = info.ModTime(); info.ModTime().After(at) {
				at = info.ModTime()
			}
		}
	}
	if now := time.Now(); at.IsZero() || at.After(now) {
		at = now
	}
	return at, func() {
		for path, date := range dates {
			_ = os.Chtimes(path, time.Time{}, date) // garbage may have been deleted
		}
	}
}
