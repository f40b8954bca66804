package main

import (
	"fmt"
	"syscall"

	"golang.org/x/sys/unix"
)

// tiedToChecker has a process die with this one.
func tiedToChecker() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

// allowedCores lists the cores that this process may use, as taskset names them.
func allowedCores() (cores []string) {
	var set unix.CPUSet
	must(unix.SchedGetaffinity(0, &set))
	for i := 0; len(cores) < set.Count(); i++ {
		if set.IsSet(i) {
			cores = append(cores, fmt.Sprint(i))
		}
	}
	return cores
}

// limitFileSize makes a process fail to write beyond so many bytes of any file.
func limitFileSize(pid int, bytes uint64) error {
	return unix.Prlimit(pid, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: bytes, Max: bytes}, nil)
}
