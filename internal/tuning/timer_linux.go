package tuning

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// startTimer goes by the hardware's own rate. Go's timer will not do for the union's time, as a time daemon may slew that by 8%.
func startTimer() func() time.Duration {
	read := quickestRawTimer()
	start := read()
	return func() time.Duration { return read() - start }
}

// askKernel reads CLOCK_MONOTONIC_RAW by a system call.
func askKernel() time.Duration {
	var t unix.Timespec
	if _, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_MONOTONIC_RAW, uintptr(unsafe.Pointer(&t)), 0); errno != 0 {
		panic("CLOCK_MONOTONIC_RAW: " + errno.Error()) // every kernel that Go runs on has it
	}
	return time.Duration(t.Nano())
}
