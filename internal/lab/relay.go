package lab

import (
	"context"
	"net"
	"syscall"
	"time"
)

// A relay holds this many reads of up to relayRead bytes in each direction, and
// then holds the sender back.
const relayDepth, relayRead = 256, 64 << 10

// listen handles connections to a new loopback address until ctx ends.
func listen(ctx context.Context, handle func(net.Conn)) (address string, err error) {
	l, err := net.Listen("tcp", onLoopback(0))
	if err != nil {
		return "", err
	}
	context.AfterFunc(ctx, func() { _ = l.Close() })
	go func() {
		for ctx.Err() == nil {
			c, err := l.Accept()
			if err != nil {
				_ = Sleep(ctx, pollEvery) // out of files, or closed
				continue
			}
			go func() {
				defer c.Close()
				defer context.AfterFunc(ctx, func() { _ = c.Close() })()
				handle(c)
			}()
		}
	}()
	return l.Addr().String(), nil
}

// blackHole returns a loopback address that stays silent until ctx ends. Unlike a
// closed port, it does not tell the caller that anything is wrong. It accepts
// nothing, so the kernel drops calls once a short queue is full, and any number of
// them cost the lab no files.
func blackHole(ctx context.Context) (address string, err error) {
	l, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.ParseIP(loopback)})
	if err != nil {
		return "", err
	}
	context.AfterFunc(ctx, func() { _ = l.Close() })
	raw, err := l.SyscallConn()
	if err == nil {
		err = raw.Control(func(fd uintptr) { _ = syscall.Listen(int(fd), 1) }) // a longer queue only takes memory
	}
	return l.Addr().String(), err
}

// A joiner passes on what comes on each of two connections to the other, after at least a fixed time. It takes them over.
type joiner func(near, far net.Conn)

// relay returns a new address whose connections are joined to a server.
func relay(ctx context.Context, server string, join joiner) (address string, err error) {
	return listen(ctx, func(near net.Conn) {
		if far, err := net.DialTimeout("tcp", server, 5*time.Second); err == nil {
			join(near, far)
		}
	})
}
