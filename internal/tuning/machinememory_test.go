package tuning

import (
	"testing"
	"testing/fstest"
)

func TestMachineMemory(t *testing.T) {
	const machine = "MemTotal:        8388608 kB\nMemFree:  5 kB\n"
	for want, files := range map[int]map[string]string{
		0:       {},
		8 << 30: {"proc/meminfo": machine, "proc/self/cgroup": "0::/a\n", "sys/fs/cgroup/a/memory.max": "max\n"},
		1 << 30: {"proc/meminfo": machine, "proc/self/cgroup": "0::/a/b\n", "sys/fs/cgroup/a/b/memory.max": "2147483648\n", "sys/fs/cgroup/a/memory.max": "1073741824\n"},
		2 << 30: {"proc/meminfo": machine, "proc/self/cgroup": "5:cpu:/x\n4:memory:/unseen\n", "sys/fs/cgroup/memory/memory.limit_in_bytes": "2147483648\n"},
	} {
		root := fstest.MapFS{}
		for name, text := range files {
			root[name] = &fstest.MapFile{Data: []byte(text)}
		}
		if got := MachineMemory(root); got != want {
			t.Errorf("with %q it is %d, and should be %d", files, got, want)
		}
	}
}
