//go:build !linux

package tuning

import "syscall"

// ReadNow finds nothing.
func ReadNow(syscall.RawConn, []byte) (int, error) { return 0, syscall.EAGAIN }

// WriteNow writes nothing.
func WriteNow(syscall.RawConn, []byte) int { return 0 }

// WakeAt fails, so that nobody relies on ReadNow.
func WakeAt(syscall.RawConn, int) bool { return false }
