//go:build !amd64

package thrift

import "unsafe"

func prefetch(unsafe.Pointer, uintptr) {}
