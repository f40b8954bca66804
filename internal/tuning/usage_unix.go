//go:build unix

package tuning

import (
	"runtime"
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
	var usage syscall.Rusage
	if syscall.Getrusage(syscall.RUSAGE_SELF, &usage) != nil {
		return 0
	}
	if runtime.GOOS == "darwin" { // the others count in KiB
		return uint64(usage.Maxrss)
	}
	return uint64(usage.Maxrss) << 10
}
