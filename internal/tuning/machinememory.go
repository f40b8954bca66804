package tuning

import (
	"io/fs"
	"path"
	"regexp"
	"strconv"
	"strings"
)

var totalMemory = regexp.MustCompile(`(?m)^MemTotal: *(\d+) kB`)

// MachineMemory returns the most bytes that this process may have: the machine's, or the lowest limit of its control groups.
// It is given the root of the file system, and returns 0 if that does not say, as outside Linux.
func MachineMemory(root fs.FS) (bytes int) {
	read := func(name string) string {
		text, _ := fs.ReadFile(root, name) // one that is missing sets no limit
		return strings.TrimSpace(string(text))
	}
	lower := func(number string, unit int) {
		if n, err := strconv.Atoi(number); err == nil && n > 0 && (bytes == 0 || n*unit < bytes) {
			bytes = n * unit
		}
	}
	if total := totalMemory.FindStringSubmatch(read("proc/meminfo")); total != nil {
		lower(total[1], 1<<10)
	}
	for line := range strings.Lines(read("proc/self/cgroup")) {
		_, rest, _ := strings.Cut(strings.TrimSpace(line), ":")
		controllers, group, _ := strings.Cut(rest, ":")
		folder, file := "sys/fs/cgroup", "memory.max"
		if controllers == "memory" {
			folder, file = "sys/fs/cgroup/memory", "memory.limit_in_bytes"
		} else if controllers != "" {
			continue
		}
		for group = path.Join("/", group); ; group = path.Dir(group) {
			if lower(read(path.Join(folder, group, file)), 1); group == "/" {
				break
			}
		}
	}
	return bytes
}
