package thrift

import "unsafe"

// prefetch starts to fetch some memory. It neither waits nor faults.
//
//go:noescape
func prefetch(p unsafe.Pointer, size uintptr)
