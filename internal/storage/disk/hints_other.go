//go:build !linux

package disk

import "github.com/cockroachdb/pebble/v2/vfs"

func uncache(vfs.File) {}

func unreserve(vfs.File, int64) {}

func allocate(vfs.File, int64) bool { return false }
