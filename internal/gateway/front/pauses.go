package front

import (
	"errors"
	"net"
	"os"
	"sync"
	"time"

	"quayside.example/ledgerwatch/internal/gateway/share"
	"quayside.example/ledgerwatch/internal/tuning"
)

// While a process is paused, the kernel goes on taking connections and requests for it. Their callers give up, and repeat them
// elsewhere. When it wakes, their idempotency keys may have lapsed, and it cannot tell those requests from new ones but by their connections.

const (
	// longPause is more than a caller waits, and far less than an idempotency key lasts.
	longPause = 20 * time.Second
	// pulseEvery is how often an idle listener shows that the process runs.
	pulseEvery = 250 * time.Millisecond
)

// pauses counts the long pauses of the process. It is safe for concurrent use.
type pauses struct {
	now func() time.Time

	mu    sync.Mutex
	awake time.Time // the last pulse
	count int
}

// pulse notes that the process runs, and returns the number of pauses so far. So whoever is first after one notices it.
func (p *pauses) pulse() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := p.now()
	if max(now.Sub(p.awake), now.Round(0).Sub(p.awake)) > longPause { // only the wall clock runs while a machine is suspended
		p.count++
	}
	p.awake = now
	return p.count
}

// A datingListener notes how many pauses had surely ended before each connection was made.
type datingListener struct {
	*net.TCPListener
	pauses *pauses
	ended  int // before its queue was last seen to be empty
}

type datedConn struct {
	net.Conn
	pauses *pauses
	ended  int
}

// Accept is for one goroutine, which must keep calling it.
func (l *datingListener) Accept() (net.Conn, error) {
	for {
		_ = l.SetDeadline(time.Now().Add(pulseEvery)) // it fails only if accepting will
		if count := l.pauses.pulse(); count != l.ended && !hasQueue(l.TCPListener) {
			l.ended = count
		}
		socket, err := l.TCPListener.Accept()
		if err == nil {
			return &datedConn{tuning.Conn(socket), l.pauses, l.ended}, nil
		} else if !errors.Is(err, os.ErrDeadlineExceeded) {
			return nil, err
		}
	}
}

// PredatesAPause reports whether a connection may have been open during a long pause, so that its requests can be of any age.
func PredatesAPause(account *share.Conn) bool {
	c := account.Conn.(*datedConn)
	return c.pauses.pulse() != c.ended
}
