package transport

import (
	"syscall"
	"time"

	"quayside.example/ledgerwatch/internal/thrift"
)

const tcpUserTimeout = 18 // TCP_USER_TIMEOUT, which package syscall lacks

// boundUnacknowledged has the kernel end a connection whose bytes go unanswered.
// Small writes into a black hole never block, so no deadline would notice.
func boundUnacknowledged(raw syscall.RawConn, limit time.Duration) {
	if raw == nil {
		return
	}
	// Without the option the connection still works, and fails more slowly.
	_ = raw.Control(func(fd uintptr) {
		_ = syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, tcpUserTimeout, int(limit.Milliseconds()))
	})
}

// writeNow writes as much as the kernel takes at once. It leaves errors for a
// write that waits to find.
func writeNow(raw syscall.RawConn, p []byte) (sent int) {
	if raw != nil && len(p) > 0 {
		// Unlike Write, Control pays no heed to the deadline of an earlier write.
		_ = raw.Control(func(fd uintptr) { sent = thrift.WriteNow(fd, p) })
	}
	return sent
}
