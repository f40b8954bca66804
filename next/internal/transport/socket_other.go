//go:build !linux

package transport

import (
	"syscall"
	"time"
)

// boundUnacknowledged leaves a black hole to be found when the send buffer fills.
func boundUnacknowledged(syscall.RawConn, time.Duration) {}
