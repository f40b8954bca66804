//go:build unix

package front

import (
	"net"

	"golang.org/x/sys/unix"
)

// hasQueue reports whether any connection may be waiting to be accepted.
func hasQueue(l *net.TCPListener) bool {
	isEmpty := false
	if raw, err := l.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { // it fails only if the listener is closed
			ready, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0)
			isEmpty = ready == 0 && err == nil
		})
	}
	return !isEmpty
}
