//go:build !linux

package thrift

import "time"

// Doze reports that the process did not doze.
func Doze(time.Duration) bool { return false }
