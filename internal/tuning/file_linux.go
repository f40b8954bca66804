//go:build amd64 || arm64

package tuning

import (
	"io"
	"os"
	"syscall"
	"unsafe"
)

// Holding returns f as a file that is written and synced without telling the runtime, for the reason
// that [Conn] gives. But these calls do block, and their processor with them. On a single one nothing
// else runs meanwhile, so a disk that stalls is a pause of the whole process. f must stay open.
func Holding(f File) File {
	if f.Fd() == noDescriptor {
		return f
	}
	return heldFile(f.Fd())
}

const noDescriptor = ^uintptr(0)

type heldFile uintptr

func (f heldFile) Fd() uintptr { return uintptr(f) }

func (f heldFile) WriteAt(b []byte, offset int64) (written int, err error) {
	for written < len(b) {
		n, _, errno := syscall.RawSyscall6(syscall.SYS_PWRITE64, f.Fd(),
			uintptr(unsafe.Pointer(&b[written])), uintptr(len(b)-written), uintptr(offset+int64(written)), 0, 0)
		switch {
		case errno == syscall.EINTR:
		case errno != 0:
			return written, os.NewSyscallError("pwrite", errno)
		case n == 0:
			return written, io.ErrShortWrite
		default:
			written += int(n)
		}
	}
	return written, nil
}

// SyncData never tries again. After a failure the kernel may have dropped the bytes, and report success.
func (f heldFile) SyncData() error {
	if _, _, errno := syscall.RawSyscall(syscall.SYS_FDATASYNC, f.Fd(), 0, 0); errno != 0 {
		return os.NewSyscallError("fdatasync", errno)
	}
	return nil
}
