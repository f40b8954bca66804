package transport

import (
	"cmp"
	"errors"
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

// wakeAt has the kernel wake no reader until so many bytes have come, and reports
// whether it will. A read that does not wait still gets whatever there is.
func wakeAt(raw syscall.RawConn, bytes int) (ok bool) {
	if raw != nil {
		_ = raw.Control(func(fd uintptr) {
			ok = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVLOWAT, bytes) == nil
		})
	}
	return ok
}

// readNow reads what has come, and returns errNothing if nothing has.
func readNow(raw syscall.RawConn, p []byte) (n int, err error) {
	closed := raw.Control(func(fd uintptr) { n, err = thrift.ReadNow(fd, p) })
	if errors.Is(err, syscall.EAGAIN) {
		return 0, errNothing
	}
	return n, cmp.Or(closed, err)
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
