//go:build !race

package tuning

import (
	"runtime"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// useHugePages has the kernel back the start of the heap with huge pages. Hundreds of shards take turns, so nearly every
// object that a batch touches is on a page whose address the processor has forgotten, and in a virtual machine that is slow to look up.
//
// Go has no setting for this. But it keeps the addresses that it has once used, and always uses the lowest first.
// So it is enough to advise some memory that is never touched, and to free it.
func useHugePages(bytes int) {
	const piece = 4 << 20 // Go clears the whole of one that overlaps any used memory
	percent := debug.SetGCPercent(-1)
	pieces := make([][]byte, bytes/piece)
	for i := range pieces {
		pieces[i] = make([]byte, piece)
		_ = unix.Madvise(pieces[i], unix.MADV_HUGEPAGE) // only a hint
	}
	runtime.KeepAlive(pieces)
	debug.FreeOSMemory()
	debug.SetGCPercent(percent)
}
