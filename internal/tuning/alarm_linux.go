package tuning

import (
	"errors"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// An Alarm wakes one goroutine on time, also during a collection. The collector then takes every idle processor,
// and gives it up for a file that has become readable, but not for one of Go's timers. Those are 10 to 20 ms late.
type Alarm struct {
	file *os.File // nil if the kernel has refused one
	raw  syscall.RawConn
	fd   uintptr
	in   transfer
	rung [8]byte
}

// NewAlarm returns an Alarm, which must be closed.
func NewAlarm() *Alarm {
	a := &Alarm{in: transfer{trap: syscall.SYS_READ}}
	if fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC); err == nil {
		a.file, a.fd, a.in.try = os.NewFile(uintptr(fd), "alarm"), uintptr(fd), a.in.attempt
		a.raw, _ = a.file.SyscallConn() // it fails only for a nil file
	}
	return a
}

// Sleep is [time.Sleep].
func (a *Alarm) Sleep(d time.Duration) {
	if d > 0 && (a.file == nil || a.wait(d) != nil) {
		time.Sleep(d)
	}
}

func (a *Alarm) wait(d time.Duration) error {
	after := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(d))}
	if _, _, errno := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, a.fd, 0, uintptr(unsafe.Pointer(&after)), 0, 0, 0); errno != 0 {
		return errno
	}
	// With no timer of Go's ahead, its monitor thread sleeps until the next sync wakes it, and then looks every 20 µs.
	_ = a.file.SetReadDeadline(time.Now().Add(d))
	if _, err := a.in.move("read", a.rung[:], a.raw.Read); !errors.Is(err, os.ErrDeadlineExceeded) {
		return err
	}
	return nil
}

// Close gives the kernel its timer back.
func (a *Alarm) Close() { _ = a.file.Close() } // nothing was written, and a nil file only gives an error
