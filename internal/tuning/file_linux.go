//go:build amd64 || arm64

package tuning

import (
	"io"
	"os"
	"syscall"
	"unsafe"
)

// Holding returns f as a file that is read, written and synced without telling the runtime, for the reason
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

func (f heldFile) ReadAt(b []byte, offset int64) (int, error) {
	return f.move("pread", syscall.SYS_PREAD64, b, offset, io.EOF)
}

func (f heldFile) WriteAt(b []byte, offset int64) (int, error) {
	return f.move("pwrite", syscall.SYS_PWRITE64, b, offset, io.ErrShortWrite)
}

func (f heldFile) move(name string, trap uintptr, b []byte, offset int64, ifShort error) (moved int, err error) {
	for moved < len(b) {
		n, _, errno := syscall.RawSyscall6(trap, f.Fd(), uintptr(unsafe.Pointer(&b[moved])), uintptr(len(b)-moved), uintptr(offset+int64(moved)), 0, 0)
		switch {
		case errno == syscall.EINTR:
		case errno != 0:
			return moved, os.NewSyscallError(name, errno)
		case n == 0:
			return moved, ifShort
		default:
			moved += int(n)
		}
	}
	return moved, nil
}

// SyncData never tries again. After a failure the kernel may have dropped the bytes, and report success.
func (f heldFile) SyncData() error {
	if _, _, errno := syscall.RawSyscall(syscall.SYS_FDATASYNC, f.Fd(), 0, 0); errno != 0 {
		return os.NewSyscallError("fdatasync", errno)
	}
	return nil
}
