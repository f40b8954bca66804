package thrift

import (
	"io"
	"os"
	"syscall"
	"unsafe"
)

// A transfer is one direction's system call. Its arguments are kept here because
// a closure over them would be allocated for each.
type transfer struct {
	trap  uintptr
	try   func(fd uintptr) (done bool)
	bytes []byte
	n     uintptr
	errno syscall.Errno
}

func (t *transfer) attempt(fd uintptr) (done bool) {
	for t.errno = syscall.EINTR; t.errno == syscall.EINTR; {
		t.n, _, t.errno = syscall.RawSyscall(t.trap, fd, uintptr(unsafe.Pointer(&t.bytes[0])), uintptr(len(t.bytes)))
	}
	return t.errno != syscall.EAGAIN
}

// move transfers some of b, which is not empty. await waits for the socket between attempts.
func (t *transfer) move(name string, b []byte, await func(func(uintptr) bool) error) (int, error) {
	t.bytes = b
	err := await(t.try)
	switch t.bytes = nil; {
	case err != nil:
		return 0, err
	case t.errno != 0:
		return 0, os.NewSyscallError(name, t.errno)
	case t.n == 0:
		return 0, io.EOF
	}
	return int(t.n), nil
}

// WriteNow writes as much of b, which is not empty, as a socket takes at once.
func WriteNow(fd uintptr, b []byte) (sent int) {
	t := transfer{trap: syscall.SYS_WRITE, bytes: b}
	if t.attempt(fd); t.errno != 0 {
		return 0
	}
	return int(t.n)
}

// ReadNow reads what has come to a socket. If nothing has, the error is syscall.EAGAIN.
func ReadNow(fd uintptr, b []byte) (int, error) {
	t := transfer{trap: syscall.SYS_READ, bytes: b}
	switch t.attempt(fd); {
	case t.errno != 0:
		return 0, t.errno
	case t.n == 0:
		return 0, io.EOF
	}
	return int(t.n), nil
}
