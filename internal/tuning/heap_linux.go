//go:build !race

package tuning

import (
	"runtime"
	"runtime/debug"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

// piece is small, since Go clears the whole of one that overlaps any memory that it has used.
const piece = 4 << 20

// hugePages are the start of the heap.
type hugePages struct {
	pieces   []uintptr // their addresses, in order
	prepared int
}

// useHugePages has the kernel back the start of the heap with huge pages. Hundreds of shards take turns, so nearly every
// object that a batch touches is on a page whose address the processor has forgotten, and in a virtual machine that is slow to look up.
//
// Go has no setting for this. But it keeps the addresses that it has once used, and always uses the lowest first.
// So it is enough to advise some memory that is never touched, and to free it.
func useHugePages(bytes int) (h hugePages) {
	percent := debug.SetGCPercent(-1)
	pieces := make([][]byte, bytes/piece)
	for i := range pieces {
		pieces[i] = make([]byte, piece)
		_ = unix.Madvise(pieces[i], unix.MADV_HUGEPAGE) // only a hint
		h.pieces = append(h.pieces, uintptr(unsafe.Pointer(&pieces[i][0])))
	}
	runtime.KeepAlive(pieces)
	debug.FreeOSMemory()
	debug.SetGCPercent(percent)
	slices.Sort(h.pieces)
	return h
}

// prepare has the kernel supply the pages into which the heap is about to grow. That changes no byte. In a virtual
// machine one huge page can take 10 ms, which whoever touched it first would have to wait.
func (h *hugePages) prepare(bytes uint64) {
	for ; h.prepared < len(h.pieces) && uint64(h.prepared+1)*piece <= bytes; h.prepared++ {
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, h.pieces[h.prepared], piece, unix.MADV_POPULATE_WRITE) // only a hint
	}
}
