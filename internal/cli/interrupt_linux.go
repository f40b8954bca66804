package cli

import (
	"os"
	"os/signal"
	"slices"
	"syscall"
	"unsafe"
)

// An action has room for the kernel's struct sigaction. Zeros are a signal's default action.
type action [8]uint64

// dieOfInterrupts leaves interrupts to the kernel, which then ends every thread as the signal is sent.
// Go's own handler runs on one thread, and until that gets a processor the others go on.
func dieOfInterrupts() (restore func()) {
	if os.Getpid() == 1 { // the kernel would drop them
		return func() {}
	}
	fatal := slices.DeleteFunc([]os.Signal{syscall.SIGHUP, syscall.SIGQUIT}, signal.Ignored) // a terminal sends these to a whole pipe too
	fatal = append(fatal, interrupts...)
	others := make([]action, len(fatal))
	swap := func() {
		const setBytes = 8
		for i, s := range fatal {
			next := others[i]
			// If that fails, Go's handler stays.
			_, _, _ = syscall.RawSyscall6(syscall.SYS_RT_SIGACTION, uintptr(s.(syscall.Signal)),
				uintptr(unsafe.Pointer(&next)), uintptr(unsafe.Pointer(&others[i])), setBytes, 0, 0)
		}
	}
	swap()
	return swap
}
