package bench

import (
	"bytes"
	"fmt"
	"os"
	"strconv"
	"time"

	"quayside.example/ledgerwatch/internal/tuning"
)

// Processes adds up what Linux says that some processes use, from the first
// sample on. On other systems it stays zero.
type Processes struct {
	CPU                time.Duration
	Written, Read      uint64 // bytes to and from the disk
	Memory, PeakMemory uint64 // resident in the largest: at the last sample, and at any

	latest map[int]usage
}

type usage struct{ ticks, written, read, memory uint64 }

// clockTick is the unit of processor time in /proc, on every architecture.
const clockTick = 10 * time.Millisecond

// Sample counts what the processes have used since the last call. One that is
// new since then counts from its start.
func (p *Processes) Sample(pids []int) {
	first := p.latest == nil
	if p.Memory = 0; first {
		p.latest = map[int]usage{}
	}
	for _, pid := range pids {
		now, ok := usageOf(pid)
		before := p.latest[pid]
		if !ok || now.ticks < before.ticks || now.written < before.written || now.read < before.read {
			continue // it has just ended
		}
		if p.latest[pid], p.Memory = now, max(p.Memory, now.memory); !first {
			p.CPU += time.Duration(now.ticks-before.ticks) * clockTick
			p.Written, p.Read = p.Written+now.written-before.written, p.Read+now.read-before.read
		}
	}
	p.PeakMemory = max(p.PeakMemory, p.Memory)
}

func usageOf(pid int) (u usage, ok bool) {
	number := func(b []byte) uint64 {
		n, _ := strconv.ParseUint(string(b), 10, 64) // 0 is right for a missing one
		return n
	}
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	// These are numbered as in proc_pid_stat(5), less the three up to the name's end.
	const user, system, resident = 14 - 3, 15 - 3, 24 - 3
	fields := bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:])
	if len(fields) <= resident {
		return u, false
	}
	u.ticks, u.memory = number(fields[user])+number(fields[system]), number(fields[resident])*uint64(os.Getpagesize())
	io, _ := os.ReadFile(fmt.Sprintf("/proc/%d/io", pid))
	for line := range bytes.Lines(io) {
		switch name, value, _ := bytes.Cut(bytes.TrimSpace(line), []byte(": ")); string(name) {
		case "write_bytes":
			u.written = number(value)
		case "read_bytes":
			u.read = number(value)
		}
	}
	return u, true
}

// SpareTheCollector is for a process whose clients share the servers' cores.
func SpareTheCollector() { tuning.SpareTheCollector(512 << 20) }
