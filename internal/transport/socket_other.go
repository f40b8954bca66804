//go:build !linux

package transport

import (
	"syscall"
	"time"
)

// boundUnacknowledged leaves a black hole to be found when the send buffer fills.
func boundUnacknowledged(syscall.RawConn, time.Duration) {}

func writeNow(syscall.RawConn, []byte) int { return 0 }

// wakeAt fails, so that no connection is lent to sweeps.
func wakeAt(syscall.RawConn, int) bool { return false }

func readNow(syscall.RawConn, []byte) (int, error) { return 0, errNothing }
