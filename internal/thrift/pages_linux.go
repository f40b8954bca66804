package thrift

import (
	"runtime"
	"syscall"
)

// HugePages asks for huge pages under the next so many bytes of heap. It maps them,
// untouched, as one block that it lets go at once, since the advice stays with the
// addresses. A failure only costs speed.
func HugePages(bytes int) {
	_ = syscall.Madvise(make([]byte, bytes), syscall.MADV_HUGEPAGE)
	runtime.GC()
}
