package tuning

import (
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A Socket is a TCP connection that is read and written without telling the runtime, for the reason that [Conn] gives.
// While it is in a [SocketSet], bytes that come wake no thread.
//
// Go's poller wakes one for each descriptor that it watches, and forgets a descriptor only when that is closed. So the socket
// moves to a copy of its descriptor, and gives that to the poller only when a Read or a Write has to wait.
//
// One Read and one Write may be under way at a time. The only deadline is that of writes.
type Socket struct {
	net.Conn // for its addresses

	in, out transfer
	writeBy time.Time

	mu      sync.RWMutex // read-locked for a system call that does not wait
	fd      int          // -1 once it is closed
	polled  polledFile   // owns fd while the poller watches that, and is nil otherwise
	raw     syscall.RawConn
	waiters int // in the poller
	set     *SocketSet
	key     int32 // in that set
}

// NewSocket takes over a connection, which must then be closed through the socket.
func NewSocket(c *net.TCPConn) *Socket {
	s := &Socket{Conn: c, fd: -1, polled: c, in: transfer{trap: syscall.SYS_READ}, out: transfer{trap: syscall.SYS_WRITE}}
	s.in.try, s.out.try = s.in.attempt, s.out.attempt
	s.raw, _ = c.SyscallConn()                             // it fails only for a nil connection
	_ = s.raw.Control(func(fd uintptr) { s.fd = int(fd) }) // and this for a closed one
	return s
}

// Control calls f with the descriptor, unless the socket is closed. f must not wait.
func (s *Socket) Control(f func(fd int)) (isOpen bool) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.fd >= 0 {
		f(s.fd)
	}
	return s.fd >= 0
}

// ReadNow reads into b, which is not empty, what has come. If nothing has, the error is syscall.EAGAIN.
func (s *Socket) ReadNow(b []byte) (int, error) {
	s.mu.Lock()
	s.leavePoller() // which a Write may have brought it back to
	s.mu.Unlock()
	t := transfer{trap: unix.SYS_RECVFROM, bytes: b}
	switch isOpen := s.Control(func(fd int) { delayAcknowledgement(fd); t.attempt(uintptr(fd)) }); {
	case !isOpen:
		return 0, net.ErrClosed
	case t.errno != 0:
		return 0, t.errno
	case t.n == 0:
		return 0, io.EOF
	}
	return int(t.n), nil
}

// delayAcknowledgement has the kernel wait up to 40 ms for a frame in the other direction, before it acknowledges a small one in a packet of its own.
// It still acknowledges every second one at once, so no sender is held up. The kernel forgets this whenever it has waited in vain.
func delayAcknowledgement(fd int) {
	var quick int32
	_, _, _ = unix.RawSyscall6(unix.SYS_SETSOCKOPT, uintptr(fd), unix.IPPROTO_TCP, unix.TCP_QUICKACK, uintptr(unsafe.Pointer(&quick)), unsafe.Sizeof(quick), 0) // only a hint
}

// WriteNow writes as much of b as the socket takes at once. It leaves errors for a Write to find.
func (s *Socket) WriteNow(b []byte) (sent int) {
	t := transfer{trap: unix.SYS_SENDTO, bytes: b}
	if len(b) == 0 || !s.Control(func(fd int) { t.attempt(uintptr(fd)) }) || t.errno != 0 {
		return 0
	}
	return int(t.n)
}

func (s *Socket) Read(b []byte) (int, error) {
	if len(b) == 0 {
		return 0, nil
	}
	raw, _, err := s.beginWait()
	if err != nil {
		return 0, err
	}
	defer s.endWait()
	return s.in.move("read", b, raw.Read)
}

func (s *Socket) Write(b []byte) (sent int, err error) {
	if sent = s.WriteNow(b); sent == len(b) {
		return sent, nil
	}
	raw, polled, err := s.beginWait()
	if err != nil {
		return sent, err
	}
	defer s.endWait()
	err = polled.SetWriteDeadline(s.writeBy)
	for n := 0; sent < len(b) && err == nil; sent += n {
		n, err = s.out.move("write", b[sent:], raw.Write)
	}
	return sent, err
}

// SetWriteDeadline bounds the waits of later calls of Write.
func (s *Socket) SetWriteDeadline(t time.Time) error {
	s.writeBy = t
	return nil
}

// beginWait has the poller watch the socket, at least until endWait.
func (s *Socket) beginWait() (syscall.RawConn, polledFile, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.fd < 0 {
		return nil, nil, net.ErrClosed
	}
	if s.polled == nil {
		file := os.NewFile(uintptr(s.fd), "socket")
		s.polled = file
		s.raw, _ = file.SyscallConn() // it fails only for a nil file
	}
	s.waiters++
	return s.raw, s.polled, nil
}

func (s *Socket) endWait() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.waiters--
}

// leavePoller needs the lock. If it cannot be done, the socket works all the same, and threads are woken in vain.
func (s *Socket) leavePoller() {
	if s.polled == nil || s.waiters > 0 {
		return
	}
	fd, err := unix.FcntlInt(uintptr(s.fd), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return
	}
	if s.set != nil {
		if !s.set.add(fd, s.key) {
			_ = unix.Close(fd) // it is only a copy
			return
		}
		s.set.remove(s.fd)
	}
	_ = s.polled.Close() // the copy keeps the connection open
	s.fd, s.polled, s.raw = fd, nil, nil
}

// Join puts the socket in a set under some key, and reports whether it could. It must be in no other.
func (s *Socket) Join(set *SocketSet, key int32) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.leavePoller(); s.fd < 0 || !set.add(s.fd, key) {
		return false
	}
	s.set, s.key = set, key
	return true
}

// Leave takes the socket out of its set, if it is in one.
func (s *Socket) Leave() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.leaveSet()
}

func (s *Socket) leaveSet() {
	if s.set != nil {
		s.set.remove(s.fd)
		s.set = nil
	}
}

// Close ends any Read or Write that waits.
func (s *Socket) Close() error {
	s.mu.Lock()
	s.leaveSet()
	fd, polled := s.fd, s.polled
	s.fd, s.polled = -1, nil
	s.mu.Unlock()
	switch {
	case polled != nil:
		return polled.Close()
	case fd >= 0:
		return os.NewSyscallError("close", unix.Close(fd))
	}
	return net.ErrClosed
}

// A polledFile is a descriptor that Go's poller watches.
type polledFile interface {
	io.Closer
	SetWriteDeadline(time.Time) error
}
