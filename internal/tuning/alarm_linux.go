package tuning

import (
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
	in   transfer
	rung [8]byte

	instead *time.Timer // of the file
}

// NewAlarm returns an Alarm, which must be closed.
func NewAlarm() *Alarm {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return &Alarm{instead: time.NewTimer(time.Hour)}
	}
	a := &Alarm{file: os.NewFile(uintptr(fd), "alarm"), in: transfer{trap: syscall.SYS_READ}}
	a.in.try = a.in.attempt
	a.raw, _ = a.file.SyscallConn() // it fails only for a nil file
	return a
}

// Set has the alarm ring after some time, and not when it was to. Any goroutine may call it.
func (a *Alarm) Set(d time.Duration) {
	if a.file == nil {
		a.instead.Reset(d)
		return
	}
	after := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(max(d, 1)))}
	_ = a.raw.Control(func(fd uintptr) { // if either fails, the deadline rings
		_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, fd, 0, uintptr(unsafe.Pointer(&after)), 0, 0, 0)
	})
	// With no timer of Go's ahead, its monitor thread sleeps until the next sync wakes it, and then looks every 20 µs.
	_ = a.file.SetReadDeadline(time.Now().Add(d))
}

// Wait returns once the alarm has rung.
func (a *Alarm) Wait() {
	if a.file == nil {
		<-a.instead.C
	} else {
		_, _ = a.in.move("read", a.rung[:], a.raw.Read) // the deadline is as good as a ring
	}
}

// Close gives the kernel its timer back.
func (a *Alarm) Close() { _ = a.file.Close() } // nothing was written, and a nil file only gives an error
