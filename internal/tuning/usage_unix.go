//go:build unix

package tuning

import (
	"fmt"
	"os"
	"runtime"
	"strings"
	"syscall"
	"time"
)

// ProcessorTime returns what this process has used, or 0 if the system does not say.
func ProcessorTime() time.Duration {
	var usage syscall.Rusage
	if syscall.Getrusage(syscall.RUSAGE_SELF, &usage) != nil {
		return 0
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// PeakMemory returns the most bytes that this process has had resident, or 0 if that is unknown.
func PeakMemory() uint64 {
	// On Linux, getrusage gives the figure of the process that started this one, if that is higher.
	status, _ := os.ReadFile("/proc/self/status") // missing on other systems
	_, figure, _ := strings.Cut(string(status), "VmHWM:")
	var kib uint64
	if _, err := fmt.Sscan(figure, &kib); err == nil {
		return kib << 10
	}
	var usage syscall.Rusage
	if syscall.Getrusage(syscall.RUSAGE_SELF, &usage) != nil {
		return 0
	}
	if runtime.GOOS == "darwin" { // the others count in KiB
		return uint64(usage.Maxrss)
	}
	return uint64(usage.Maxrss) << 10
}
