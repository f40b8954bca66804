package main

import (
	"fmt"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// tiedToChecker has a process die with this one.
func tiedToChecker() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

// lastCores lists some of the cores that this process may use, as taskset takes them.
func lastCores(n int) string {
	var set unix.CPUSet
	must(unix.SchedGetaffinity(0, &set))
	var cores []string
	for i := 1023; i >= 0 && len(cores) < n; i-- {
		if set.IsSet(i) {
			cores = append(cores, fmt.Sprint(i))
		}
	}
	return strings.Join(cores, ",")
}
