//go:build !linux

package lab

import (
	"bytes"
	"context"
	"net"
	"time"
)

func newDelay(_ context.Context, by time.Duration) (joiner, error) {
	return func(near, far net.Conn) {
		go delay(near, far, by)
		delay(far, near, by)
	}, nil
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
