package lab

import (
	"bytes"
	"context"
	"errors"
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// A delay stands for wires, which take no processors from the union. With goroutines for each connection, waking them took
// a tenth of a busy machine (journal/faster-payments.md). So a few pumps serve all connections, and look at them every pumpEvery.
const pumpEvery, coresForEachPump = 200 * time.Microsecond, 8

// A pump moves the bytes of some pipes, on one goroutine.
type pump struct {
	epoll int
	by    time.Duration

	mu     sync.Mutex
	pipes  map[int]*pipe // by source; nil once the pump has ended
	active []*pipe       // those that have something to read or to write
	buffer [relayRead]byte
}

// A pipe is one direction between two sockets.
type pipe struct {
	src, dst int
	line     []chunk
	events   uint32 // of epoll, until src has nothing more
	hasEnded bool   // src has, or the pipe is closed
}

type chunk struct {
	bytes []byte
	due   time.Time
}

func newDelay(ctx context.Context, by time.Duration) (joiner, error) {
	pumps := make([]*pump, max(1, runtime.NumCPU()/coresForEachPump))
	for i := range pumps {
		epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
		if err != nil {
			return nil, err
		}
		pumps[i] = &pump{epoll: epoll, by: by, pipes: map[int]*pipe{}}
		go pumps[i].run(ctx)
	}
	var turn atomic.Uint32
	return func(near, far net.Conn) { pumps[int(turn.Add(1))%len(pumps)].join(detach(near), detach(far)) }, nil
}

// detach takes a connection's socket away from Go's poller, which would still be woken for it. It returns -1 if it cannot.
func detach(c net.Conn) (socket int) {
	defer c.Close()
	socket = -1
	if raw, err := c.(*net.TCPConn).SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { socket, _ = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) })
	}
	return socket
}

func (p *pump) join(one, other int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	watch := func(socket int) error {
		return unix.EpollCtl(p.epoll, unix.EPOLL_CTL_ADD, socket, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(socket)})
	}
	if p.pipes == nil || watch(one) != nil || watch(other) != nil {
		_, _ = unix.Close(one), unix.Close(other)
		return
	}
	p.pipes[one], p.pipes[other] = &pipe{src: one, dst: other}, &pipe{src: other, dst: one}
}

func (p *pump) run(ctx context.Context) {
	events := make([]unix.EpollEvent, 256)
	for ctx.Err() == nil {
		wait := pollEvery
		if len(p.active) > 0 {
			wait = 0
			_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(pumpEvery))), nil) // Go's own timers round up to a millisecond
		}
		n, _ := unix.EpollWait(p.epoll, events, int(wait.Milliseconds())) // it fails only for a signal
		p.move(events[:max(n, 0)])
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, q := range p.pipes {
		p.close(q)
	}
	p.pipes, _ = nil, unix.Close(p.epoll)
}

func (p *pump) move(events []unix.EpollEvent) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, e := range events {
		q := p.pipes[int(e.Fd)]
		if q == nil { // its join has failed
			continue
		}
		if q.isIdle() {
			p.active = append(p.active, q)
		}
		q.events |= e.Events
	}
	for _, q := range p.active {
		q.read(p.buffer[:], p.by)
	}
	for _, q := range p.active {
		if q.write(); q.hasEnded && len(q.line) == 0 {
			p.close(q)
		}
	}
	p.active = slices.DeleteFunc(p.active, (*pipe).isIdle)
}

// close ends a pipe and the one that leads back, unless they are closed already.
func (p *pump) close(q *pipe) {
	if p.pipes[q.src] != q {
		return
	}
	for _, each := range []*pipe{q, p.pipes[q.dst]} {
		_ = unix.EpollCtl(p.epoll, unix.EPOLL_CTL_DEL, each.src, nil) // a child that is just being started may have the socket too
		_ = unix.Close(each.src)
		delete(p.pipes, each.src)
		each.line, each.events, each.hasEnded = nil, 0, true
	}
}

func (q *pipe) isIdle() bool { return q.events == 0 && len(q.line) == 0 }

func (q *pipe) read(buffer []byte, by time.Duration) {
	for q.events != 0 && !q.hasEnded && len(q.line) < relayDepth {
		switch n, err := unix.Read(q.src, buffer); {
		case n > 0:
			q.line = append(q.line, chunk{bytes.Clone(buffer[:n]), time.Now().Add(by)})
			if n < len(buffer) && q.events == unix.EPOLLIN {
				q.events = 0
			}
		case errors.Is(err, unix.EAGAIN):
			q.events = 0
		default:
			q.hasEnded = true
		}
	}
}

func (q *pipe) write() {
	for len(q.line) > 0 && time.Until(q.line[0].due) <= 0 {
		switch n, err := unix.Write(q.dst, q.line[0].bytes); {
		case n == len(q.line[0].bytes):
			q.line = slices.Delete(q.line, 0, 1)
		case err == nil || errors.Is(err, unix.EAGAIN):
			q.line[0].bytes = q.line[0].bytes[max(n, 0):]
			return
		default:
			q.line, q.hasEnded = nil, true
		}
	}
}
