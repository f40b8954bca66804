//go:build unix

package server

import (
	"io/fs"
	"os"
	"syscall"
)

// private reports whether only this user can write to a file or directory.
func private(file fs.FileInfo) bool {
	stat, ok := file.Sys().(*syscall.Stat_t)
	return ok && int(stat.Uid) == os.Getuid() && file.Mode().Perm()&0o022 == 0
}
