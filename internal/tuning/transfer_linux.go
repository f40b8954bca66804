package tuning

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
