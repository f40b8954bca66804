//go:build !linux

package thrift

import "os"

// WriteBehind does nothing.
func WriteBehind(*os.File, int64, int64) {}
