//go:build !race

package tuning

import (
	"net"
	"syscall"
)

// Conn returns a connection that reads and writes without telling the runtime. Go
// takes every system call for one that may block, and wakes a thread to watch it,
// which then looks every 20 µs and hands the processor to yet another. These calls
// never block. Only one Read and one Write may be under way at a time.
func Conn(c net.Conn) net.Conn {
	tcp, ok := c.(*net.TCPConn)
	if !ok {
		return c
	}
	raw, _ := tcp.SyscallConn() // it fails only for a nil connection
	q := &conn{Conn: c, raw: raw, in: transfer{trap: syscall.SYS_READ}, out: transfer{trap: syscall.SYS_WRITE}}
	q.in.try, q.out.try = q.in.attempt, q.out.attempt
	return q
}

type conn struct {
	net.Conn
	raw     syscall.RawConn
	in, out transfer
}

func (c *conn) Read(b []byte) (int, error) {
	if len(b) == 0 {
		return 0, nil
	}
	return c.in.move("read", b, c.raw.Read)
}

func (c *conn) Write(b []byte) (sent int, err error) {
	for n := 0; sent < len(b) && err == nil; sent += n {
		n, err = c.out.move("write", b[sent:], c.raw.Write)
	}
	return sent, err
}
