package failover

import (
	"context"
	"errors"
	"net"
	"os"
	"time"
)

const (
	// A gateway is given up after longestSilence, and then a last look: it may be this process that has stood still.
	longestSilence, lastLook = 4 * PulseEvery, 100 * time.Millisecond
	dialTimeout              = 10 * time.Second
)

func dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return impatient{conn}, nil
}

// An impatient connection fails a read that waits too long. gRPC is always reading, and then ends all its calls as Unavailable.
type impatient struct{ net.Conn }

func (c impatient) Read(b []byte) (int, error) {
	n, err := c.readWithin(longestSilence, b)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return c.readWithin(lastLook, b)
	}
	return n, err
}

func (c impatient) readWithin(patience time.Duration, b []byte) (int, error) {
	if err := c.SetReadDeadline(time.Now().Add(patience)); err != nil {
		return 0, err
	}
	return c.Conn.Read(b)
}
