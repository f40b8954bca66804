//go:build !linux

package tuning

import "os"

// WriteBehind does nothing.
func WriteBehind(*os.File, int64, int64) {}
