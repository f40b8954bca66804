package lab

import (
	"errors"
	"syscall"

	"golang.org/x/sys/unix"
)

// tiedToLab has the kernel kill a child, paused or not, however the lab dies.
// Its own group keeps the terminal's interrupt for the lab, which then stops it.
func tiedToLab() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

// awaitPaused returns once every thread of a child has stopped, or it has ended.
func awaitPaused(pid int) {
	var info unix.Siginfo
	for errors.Is(unix.Waitid(unix.P_PID, pid, &info, unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil), unix.EINTR) {
	}
}
