package tuning

import (
	"io"
	"syscall"
)

// ReadNow reads into b, which is not empty, what has come to a socket. If nothing has,
// the error is syscall.EAGAIN.
func ReadNow(raw syscall.RawConn, b []byte) (int, error) {
	t := transfer{trap: syscall.SYS_READ, bytes: b}
	switch closed := t.once(raw); {
	case closed != nil:
		return 0, closed
	case t.errno != 0:
		return 0, t.errno
	case t.n == 0:
		return 0, io.EOF
	}
	return int(t.n), nil
}

// WriteNow writes as much of b as a socket takes at once. It leaves errors for a write
// that waits to find.
func WriteNow(raw syscall.RawConn, b []byte) (sent int) {
	t := transfer{trap: syscall.SYS_WRITE, bytes: b}
	if raw == nil || len(b) == 0 || t.once(raw) != nil || t.errno != 0 {
		return 0
	}
	return int(t.n)
}

// once makes one attempt. Unlike Read and Write, Control pays no heed to the deadline
// of an earlier call.
func (t *transfer) once(raw syscall.RawConn) (closed error) {
	return raw.Control(func(fd uintptr) { t.attempt(fd) })
}

// WakeAt has the kernel wake no reader until so many bytes have come, and reports
// whether it will. ReadNow still gets whatever there is.
func WakeAt(raw syscall.RawConn, bytes int) (ok bool) {
	if raw != nil {
		_ = raw.Control(func(fd uintptr) {
			ok = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVLOWAT, bytes) == nil
		})
	}
	return ok
}
