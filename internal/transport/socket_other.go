//go:build !linux

package transport

import (
	"syscall"
	"time"
)

// boundUnacknowledged leaves a black hole to be found when the send buffer fills.
func boundUnacknowledged(syscall.RawConn, time.Duration) {}

// hasUnread cannot tell, so a member that reads nothing for several beats dials again.
func hasUnread(syscall.RawConn) bool { return false }
