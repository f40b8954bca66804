package tuning

import (
	"errors"
	"net"
	"syscall"
)

const (
	// idleBatches in a row bring nothing, and a connection waits for its socket again.
	idleBatches = 8
	// hushedUpTo is how many bytes may come before the kernel wakes a thread after all.
	hushedUpTo = 128 << 10
)

// Paced is [Conn] for a reader that gains nothing by hearing of bytes before the next
// batch. next returns a channel that is closed then, which must be soon, or else nil.
// Read does not wait for one while there is more to read, so it does not limit throughput.
// Nor does it after a call of the connection's Hurry method.
func Paced(c net.Conn, next func() <-chan struct{}) net.Conn {
	tcp, ok := c.(*net.TCPConn)
	if !ok {
		return c
	}
	raw, _ := tcp.SyscallConn() // it fails only for a nil connection
	return &paced{Conn: Conn(c), raw: raw, next: next, hurry: make(chan struct{}, 1)}
}

type paced struct {
	net.Conn
	raw     syscall.RawConn
	next    func() <-chan struct{}
	hurry   chan struct{}
	drained bool // the last Read left nothing behind
	hushed  bool
}

func (p *paced) Read(b []byte) (n int, err error) {
	defer func() { p.drained = n < len(b) }()
	for idle := 0; idle < idleBatches && len(b) > 0; idle++ {
		batch := p.next()
		if batch == nil || !p.await(batch) {
			break
		}
		n, err = ReadNow(p.raw, b)
		if p.drained = true; !errors.Is(err, syscall.EAGAIN) {
			return n, err
		}
	}
	p.hush(false)
	return p.Conn.Read(b)
}

// await reports whether the reader is still content to go by batches.
func (p *paced) await(batch <-chan struct{}) bool {
	if p.hush(true); !p.drained {
		return true
	}
	select {
	case <-batch:
		return true
	case <-p.hurry:
		return false
	}
}

// Hurry says that the next bytes are wanted as soon as they come.
func (p *paced) Hurry() {
	select {
	case p.hurry <- struct{}{}:
	default:
	}
}

// hush has the kernel wake nobody for a few bytes. It does so even if nobody is reading.
func (p *paced) hush(on bool) {
	if p.hushed == on {
		return
	}
	bytes := 1
	if p.hushed = on; on {
		bytes = hushedUpTo
	}
	WakeAt(p.raw, bytes) // it fails only on a socket that is closed, as the next read will find
}
