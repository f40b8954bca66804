package transport

import (
	"errors"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"quayside.example/ledgerwatch/internal/tuning"
)

const (
	bufferSize = 256 << 10
	// TLS would gather a message of its own up to 256 KiB, and from strangers too. So it may read only
	// maxHandshakeBytes before it has authenticated its peer, and then maxUnframed between any two bytes of frames.
	maxHandshakeBytes, maxUnframed = 8 << 10, 2 * recordSize
)

var errUnframed = errors.New("the peer has sent more of TLS's own messages than any member does")

// Buffers are borrowed only while bytes are moving, so idle connections hold none.
var buffers = sync.Pool{New: func() any { return new([bufferSize]byte) }}

// A socket lies beneath TLS, which would make a system call for every record,
// and moves many records with each.
type socket struct {
	net.Conn
	tcp   *tuning.Socket // the same connection
	stall time.Duration

	// Owned by whoever reads.
	authenticated bool
	unframed      int  // bytes that TLS has read since it last gave any of a frame
	behind        bool // the last read filled its buffer, so more is probably waiting
	in            *[bufferSize]byte
	unread        []byte
	// A sweep hurries the socket, which then never waits. It shuts writers out meanwhile.
	hurried, drained bool
	until            time.Time // after which a hurried socket has nothing more to give

	// TLS also writes from the reading goroutine: alerts and key updates.
	mu      sync.Mutex
	out     *[bufferSize]byte // nil unless corked
	pending int
}

// newSocket takes over a TCP connection, which must then be closed through the socket.
func newSocket(c net.Conn, stall time.Duration) *socket {
	// Go has already set TCP_NODELAY, and keep-alives that end idle connections
	// to dead peers.
	tcp := tuning.NewSocket(c.(*net.TCPConn))
	boundUnacknowledged(tcp, stall)
	return &socket{Conn: tcp, tcp: tcp, stall: stall}
}

func (s *socket) Read(p []byte) (n int, err error) {
	switch {
	case s.unframed >= maxUnframed, !s.authenticated && s.unframed >= maxHandshakeBytes:
		return 0, errUnframed
	case s.authenticated:
		n, err = s.readAhead(p)
	default:
		n, err = s.Conn.Read(p[:min(len(p), maxHandshakeBytes-s.unframed)])
	}
	s.unframed += n
	return n, err
}

func (s *socket) readAhead(p []byte) (int, error) {
	if s.hurried && time.Until(s.until) <= 0 {
		return 0, errNothing
	}
	if s.in == nil {
		if !s.behind && !s.hurried {
			n, err := s.Conn.Read(p)
			s.behind = n == len(p)
			return n, err
		}
		in := buffers.Get().(*[bufferSize]byte)
		n, err := s.receive(in[:])
		if n == 0 {
			buffers.Put(in)
			return 0, err
		}
		s.in, s.unread, s.behind = in, in[:n], n == bufferSize
	}
	n := copy(p, s.unread)
	if s.unread = s.unread[n:]; len(s.unread) == 0 {
		buffers.Put(s.in)
		s.in, s.unread = nil, nil
	}
	return n, nil
}

func (s *socket) receive(p []byte) (int, error) {
	switch {
	case !s.hurried:
		return s.Conn.Read(p)
	case s.drained: // asking again would nearly always be in vain
		return 0, errNothing
	}
	n, err := s.tcp.ReadNow(p)
	if s.drained = n < len(p); errors.Is(err, syscall.EAGAIN) {
		return 0, errNothing
	}
	return n, err
}

// cork holds writes back until uncork, or until the buffer is full.
func (s *socket) cork() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.out == nil {
		s.out = buffers.Get().(*[bufferSize]byte)
	}
}

// tryCork is cork if the whole buffer is free, and nothing is being written.
func (s *socket) tryCork() bool {
	if !s.mu.TryLock() {
		return false
	}
	defer s.mu.Unlock()
	if s.out != nil {
		return false
	}
	s.out = buffers.Get().(*[bufferSize]byte)
	return true
}

// tryUncork is uncork if that needs no waiting. What it cannot send stays corked.
func (s *socket) tryUncork() (done bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	sent := s.tcp.WriteNow(s.out[:s.pending])
	if s.pending = copy(s.out[:], s.out[sent:s.pending]); s.pending == 0 {
		buffers.Put(s.out)
		s.out = nil
	}
	return s.out == nil
}

func (s *socket) uncork() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, err := s.send(s.out[:s.pending])
	buffers.Put(s.out)
	s.out, s.pending = nil, 0
	return err
}

func (s *socket) Write(p []byte) (int, error) {
	if s.hurried {
		return 0, errHurried
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.out == nil {
		return s.send(p)
	}
	for rest := p; ; {
		n := copy(s.out[s.pending:], rest)
		s.pending += n
		if rest = rest[n:]; len(rest) == 0 {
			return len(p), nil
		}
		s.pending = 0
		if _, err := s.send(s.out[:]); err != nil {
			return 0, err
		}
	}
}

// send waits for a slow peer, but not for one that has stopped.
func (s *socket) send(p []byte) (int, error) {
	const looks = 5 // at the progress, in one stall
	sent := 0
	for fruitless := 0; sent < len(p); {
		if err := s.SetWriteDeadline(time.Now().Add(s.stall / looks)); err != nil {
			return sent, err
		}
		n, err := s.Conn.Write(p[sent:])
		sent += n
		if fruitless++; n > 0 {
			fruitless = 0
		}
		if err != nil && (fruitless == looks || !errors.Is(err, os.ErrDeadlineExceeded)) {
			// Nothing can follow a torn record.
			return sent, errors.Join(err, s.Close())
		}
	}
	return sent, nil
}
