//go:build !linux || race

package tuning

import "net"

// Conn returns c. The race detector must see reads and writes, as they order goroutines.
func Conn(c net.Conn) net.Conn { return c }
