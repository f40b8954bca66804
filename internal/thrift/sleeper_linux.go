package thrift

import (
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A Sleeper lets one goroutine sleep for a few milliseconds. The runtime sleeps in
// whole ones, so its own timers wake a thread once too early, and then once too late.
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
	// A busy runtime may not look at files, but it does look at its own timers.
	if d <= 0 || s.timer == nil || s.timer.SetReadDeadline(until.Add(time.Millisecond)) != nil {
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
