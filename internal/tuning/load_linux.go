package tuning

import (
	"bytes"
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// statTick is the unit of /proc/stat, whatever the kernel's own tick.
const statTick = 10 * time.Millisecond

var started = time.Now()

func (m *LoadMeter) shared(now time.Time) (machine, quota supply) {
	var allowed unix.CPUSet
	if unix.SchedGetaffinity(0, &allowed) == nil {
		machine = machineSupply(m.read("/proc/stat"), allowed.IsSet, now.Sub(started))
	}
	if dir := cgroupDir(); dir != "" {
		var limit, period, micros float64 // a limit of "max" leaves them zero
		if _, _ = fmt.Sscan(string(m.read(dir+"/cpu.max")), &limit, &period); period > 0 {
			_, _ = fmt.Sscanf(string(m.read(dir+"/cpu.stat")), "usage_usec %f", &micros)
			quota = supply{limit / period, time.Duration(micros) * time.Microsecond}
		}
	}
	return machine, quota
}

// machineSupply counts as work all the time that the allowed processors were not spare. The kernel
// times idleness exactly, but only samples the rest. Work of low priority gives way, so it is spare.
func machineSupply(stat []byte, allowed func(cpu int) bool, elapsed time.Duration) (s supply) {
	const nice, idle, awaitingDisk = 2, 4, 5 // columns
	for line := range bytes.Lines(stat) {
		if !bytes.HasPrefix(line, []byte("cpu")) {
			break
		}
		fields := strings.Fields(string(line))
		if cpu, err := strconv.Atoi(fields[0][len("cpu"):]); err != nil || !allowed(cpu) || len(fields) <= awaitingDisk {
			continue
		}
		s.processors++
		s.worked += elapsed
		for _, column := range [...]int{nice, idle, awaitingDisk} {
			ticks, _ := strconv.ParseInt(fields[column], 10, 64)
			s.worked -= time.Duration(ticks) * statTick
		}
	}
	return s
}

// cgroupDir is empty unless the process is in a control group of version 2.
var cgroupDir = sync.OnceValue(func() string {
	groups, _ := os.ReadFile("/proc/self/cgroup")
	if path, ok := strings.CutPrefix(string(groups), "0::"); ok {
		return "/sys/fs/cgroup" + strings.TrimSpace(path)
	}
	return ""
})

// read returns the start of one of the kernel's files, or nothing. It is good until the next read.
func (m *LoadMeter) read(path string) []byte {
	fd, err := unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil
	}
	defer unix.Close(fd)
	if m.scratch == nil {
		m.scratch = make([]byte, 64<<10)
	}
	n, _ := unix.Read(fd, m.scratch)
	return m.scratch[:max(n, 0)]
}
