package tuning

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

const threadsDir = "/proc/self/task/"

// readTurns adds up the scheduler's figures for each thread. It leaves out any that it cannot read.
func readTurns() (sum turns) {
	threads, _ := os.ReadDir(threadsDir)
	var text [96]byte
	for _, thread := range threads {
		fd, err := unix.Open(threadsDir+thread.Name()+"/schedstat", unix.O_RDONLY|unix.O_CLOEXEC, 0)
		if err != nil {
			continue
		}
		n, _ := unix.Read(fd, text[:])
		_ = unix.Close(fd) // nothing was written
		var ran int64
		var own turns
		if _, err := fmt.Sscan(string(text[:max(n, 0)]), &ran, &own.waited, &own.count); err == nil {
			sum.count += own.count
			sum.waited += own.waited
		}
	}
	return sum
}
