//go:build !linux

package tuning

import "net"

// Paced returns c.
func Paced(c net.Conn, _ func() <-chan struct{}) net.Conn { return c }
