package tuning

import (
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A Sleeper lets one goroutine sleep for a few milliseconds, and wakes it on time. The
// runtime sleeps in whole ones, and a processor that is helping the collector for want
// of other work looks at files, but not at timers.
type Sleeper struct {
	timer *os.File // the kernel's, or nil
	raw   syscall.RawConn
}

// NewSleeper returns a Sleeper, which must be closed.
func NewSleeper() *Sleeper {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return new(Sleeper)
	}
	s := &Sleeper{timer: os.NewFile(uintptr(fd), "timer")}
	s.raw, _ = s.timer.SyscallConn() // it fails only for a nil file
	return s
}

// Sleep returns after d.
func (s *Sleeper) Sleep(d time.Duration) {
	until := time.Now().Add(d)
	// The runtime's own timer is set too, and no later. A busy runtime does not look at
	// files, and its monitor thread spins after any wake-up that it did not expect.
	if d <= 0 || s.timer == nil || s.timer.SetReadDeadline(until) != nil {
		time.Sleep(d)
		return
	}
	set := false
	_ = s.raw.Read(func(fd uintptr) (done bool) { // an error is the deadline
		if !set {
			when := unix.ItimerSpec{Value: unix.NsecToTimespec(d.Nanoseconds())}
			_, _, _ = syscall.RawSyscall6(unix.SYS_TIMERFD_SETTIME, fd, 0, uintptr(unsafe.Pointer(&when)), 0, 0, 0)
			set = true
		}
		return !time.Now().Before(until)
	})
}

// Close frees the kernel's timer.
func (s *Sleeper) Close() { _ = s.timer.Close() }
