//go:build unix

package tuning

import (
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
