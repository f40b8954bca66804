package tuning

import (
	"debug/elf"
	"io"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// The kernel maps a small library into every process, the vDSO, which reads its clocks with no system call.
// Go calls it only for its own two clocks. A server reads the raw one some twenty times for each call.

// quickestRawTimer returns a reader of CLOCK_MONOTONIC_RAW.
var quickestRawTimer = sync.OnceValue(func() func() time.Duration {
	clockGettime := findInVDSO("__vdso_clock_gettime")
	if clockGettime == 0 {
		return askKernel
	}
	return func() time.Duration {
		if seconds, nanoseconds, status := callClockGettime(clockGettime, unix.CLOCK_MONOTONIC_RAW); status == 0 {
			return time.Duration(seconds)*time.Second + time.Duration(nanoseconds)
		}
		return askKernel()
	}
})

// callClockGettime calls the C function at that address.
func callClockGettime(function uintptr, clock int64) (seconds, nanoseconds int64, status int32)

// findInVDSO returns the address of a function, or 0 if it cannot be found.
func findInVDSO(name string) uintptr {
	const atSysinfoEhdr, mostBytes = 33, 1 << 20
	vector, _ := unix.Auxv()
	var base uintptr
	for _, pair := range vector {
		if pair[0] == atSysinfoEhdr {
			base = pair[1]
		}
	}
	memory, err := os.Open("/proc/self/mem")
	if err != nil {
		return 0
	}
	defer memory.Close()
	library, err := elf.NewFile(io.NewSectionReader(memory, int64(base), mostBytes))
	if err != nil {
		return 0
	}
	symbols, _ := library.DynamicSymbols()
	for _, symbol := range symbols {
		for _, segment := range library.Progs {
			if symbol.Name == name && segment.Type == elf.PT_LOAD {
				return base + uintptr(symbol.Value-segment.Vaddr+segment.Off)
			}
		}
	}
	return 0
}
