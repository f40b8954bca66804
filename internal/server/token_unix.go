//go:build unix

package server

import (
	"io/fs"
	"os"
	"syscall"
)

// private reports whether only this user can write to a directory.
func private(dir fs.FileInfo) bool {
	stat, ok := dir.Sys().(*syscall.Stat_t)
	return ok && int(stat.Uid) == os.Getuid() && dir.Mode().Perm()&0o022 == 0
}
