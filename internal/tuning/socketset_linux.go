package tuning

import (
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A SocketSet tells in one system call which of its sockets have something to read, however many it holds.
type SocketSet struct {
	fd     int // -1 if the kernel has refused one, and then no socket can join
	events []unix.EpollEvent
}

// NewSocketSet returns an empty set, which must be closed.
func NewSocketSet() *SocketSet {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		fd = -1
	}
	return &SocketSet{fd: fd}
}

func (s *SocketSet) add(fd int, key int32) bool {
	return unix.EpollCtl(s.fd, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: key}) == nil
}

func (s *SocketSet) remove(fd int) {
	_ = unix.EpollCtl(s.fd, unix.EPOLL_CTL_DEL, fd, nil) // it cannot fail for one that was added
}

// AppendReady appends the keys of up to so many sockets that have bytes to read, or have ended. It never waits, and is for one goroutine.
func (s *SocketSet) AppendReady(keys []int32, most int) []int32 {
	if most == 0 {
		return keys
	}
	s.events = slices.Grow(s.events[:0], most)[:most]
	n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(s.fd), uintptr(unsafe.Pointer(&s.events[0])), uintptr(most), 0, 0, 0)
	if errno != 0 { // they stay ready for the next call
		return keys
	}
	for _, e := range s.events[:n] {
		keys = append(keys, e.Fd)
	}
	return keys
}

// Close gives the set back to the kernel. Every socket must have left it.
func (s *SocketSet) Close() {
	_ = unix.Close(s.fd) // nothing was written
	s.fd = -1
}
