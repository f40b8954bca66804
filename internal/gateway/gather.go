package gateway

import (
	"net"
	"sync/atomic"
	"time"

	"quayside.example/ledgerwatch/internal/thrift"
)

// To wake for a request costs more than to serve it, and a busy client sends its
// operations in batches anyway. So a busy gateway lets requests gather in the
// socket for a moment. A few callers that each wait for their answer never wait for this.
const (
	busyFrom  = 800000 // operations under way
	gatherFor = time.Millisecond
)

type gatheringListener struct {
	net.Listener
	underWay *atomic.Int64
}

// Accept returns a connection on which requests gather.
func (l gatheringListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &gatheringConn{Conn: thrift.Conn(conn), underWay: l.underWay}, nil
}

type gatheringConn struct {
	net.Conn
	underWay *atomic.Int64
	drained  bool // the last Read left nothing behind
}

// Read does not wait while there is more, so it does not limit throughput.
func (c *gatheringConn) Read(b []byte) (int, error) {
	if c.drained && c.underWay.Load() >= busyFrom {
		time.Sleep(gatherFor)
	}
	n, err := c.Conn.Read(b)
	c.drained = n < len(b)
	return n, err
}
