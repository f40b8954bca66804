//go:build unix

package front

import "syscall"

// connectionLimit leaves half of the files that the process may open to its connections with servers, and to its disk.
func connectionLimit() int {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return maxConnections
	}
	return int(min(limit.Cur/2, maxConnections))
}
