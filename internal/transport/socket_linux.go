package transport

import (
	"net"
	"syscall"
	"time"
)

const tcpUserTimeout = 18 // TCP_USER_TIMEOUT, which package syscall lacks

// boundUnacknowledged has the kernel end a connection whose bytes go unanswered.
// Small writes into a black hole never block, so no deadline would notice.
func boundUnacknowledged(c net.Conn, limit time.Duration) {
	raw, err := c.(*net.TCPConn).SyscallConn()
	if err != nil {
		return
	}
	// Without the option the connection still works, and fails more slowly.
	_ = raw.Control(func(fd uintptr) {
		_ = syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, tcpUserTimeout, int(limit.Milliseconds()))
	})
}
