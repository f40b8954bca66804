//go:build !unix

package server

import "io/fs"

// private cannot read Windows's lists of access. There each user has a temporary directory to itself.
func private(fs.FileInfo) bool { return true }
