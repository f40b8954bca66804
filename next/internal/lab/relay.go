package lab

import (
	"bytes"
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

// relay joins a connection to a server, and adds at least rtt to a round trip.
func relay(near net.Conn, server string, rtt time.Duration) {
	far, err := net.DialTimeout("tcp", server, 5*time.Second)
	if err != nil {
		return
	}
	go delay(near, far, rtt/2)
	delay(far, near, rtt/2)
}

// delay copies src to dst, each byte a fixed time after it was read, and then
// closes dst, which ends the other direction too.
func delay(dst, src net.Conn, by time.Duration) {
	type chunk struct {
		bytes []byte
		due   time.Time
	}
	line := make(chan chunk, relayDepth)
	go func() {
		defer close(line)
		buffer := make([]byte, relayRead)
		for {
			n, err := src.Read(buffer)
			if err != nil {
				return
			}
			line <- chunk{bytes.Clone(buffer[:n]), time.Now().Add(by)}
		}
	}()
	defer dst.Close()
	for c := range line {
		time.Sleep(time.Until(c.due))
		if _, err := dst.Write(c.bytes); err != nil {
			_ = src.Close() // the reader then ends the line
		}
	}
}
