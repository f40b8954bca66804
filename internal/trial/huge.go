package trial

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"time"
	"unsafe"
)

var keep *[64]byte

func init() {
	if Int("HUGE") == 0 {
		return
	}
	keep = new([64]byte)
	p := uintptr(unsafe.Pointer(keep))
	go func() {
		for {
			b, _ := os.ReadFile("/proc/self/maps")
			for l := range strings.Lines(string(b)) {
				var lo, hi uintptr
				fmt.Sscanf(l, "%x-%x", &lo, &hi)
				if lo>>33 == p>>33 && strings.Contains(l, "rw") {
					syscall.Syscall(syscall.SYS_MADVISE, lo, hi-lo, 14)
					syscall.Syscall(syscall.SYS_MADVISE, lo, hi-lo, 25)
				}
			}
			time.Sleep(2 * time.Second)
		}
	}()
}
