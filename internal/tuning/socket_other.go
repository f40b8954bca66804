//go:build !linux

package tuning

import (
	"net"
	"syscall"
)

// A Socket is an ordinary connection.
type Socket struct{ net.Conn }

// NewSocket takes over a connection.
func NewSocket(c *net.TCPConn) *Socket { return &Socket{c} }

// ReadNow finds nothing.
func (*Socket) ReadNow([]byte) (int, error) { return 0, syscall.EAGAIN }

// WriteNow writes nothing.
func (*Socket) WriteNow([]byte) int { return 0 }

// Join fails, so that nobody relies on ReadNow.
func (*Socket) Join(*SocketSet, int32) bool { return false }

// Leave does nothing.
func (*Socket) Leave() {}

// A SocketSet stays empty.
type SocketSet struct{}

// NewSocketSet returns one.
func NewSocketSet() *SocketSet { return new(SocketSet) }

// AppendReady appends nothing.
func (*SocketSet) AppendReady(keys []int32, _ int) []int32 { return keys }

// Close does nothing.
func (*SocketSet) Close() {}
